//! A post can be left with part of a message for any post, when all of it has gone to another. The receipt does not come
//! this way, so the post asks the others about a part that has stopped growing.

use std::collections::BTreeMap;

use embermesh_bundle::{Backoff, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_wire::MOST_RANGES;
use embermesh_wire::control::Control;

use super::clerk::Clerk;
use super::stranded::unfinished_messages;
use crate::flow::flows_to;

const STOPPED_AFTER_MS: u64 = 60_000;
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(30, 6 * 3600);

/// How often each post has been asked about each flow, and when it may be again.
#[derive(Default)]
pub struct Leftovers(BTreeMap<(FlowId, NodeId), (u32, Instant)>);

impl Leftovers {
    pub fn review(&mut self, clerk: &mut Clerk) {
        let (mut earlier, now) = (std::mem::take(&mut self.0), clerk.io.now());
        let flows = clerk.io.flows.range(flows_to(NodeId::ANY_POST)).take_while(|_| clerk.io.role == Role::Post);
        for flow in flows.map(|(&id, _)| id).collect::<Vec<_>>() {
            let mut stopped = unfinished_messages(clerk, flow);
            stopped.retain(|(_, latest)| latest.stamp.at + STOPPED_AFTER_MS <= clerk.io.clock.steady_ms());
            let pieces = stopped.iter().map(|(_, latest)| latest.seq).collect::<Ranges>().split_lowest(MOST_RANGES);
            for post in (!pieces.is_empty()).then(|| clerk.io.keyring.other_posts()).into_iter().flatten() {
                let (mut times_asked, mut due) = earlier.remove(&(flow, post)).unwrap_or_default();
                if due <= now
                    && clerk.io.mesh.router().route(post).is_some()
                    && clerk.send_control(post, &Control::Leftovers { flow, pieces: pieces.clone() }).is_ok()
                {
                    (times_asked, due) = (times_asked + 1, now + ASK_AGAIN_AFTER.wait(times_asked));
                }
                self.0.insert((flow, post), (times_asked, due));
            }
        }
    }
}
