//! Every timer of the node above the link, in the order in which those that are due together fire.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Core;

pub const CHORES_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Timer {
    /// The flows' own. [`Core::plan`] sets each to the soonest of all that its flow waits for. It also takes
    /// the next slice of a [survey](crate::survey).
    Flows,
    /// Routes age, and lookups are repeated.
    Router,
    /// Custody signals, holds and the offers of copies. [`crate::relay::Relay::deadline`] lists them.
    Relay,
    /// The objects are reviewed, and their spreading goes on.
    Objects,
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
    const ALL: [Self; 10] = [
        Self::Flows,
        Self::Router,
        Self::Relay,
        Self::Objects,
        Self::Notices,
        Self::Outbox,
        Self::Inbox,
        Self::Calendar,
        Self::Chores,
        Self::Commit,
    ];

    fn due_at(self, core: &Core) -> Option<Instant> {
        match self {
            Self::Flows => core.relay.next_alarm().into_iter().chain(core.common.survey.deadline()).min(),
            Self::Router => core.common.router.deadline(),
            Self::Relay => core.relay.deadline(&core.common),
            Self::Objects => core.objects.deadline(&core.common).map(|at| at.max(core.common.now())),
            Self::Notices => core.relay.notices_due_at(),
            Self::Outbox => core.parts.outbox.poll_deadline(&core.common.vault),
            Self::Inbox => core.parts.inbox.log().deadline(&core.common.vault),
            Self::Calendar => core.parts.inbox.lost_at().map(|_| core.common.clock.save_due_at()),
            Self::Chores => Some(core.chores_at),
            Self::Commit => core.common.vault.deadline(),
        }
    }

    fn fire(self, core: &mut Core, now: Instant) {
        match self {
            Self::Flows => {
                core.relay.handle_alarms(&mut core.common);
                core.relaying().planner().survey();
            }
            Self::Router => {
                let is_wanted =
                    |&node: &NodeId| core.parts.outbox.seeks(node, now) || core.relay.wants_route(&core.common, node);
                let wanted: BTreeSet<NodeId> = core.common.router.sought(now).filter(is_wanted).collect();
                core.common.router.handle_timeout(now, |destination| wanted.contains(&destination));
            }
            Self::Relay => core.relaying().handle_timeout(),
            Self::Objects => core.curator().handle_timeout(),
            Self::Notices => core.relay.save_notices(&mut core.common, &core.parts),
            Self::Outbox => core.source().handle_timeout(),
            Self::Inbox => core.destination().handle_timeout(),
            Self::Calendar => {
                core.common.clock.handle_save_due();
                core.common.save_calendar();
            }
            Self::Chores => {
                core.chores_at = now + CHORES_EVERY;
                core.common.save_calendar();
                core.common.meters.renew(&core.common.clock, &mut core.common.vault);
                core.source().do_chores();
                core.destination().forget_old();
                core.source().forget_gone_watchers();
                core.parts.clearing(&mut core.common).trim_retained();
                core.registrar().confirm_decrees();
                core.relaying().end_drained_meetings();
                core.relaying().refresh_hellos();
                core.relaying().holder().check_on_partners();
                core.relaying().holder().adopt_orphans();
                core.destination().review_stranded();
                let is_stalled = core.destination().review_standstill();
                core.common.router.set_stalled(is_stalled);
                core.relaying().do_chores();
                core.objects.review_soon();
            }
            Self::Commit => {}
        }
    }
}

pub fn poll_deadline(core: &Core) -> Option<Instant> {
    let replies_due = (!core.common.replies.is_empty()).then(|| core.common.now());
    Timer::ALL
        .into_iter()
        .filter_map(|timer| timer.due_at(core))
        .chain(replies_due)
        .chain(core.relay.ties_due_at())
        .min()
}

pub fn handle_timeout(core: &mut Core) {
    let now = core.common.now();
    for timer in Timer::ALL {
        if timer.due_at(core).is_some_and(|at| at <= now) {
            timer.fire(core, now);
        }
    }
}
