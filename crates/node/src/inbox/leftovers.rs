//! A post can be left with part of a message for any post, when the rest or all of it has gone to another. So it asks the others
//! about a part that has stopped growing. One that has the outcome sends that, and one that has a smaller part sends its pieces.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Backoff, FlowId, Instant, NodeId, PIECE_BYTES, Ranges, Role};
use embermesh_wire::MOST_RANGES;
use embermesh_wire::control::Control;

use super::clerk::Clerk;
use super::stranded::unfinished_messages;
use crate::flow::flows_to;

const STOPPED_AFTER_MS: u64 = 60_000;
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(30, 6 * 3600);
/// Control messages go ahead of readings. A post asks again only once its part has stopped, so this is a tenth of the air at most.
const PARTS_AIRTIME: Duration = Duration::from_secs(6);
const MOST_PIECES_GIVEN: usize = 512;
/// A control message passes the smallest store whole.
const PIECES_A_CONTROL: usize = 4;

/// How often each post has been asked about each flow since it had so many pieces left over, and when it may be again.
#[derive(Default)]
pub struct Leftovers(BTreeMap<(FlowId, NodeId, u64), (u32, Instant)>);

impl Leftovers {
    pub fn review(&mut self, clerk: &mut Clerk) {
        let (mut earlier, now) = (std::mem::take(&mut self.0), clerk.io.now());
        let flows = clerk.io.flows.range(flows_to(NodeId::ANY_POST)).take_while(|_| clerk.io.role == Role::Post);
        for flow in flows.map(|(&id, _)| id).collect::<Vec<_>>() {
            let stopped = stopped_messages(clerk, flow).iter().fold(Ranges::default(), |all, one| all.union(one));
            let pieces = stopped.intersection(clerk.io.flows[&flow].held()).split_lowest(MOST_RANGES);
            for post in (!pieces.is_empty()).then(|| clerk.io.keyring.other_posts()).into_iter().flatten() {
                let question = (flow, post, pieces.count());
                let (mut times_asked, mut due) = earlier.remove(&question).unwrap_or_default();
                if due <= now
                    && clerk.io.mesh.router().route(post).is_some()
                    && clerk.send_control(post, &Control::Leftovers { flow, pieces: pieces.clone() }).is_ok()
                {
                    (times_asked, due) = (times_asked + 1, now + ASK_AGAIN_AFTER.wait(times_asked));
                }
                self.0.insert(question, (times_asked, due));
            }
        }
    }
}

/// The numbers of each message whose part has stopped growing.
fn stopped_messages(clerk: &mut Clerk, flow: FlowId) -> Vec<Ranges> {
    let unfinished = unfinished_messages(clerk, flow).into_iter();
    let stopped = unfinished.filter(|(_, latest)| latest.stamp.at + STOPPED_AFTER_MS <= clerk.io.clock.steady_ms());
    stopped.map(|(pieces, _)| pieces.into()).collect()
}

/// What to give now to `post`, which has `theirs`, in sets that each fill a control message. Parts move only toward the largest.
pub(super) fn parts_for(clerk: &mut Clerk, post: NodeId, flow: FlowId, theirs: &Ranges) -> Vec<Ranges> {
    let is_busy = clerk.count_on_their_way(post, &Control::Parts { flow, run: Vec::new() }) > 0;
    let hop =
        clerk.io.mesh.router().route_for(flow.class, post).filter(|_| !is_busy && clerk.io.flows.contains_key(&flow));
    let Some(hop) = hop else { return Vec::new() };
    let mut lacked = Ranges::default();
    for message in stopped_messages(clerk, flow) {
        let [mine, theirs] = [clerk.io.flows[&flow].held(), theirs].map(|pieces| pieces.intersection(&message));
        // It has listed no more than this of its own.
        if (mine.clone().split_lowest(MOST_RANGES).count(), post) < (theirs.count(), clerk.io.me) {
            lacked.add(&mine.without(&theirs));
        }
    }
    let most = (PARTS_AIRTIME.div_duration_f32(hop.airtime(PIECE_BYTES as u64)) as usize).clamp(1, MOST_PIECES_GIVEN);
    let given: Vec<_> = lacked.iter().flatten().take(most).collect();
    given.chunks(PIECES_A_CONTROL).map(|some| some.iter().copied().collect()).collect()
}
