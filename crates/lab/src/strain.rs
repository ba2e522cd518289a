//! Whether a workload asks more of its narrow radios than they can carry, by arithmetic and before it is played.
//!
//! It is an estimate: all that is bound for a post takes the fewest hops, over the links that are up halfway through.

use std::collections::BTreeMap;
use std::fmt;

use embermesh_bundle::{Class, NodeId};
use embermesh_link::sustained_share;
use embermesh_pack::Packer;
use embermesh_phy::load;
use embermesh_workload::{Radio, Traffic, Workload};
use rustc_hash::FxHashMap;

use crate::airspace::profile;

/// About what a message's head and seal take, and what each frame and acknowledgement does.
const HEAD_BYTES: u64 = 28;
const BARE_BYTES: usize = 12;
const TRIED_BODIES: u64 = 100;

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
        if !is_narrow {
            return Vec::new();
        }
        let last_s = |row: &Traffic| row.at_s + row.count as f64 * row.every_s;
        // A burst has until the end, but steady traffic must not count the quiet that follows it.
        let span_s =
            workload.traffic.iter().map(last_s).fold(workload.duration_s / 2.0, f64::max).min(workload.duration_s);
        let links = links_at(workload, span_s / 2.0);
        let spent_s = spent_s(workload, &links);
        let sending_s = Airtimes::from_iter(spent_s.iter().map(|(&key, &[sending_s, _])| (key, sending_s)));
        let held_s = Airtimes::from_iter(spent_s.iter().map(|(&key, &[sending_s, idle_s])| (key, sending_s + idle_s)));
        let mut in_earshot_s = held_s.clone();
        for (&(radio, node), spent_s) in &held_s {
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
            strains.extend(worst(&in_earshot_s, false, load::USABLE_AIR).filter(|_| radio.collisions));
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

/// By radio and node, the time for which it sends, and the further time for which it holds the channel.
fn spent_s(workload: &Workload, links: &Links) -> BTreeMap<(usize, NodeId), [f64; 2]> {
    let (mut spent, posts) = (BTreeMap::<_, [f64; 2]>::new(), workload.posts());
    let rows = Vec::from_iter(workload.traffic.iter().zip(packed_bytes(workload)));
    for (to, ends) in posts.chunks(1).map(|post| (post[0], post)).chain([(Traffic::BEST_POST, &posts[..])]) {
        let next_hops = next_hops(links, ends);
        for &(row, bytes) in rows.iter().filter(|(row, _)| row.to == to) {
            let rarity = if row.kind == Class::Reading { row.every_s / load::RAREST_READINGS_S } else { 0.0 };
            let (mut node, count) = (row.from, row.count as f64);
            while let Some(&Some((next, radio))) = next_hops.get(&node) {
                let [data_s, answer_s, guard_s] = hop_s(&workload.radios[radio], bytes);
                let upkeep_s = (rarity - 1.0).max(0.0) * hop_s(&workload.radios[radio], 0).iter().sum::<f64>();
                let own = spent.entry((radio, node)).or_default();
                *own = [own[0] + count * data_s, own[1] + count * (guard_s + upkeep_s)];
                spent.entry((radio, next)).or_default()[0] += count * answer_s;
                node = next;
            }
        }
    }
    spent
}

/// For each row of traffic. Bodies of one kind and about one length are taken to pack as the first such row's do.
fn packed_bytes(workload: &Workload) -> Vec<u64> {
    let (mut first, mut known) = (0, BTreeMap::new());
    let of_row = |row: &Traffic| {
        let numbers = first..first + row.count.min(TRIED_BODIES) as usize;
        first += row.count as usize;
        let bodies = Vec::from_iter(numbers.filter_map(|number| workload.bodies.get(number)));
        let Some(body) = bodies.first() else { return row.bytes };
        *known.entry((row.kind, body.len().checked_ilog2())).or_insert_with(|| {
            let mut packer = Packer::for_series();
            let pack =
                |(body, number): (&&[u8], u64)| packer.pack(body, number).map_or(body.len(), |it| it.bytes.len());
            (bodies.iter().zip(0..).map(pack).sum::<usize>() / bodies.len()) as u64
        })
    };
    workload.traffic.iter().map(of_row).collect()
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

/// The airtime of a message on one hop, that of its acknowledgements, and the guards after its frames.
fn hop_s(radio: &Radio, body_bytes: u64) -> [f64; 3] {
    let (bytes, at_rate_s) = (body_bytes + HEAD_BYTES, |bytes: u64| 8.0 * bytes as f64 / radio.rate_bps as f64);
    let frames = bytes.div_ceil((radio.mtu - BARE_BYTES) as u64) as f64;
    let bare_s = frames * profile(radio).airtime(BARE_BYTES).as_secs_f64();
    if !radio.collisions {
        return [bare_s + at_rate_s(bytes), bare_s, 0.0];
    }
    let data_s = bare_s + at_rate_s(body_bytes + (load::BYTES_AROUND_A_READING - BARE_BYTES) as u64);
    [data_s, at_rate_s(load::PARENTS_BYTES_A_READING as u64), frames * radio.jitter_ms / 1000.0]
}

impl fmt::Display for Strain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { radio, node, .. }, needed, limit) = (self, 100.0 * self.needed, 100.0 * self.limit);
        write!(f, "this traffic exceeds the {radio} radio: ")?;
        if self.is_duty_cycle {
            write!(
                f,
                "node {node} would send for about {needed:.1}% of the time, and its duty cycle sustains {limit:.1}%"
            )
        } else {
            write!(f, "the channel at node {node} would be about {needed:.0}% busy, and the link can use {limit:.0}%")
        }
    }
}
