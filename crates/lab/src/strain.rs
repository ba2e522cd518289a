//! Whether a workload asks more of its narrow radios than they can carry, by arithmetic and before it is played.
//!
//! It is an estimate: all that is bound for a post takes the fewest hops, over the links that are up halfway through.

use std::collections::BTreeMap;
use std::fmt;

use embermesh_bundle::NodeId;
use embermesh_link::sustained_share;
use embermesh_workload::{Radio, Traffic, Workload};
use rustc_hash::FxHashMap;

use crate::airspace::profile;

/// About what a message's head and seal take, and what each frame and acknowledgement does.
const HEAD_BYTES: u64 = 28;
const BARE_BYTES: usize = 12;
/// The share of the time from which collisions and their repeats fill the rest of a channel.
const USABLE: f64 = 0.5;

/// The node that has the worst of it, on a radio that is asked for too much.
#[derive(Clone, Debug, PartialEq)]
pub struct Strain {
    pub radio: String,
    pub node: NodeId,
    /// The limit is on what it sends, and not on its channel.
    pub is_duty_cycle: bool,
    /// Shares of the time.
    pub needed: f64,
    pub limit: f64,
}

impl Strain {
    pub fn find(workload: &Workload) -> Vec<Self> {
        let is_narrow = workload.radios.iter().any(|radio| radio.collisions || radio.duty_cycle < 1.0);
        // Only a run can tell what real bodies pack to.
        if !is_narrow || workload.bodies != Default::default() {
            return Vec::new();
        }
        let last_s = |row: &Traffic| row.at_s + row.count as f64 * row.every_s;
        // A burst has until the end, but steady traffic must not count the quiet that follows it.
        let span_s =
            workload.traffic.iter().map(last_s).fold(workload.duration_s / 2.0, f64::max).min(workload.duration_s);
        let links = links_at(workload, span_s / 2.0);
        let sending_s = sending_s(workload, &links);
        let mut in_earshot_s = sending_s.clone();
        for (&(radio, node), spent_s) in &sending_s {
            for (peer, _) in links[&node].iter().filter(|(_, on)| *on == radio) {
                *in_earshot_s.entry((radio, *peer)).or_default() += spent_s;
            }
        }
        let mut strains = Vec::new();
        for (index, radio) in workload.radios.iter().enumerate() {
            let worst = |spent: &Airtimes, is_duty_cycle, limit| {
                let on_radio = spent.iter().filter(|((on, _), _)| *on == index);
                let (&(_, node), most_s) = on_radio.max_by(|one, other| one.1.total_cmp(other.1))?;
                let needed = most_s / span_s;
                (needed > limit).then(|| Self { radio: radio.name.clone(), node, is_duty_cycle, needed, limit })
            };
            strains.extend(worst(&in_earshot_s, false, USABLE).filter(|_| radio.collisions));
            strains
                .extend(worst(&sending_s, true, sustained_share(radio.duty_cycle)).filter(|_| radio.duty_cycle < 1.0));
        }
        strains
    }
}

/// Each node's neighbours, with the radio of each.
type Links = FxHashMap<NodeId, Vec<(NodeId, usize)>>;
/// Seconds, by radio and node.
type Airtimes = BTreeMap<(usize, NodeId), f64>;

fn links_at(workload: &Workload, at_s: f64) -> Links {
    let mut links = Links::default();
    for link in workload.contacts.iter().filter(|link| (link.start_s..link.end_s).contains(&at_s) && link.loss < 1.0) {
        links.entry(link.a).or_default().push((link.b, link.radio));
        links.entry(link.b).or_default().push((link.a, link.radio));
    }
    for peers in links.values_mut() {
        peers.sort_by_key(|&(peer, radio)| (std::cmp::Reverse(workload.radios[radio].rate_bps), peer, radio));
        peers.dedup();
    }
    links
}

fn sending_s(workload: &Workload, links: &Links) -> Airtimes {
    let (mut spent, posts) = (Airtimes::new(), workload.posts());
    for (to, ends) in posts.chunks(1).map(|post| (post[0], post)).chain([(Traffic::BEST_POST, &posts[..])]) {
        let next_hops = next_hops(links, ends);
        for row in workload.traffic.iter().filter(|row| row.to == to) {
            let mut node = row.from;
            while let Some(&Some((next, radio))) = next_hops.get(&node) {
                for (sender, airtime_s) in [node, next].into_iter().zip(hop_s(&workload.radios[radio], row.bytes)) {
                    *spent.entry((radio, sender)).or_default() += row.count as f64 * airtime_s;
                }
                node = next;
            }
        }
    }
    spent
}

fn next_hops(links: &Links, ends: &[NodeId]) -> FxHashMap<NodeId, Option<(NodeId, usize)>> {
    let mut hops: FxHashMap<_, _> = ends.iter().map(|&end| (end, None)).collect();
    let mut queue = std::collections::VecDeque::from(ends.to_vec());
    while let Some(node) = queue.pop_front() {
        for &(peer, radio) in links.get(&node).into_iter().flatten() {
            hops.entry(peer).or_insert_with(|| {
                queue.push_back(peer);
                Some((node, radio))
            });
        }
    }
    hops
}

/// The airtime of a message on one hop, and that of its acknowledgements.
fn hop_s(radio: &Radio, body_bytes: u64) -> [f64; 2] {
    let bytes = body_bytes + HEAD_BYTES;
    let frames = bytes.div_ceil((radio.mtu - BARE_BYTES) as u64);
    let bare_s = frames as f64 * profile(radio).airtime(BARE_BYTES).as_secs_f64();
    [bare_s + 8.0 * bytes as f64 / radio.rate_bps as f64, bare_s]
}

impl fmt::Display for Strain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { radio, node, .. }, needed, limit) = (self, 100.0 * self.needed, 100.0 * self.limit);
        write!(f, "unless its bodies pack, this traffic exceeds the {radio} radio: ")?;
        if self.is_duty_cycle {
            write!(
                f,
                "node {node} would send for about {needed:.1}% of the time, and its duty cycle sustains {limit:.1}%"
            )
        } else {
            write!(
                f,
                "the channel at node {node} would be about {needed:.0}% busy, and collisions leave it {limit:.0}%"
            )
        }
    }
}
