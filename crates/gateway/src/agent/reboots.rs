//! How long a task has been held through a reboot. The node can tell without a date, from neighbours that stayed up.

use embermesh_api::{Elapsed, Timer};
use embermesh_bundle::Instant;

use super::Agent;
use crate::bp::millis;
use crate::spool::{BootTimer, Moment, Ticket};

/// When an earlier boot began.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Began {
    /// By the gateway's clock, counted back from this start.
    NotBefore {
        clock_ms: i64,
    },
    /// The node may yet find out.
    Unconfirmed,
    /// The machine's date leaves out the time off, and the node has yet to find that out, if it ever does.
    Uncounted,
    Unknown,
}

impl Agent {
    /// Takes a timer that the node has just set.
    pub fn handle_new_timer(&mut self, timer: Timer) {
        if let Some(set_by) = self.since_boot(self.now()) {
            self.spool.put_timer(BootTimer { timer, set_by });
        }
    }

    /// Tell [`Self::handle_elapsed`] what the node reads on each.
    pub fn timers_of_earlier_boots(&self) -> Vec<BootTimer> {
        self.spool.timers().filter(|timer| Some(timer.set_by.boot) != self.boot).collect()
    }

    /// The node read the timer no earlier than `asked`.
    pub fn handle_elapsed(&mut self, BootTimer { set_by, .. }: BootTimer, elapsed: Elapsed, asked: Instant) {
        let (mono, clock_ms) = self.opened;
        let asked_ms = (clock_ms + millis(asked - mono)) as i64;
        let began = match elapsed {
            Elapsed::AtMost(span) => {
                Began::NotBefore { clock_ms: asked_ms.saturating_sub_unsigned(millis(span).saturating_add(set_by.ms)) }
            }
            Elapsed::Unconfirmed => Began::Unconfirmed,
            Elapsed::Uncounted { .. } => Began::Uncounted,
            Elapsed::Unknown => Began::Unknown,
        };
        self.earlier_boots.insert(set_by.boot, began);
    }

    pub(super) fn timed_by_the_node_ms(&self, task: Ticket, at: Moment) -> Option<u64> {
        let came = self.spool.since_boot(task)?;
        let &Began::NotBefore { clock_ms } = self.earlier_boots.get(&came.boot)? else { return None };
        Some(at.clock_ms.saturating_add_signed(clock_ms.saturating_neg()).saturating_sub(came.ms))
    }

    pub(super) fn may_yet_be_timed(&self, task: Ticket) -> bool {
        matches!(self.boot_of(task), Some(Began::Unconfirmed | Began::Uncounted))
    }

    /// Whether the date cannot say how long the task has been held, because the machine's clock stood still.
    pub(super) fn is_held_through_a_stopped_clock(&self, task: Ticket, at: Moment) -> bool {
        self.boot_of(task) == Some(Began::Uncounted) && !self.witnesses.has_a_peer_that_agrees(at)
    }

    fn boot_of(&self, task: Ticket) -> Option<Began> {
        self.earlier_boots.get(&self.spool.since_boot(task)?.boot).copied()
    }
}
