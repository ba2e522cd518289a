//! Which nodes are connected, second by second.

use std::ops::Range;

use embermesh_workload::{Contact, Radio};

use super::troubles::{Span, Troubles, without};
use crate::Script;
use crate::islands::label;

/// Links that lose more than this are not counted as paths.
pub(crate) const HOPELESS_LOSS: f64 = 0.3;
/// About what a message costs beyond its body, on air and on disk.
pub(super) const OVERHEAD_BYTES: u64 = 100;

/// Two nodes, by index, that hear each other throughout these whole seconds.
#[derive(Clone)]
pub(crate) struct Link {
    seconds: Range<i64>,
    ends: [u32; 2],
    /// If its first end is a leaf, the first post. A leaf has one parent, and prefers one that leads there.
    leafs_post: Option<u32>,
}

impl Link {
    /// The same link with time running backwards.
    pub fn mirrored(&self) -> Self {
        Self { seconds: -self.seconds.end..-self.seconds.start, ..*self }
    }
}

/// The airtime of `bytes` in full datagrams, with their repeats.
pub(crate) fn sending_s(radio: &Radio, bytes: u64, loss: f64) -> f64 {
    let datagrams = bytes as f64 / radio.mtu as f64;
    (8.0 * bytes as f64 / radio.rate_bps as f64 + datagrams * radio.overhead_us / 1e6) / (1.0 - loss)
}

/// The parts of a contact in which both of its nodes run.
pub(super) fn working_spans(contact: &Contact, troubles: &Troubles) -> Vec<Span> {
    without(contact.start_s.max(0.0)..contact.end_s, troubles.outages(contact.a).chain(troubles.outages(contact.b)))
}

/// Joins the contacts of a pair that touch, since each change of loss starts a new one. The worst loss stands for all.
pub(super) fn joined<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Vec<Contact> {
    let link = |it: &Contact| (it.a.min(it.b), it.a.max(it.b), it.radio);
    let mut contacts: Vec<_> = contacts.copied().collect();
    contacts.sort_by(|one, other| link(one).cmp(&link(other)).then(one.start_s.total_cmp(&other.start_s)));
    contacts.dedup_by(|next, last| {
        let touches = link(next) == link(last) && next.start_s <= last.end_s;
        if touches {
            (last.end_s, last.loss) = (last.end_s.max(next.end_s), last.loss.max(next.loss));
        }
        touches
    });
    contacts
}

/// The contacts that `counts` picks, each shortened by `trim_s` at both ends.
pub(crate) fn links(script: &Script, troubles: &Troubles, counts: impl Fn(&Contact) -> bool, trim_s: f64) -> Vec<Link> {
    let mut links = Vec::new();
    for contact in &joined(script.workload.contacts.iter().filter(|contact| counts(contact))) {
        let (ends, is_leaf) = match [contact.a, contact.b].map(|node| script.workload.is_leaf(node)) {
            [true, true] => continue,
            [false, true] => ([contact.b, contact.a], true),
            [is_leaf, false] => ([contact.a, contact.b], is_leaf),
        };
        let index_of = |node| script.index_of(node) as u32;
        let leafs_post = is_leaf.then(|| index_of(script.posts().first().copied().unwrap_or(ends[1])));
        let ends = ends.map(index_of);
        for span in working_spans(contact, troubles) {
            let end_s = span.end.min(script.workload.duration_s);
            let seconds = (span.start + trim_s).ceil() as i64..(end_s - trim_s).floor() as i64;
            links.extend((!seconds.is_empty()).then_some(Link { seconds, ends, leafs_post }));
        }
    }
    links
}

/// Cuts `seconds` into eras in which no link changes, and visits each in order with every node's island.
///
/// An island is named by the index of one of its nodes.
pub(crate) fn for_each_era(
    nodes: usize,
    mut links: Vec<Link>,
    seconds: Range<i64>,
    mut visit: impl FnMut(Range<i64>, &[u32]),
) {
    links.sort_unstable_by_key(|link| link.seconds.start);
    let mut waiting = links.into_iter().peekable();
    let (mut up, mut islands) = (Vec::<Link>::new(), Vec::new());
    let mut now = seconds.start;
    while now < seconds.end {
        up.extend(std::iter::from_fn(|| waiting.next_if(|link| link.seconds.start <= now)));
        up.retain(|link| link.seconds.end > now);
        let changes = up.iter().map(|link| link.seconds.end).chain(waiting.peek().map(|link| link.seconds.start));
        let next = changes.fold(seconds.end, i64::min);

        let between_nodes = || up.iter().filter(|link| link.leafs_post.is_none()).map(|link| link.ends);
        label(nodes, between_nodes(), &mut islands);
        let strays = |[_, parent]: [u32; 2], post: u32| islands[parent as usize] != islands[post as usize];
        let mut of_leaves =
            Vec::from_iter(up.iter().filter_map(|it| Some((it.ends[0], strays(it.ends, it.leafs_post?), it.ends[1]))));
        if !of_leaves.is_empty() {
            of_leaves.sort_unstable();
            of_leaves.dedup_by_key(|(leaf, ..)| *leaf);
            label(
                nodes,
                between_nodes().chain(of_leaves.iter().map(|&(leaf, _, parent)| [leaf, parent])),
                &mut islands,
            );
        }
        visit(now..next, &islands);
        now = next;
    }
}
