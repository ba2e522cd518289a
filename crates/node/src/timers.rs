//! Every timer of the node above the link, in the order in which those that are due together fire.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::core::{Core, flows_to};

pub const CHORES_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Timer {
    /// The flows' own. [`Core::plan`] sets each to the soonest of all that its flow waits for.
    Flows,
    /// Routes age, and lookups are repeated.
    Router,
    /// Custody signals, holds and the offers of copies. [`crate::relay::Relay::deadline`] lists them.
    Relay,
    /// The notices that are being carried are stored.
    Notices,
    /// The outbox asks about overdue messages, gives unread reports a second disk, and answers a waiting reader.
    Outbox,
    /// The inbox answers a waiting reader.
    Inbox,
    /// A node that has lost a disk notes how long it has run since, so that a restart on a wrong clock adds little doubt.
    Calendar,
    /// Whatever is old is forgotten.
    Chores,
    /// Removals that no other commit has carried are due on disk. It only wakes the shell, which then polls the commit.
    Commit,
}

impl Timer {
    const ALL: [Self; 9] = [
        Self::Flows,
        Self::Router,
        Self::Relay,
        Self::Notices,
        Self::Outbox,
        Self::Inbox,
        Self::Calendar,
        Self::Chores,
        Self::Commit,
    ];

    fn due_at(self, core: &Core) -> Option<Instant> {
        match self {
            Self::Flows => core.alarms.first().map(|&(at, _)| at),
            Self::Router => core.router.deadline(),
            Self::Relay => core.relay.deadline(),
            Self::Notices => core.notices_due_at(),
            Self::Outbox => core.outbox.poll_deadline(&core.vault),
            Self::Inbox => core.inbox.log().deadline(&core.vault),
            Self::Calendar => core.inbox.lost_at().map(|_| core.clock.save_due_at()),
            Self::Chores => Some(core.chores_at),
            Self::Commit => core.vault.deadline(),
        }
    }

    fn fire(self, core: &mut Core, now: Instant) {
        match self {
            Self::Flows => {
                while let Some(&(_, id)) = core.alarms.first().filter(|(at, _)| *at <= now) {
                    core.alarms.pop_first();
                    core.flow_mut(id).relay.handle_alarm();
                }
            }
            Self::Router => {
                let wanted: BTreeSet<NodeId> =
                    core.router.sought(now).filter(|&node| wants_route(core, node)).collect();
                core.router.handle_timeout(now, |destination| wanted.contains(&destination));
            }
            Self::Relay => core.handle_relay_timeout(),
            Self::Notices => core.save_notices(),
            Self::Outbox => core.source().handle_timeout(),
            Self::Inbox => core.destination().handle_timeout(),
            Self::Calendar => {
                core.clock.handle_save_due();
                core.save_calendar();
            }
            Self::Chores => {
                core.chores_at = now + CHORES_EVERY;
                core.save_calendar();
                core.source().do_chores();
                core.destination().forget_old();
                core.source().forget_gone_watchers();
                core.clearing().trim_retained();
                core.confirm_decrees();
                core.do_relay_chores();
            }
            Self::Commit => {}
        }
    }
}

pub fn poll_deadline(core: &Core) -> Option<Instant> {
    let replies_due = (!core.replies.is_empty()).then(|| core.now());
    Timer::ALL.into_iter().filter_map(|timer| timer.due_at(core)).chain(replies_due).min()
}

pub fn handle_timeout(core: &mut Core) {
    let now = core.now();
    for timer in Timer::ALL {
        if timer.due_at(core).is_some_and(|at| at <= now) {
            timer.fire(core, now);
        }
    }
}

fn wants_route(core: &Core, destination: NodeId) -> bool {
    core.outbox.seeks(destination, core.now())
        || core.flows.range(flows_to(destination)).any(|(&id, flow)| {
            let awaits_word = !(flow.in_doubt().is_empty() && flow.relay.at_destination().is_empty());
            !flow.active().is_empty() || awaits_word || core.doubts_route(id, flow)
        })
}
