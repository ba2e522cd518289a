//! The machine's sleep: when a nap begins and ends. The node only says until when it could be done without.

mod command;

use std::collections::VecDeque;
use std::task::Context;
use std::time::Duration;

use embermesh_api::status::FaultStatus;
use embermesh_bundle::Instant;

use self::command::SleepCommand;
use crate::settings::Power;

/// After a reply, the application has this long to make its next call.
const NEXT_CALL_WITHIN: Duration = Duration::from_millis(100);
/// Time for whatever has woken the machine early to tell the node, or for a command that was interrupted to end.
const AFTER_AN_EARLY_END: Duration = Duration::from_secs(1);
/// A radio can take seconds to come back. A command that outlasts its time by this much hangs.
const RETURNS_WITHIN: Duration = Duration::from_secs(10);
/// What the radios hand over this soon after a suspend was heard before its end, and its times would be wrong.
const STALE_FOR: Duration = Duration::from_millis(20);
const LONGEST_VIGIL: Duration = Duration::from_secs(24 * 3600);
/// A timer is seldom later than this.
const TIMER_LEAD: Duration = Duration::from_millis(5);
/// `rtcwake` is up to a second late, and a small board takes about half of one to resume.
const LATENESS_UNTIL_MEASURED: Duration = Duration::from_millis(1500);
const NAPS_REMEMBERED: usize = 32;
const NAPS_TO_MEASURE: usize = 8;
const SHORTEST_NAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Doze {
    from: Instant,
    until: Instant,
}

pub enum Turn {
    FallsAsleep { span: Duration },
    Wakes { slept: Duration },
}

pub struct Sleeper {
    command: Option<SleepCommand>,
    nap: Option<Doze>,
    /// No nap begins before either. The second is the application's to set.
    lingers_until: Instant,
    vigil_until: Instant,
    /// When the last nap with a command ended.
    resumed_at: Instant,
    /// When the last nap was to end.
    due_back_at: Instant,
    /// By how much each of the last commands outlasted its time.
    lateness: VecDeque<Duration>,
    /// With no limit, one very late waking would prevent the naps that are to replace it in memory.
    longest_lead: Duration,
}

impl Sleeper {
    pub fn new(settings: &Power) -> Self {
        Self {
            command: settings.sleep_command.clone().map(SleepCommand::new),
            nap: None,
            lingers_until: Instant::ZERO,
            vigil_until: Instant::ZERO,
            resumed_at: Instant::ZERO,
            due_back_at: Instant::ZERO,
            lateness: VecDeque::new(),
            longest_lead: settings.wake_every.unwrap_or_default() * 2 / 5,
        }
    }

    pub fn handle_reply(&mut self, now: Instant) {
        self.lingers_until = self.lingers_until.max(now + NEXT_CALL_WITHIN);
    }

    pub fn stay_awake(&mut self, now: Instant, span: Duration) {
        self.vigil_until = now + span.min(LONGEST_VIGIL);
    }

    pub fn is_deaf(&self, now: Instant) -> bool {
        self.nap.is_some() || now < self.resumed_at + STALE_FOR
    }

    pub fn sleeps_for(&self, now: Instant) -> Option<Duration> {
        self.nap.map(|nap| nap.until - now)
    }

    pub fn fault(&self) -> Option<FaultStatus> {
        self.command.as_ref()?.fault.status()
    }

    /// When to [poll](Self::poll) again even if nothing happens.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let awake = [self.awake_until()].into_iter().chain(self.overdue_at()).filter(|&at| at > now);
        self.nap.map(|nap| nap.until).or(awake.min())
    }

    /// While it does, the radios may be off.
    pub fn runs_command(&self) -> bool {
        self.command.as_ref().is_some_and(SleepCommand::is_running)
    }

    fn overdue_at(&self) -> Option<Instant> {
        self.runs_command().then(|| self.due_back_at.max(self.resumed_at) + RETURNS_WITHIN)
    }

    fn awake_until(&self) -> Instant {
        self.lingers_until.max(self.vigil_until)
    }

    /// Begins or ends a nap. The node is not needed before `needed_at`, or is needed now if that is `None`.
    pub fn poll(&mut self, cx: &mut Context, now: Instant, needed_at: Option<Instant>) -> Option<Turn> {
        let has_succeeded = self.command.as_mut().and_then(|command| command.poll_exit(cx));
        if has_succeeded == Some(true) {
            self.lateness.truncate(NAPS_REMEMBERED - 1);
            self.lateness.push_front(now - self.due_back_at);
        }
        if self.nap.is_none() && self.overdue_at().is_some_and(|at| at <= now) {
            self.command.iter_mut().for_each(SleepCommand::handle_overdue);
        }
        let needed_at = needed_at.filter(|_| now >= self.awake_until());
        let Some(nap) = self.nap else { return self.fall_asleep(now, needed_at?) };
        match has_succeeded {
            Some(false) => {
                self.lingers_until = self.lingers_until.max(needed_at.unwrap_or(nap.until));
                return self.wake(now).map(|_| Turn::Wakes { slept: Duration::ZERO });
            }
            None if now < nap.until && needed_at >= Some(nap.until) => return None,
            _ => {}
        }
        self.wake(now)
    }

    pub fn wake(&mut self, now: Instant) -> Option<Turn> {
        let nap = self.nap.take()?;
        if let Some(command) = &mut self.command {
            self.resumed_at = now;
            if now < nap.until {
                command.interrupt();
                self.lingers_until = self.lingers_until.max(now + AFTER_AN_EARLY_END);
            } else {
                command.handle_time_up(nap.until - nap.from);
            }
        }
        Some(Turn::Wakes { slept: now - nap.from })
    }

    fn fall_asleep(&mut self, now: Instant, needed_at: Instant) -> Option<Turn> {
        let span = Some((needed_at - now).saturating_sub(self.lead())).filter(|&span| span >= SHORTEST_NAP)?;
        let span = match &mut self.command {
            Some(command) if command.is_running() => return None,
            Some(command) => command.run(span).or_else(|| {
                self.lingers_until = needed_at;
                None
            })?,
            None => span,
        };
        self.due_back_at = now + span;
        self.nap = Some(Doze { from: now, until: now + span });
        Some(Turn::FallsAsleep { span })
    }

    /// The least time between two wakings in which a node that has just started would nap.
    pub fn least_pause(&self) -> Duration {
        let counts_seconds = self.command.as_ref().is_some_and(SleepCommand::counts_seconds);
        self.lead() + if counts_seconds { Duration::from_secs(1) } else { SHORTEST_NAP }
    }

    /// How much sooner than the node is needed a nap must end.
    fn lead(&self) -> Duration {
        let guess = (self.lateness.len() < NAPS_TO_MEASURE).then_some(LATENESS_UNTIL_MEASURED);
        let worst = self.lateness.iter().copied().chain(guess).max().filter(|_| self.command.is_some());
        TIMER_LEAD + worst.map_or(Duration::ZERO, |worst| (worst + worst / 4 + 2 * STALE_FOR).min(self.longest_lead))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use super::*;

    #[tokio::test]
    async fn an_rtcwake_that_has_not_suspended_by_the_end_of_its_time_is_ended() {
        for (name, may_finish) in [("/sbin/rtcwake", false), ("radio-off", true)] {
            let script = if may_finish { "sleep 0.2" } else { "exec sleep 30" };
            let sleep_command = Some(["sh", "-c", script, name].map(String::from).into());
            let mut sleeper = Sleeper::new(&Power { sleep_command, ..Default::default() });
            let needed_at = Instant::ZERO + Duration::from_millis(150);
            assert!(sleeper.fall_asleep(Instant::ZERO, needed_at).is_some() && sleeper.wake(needed_at).is_some());
            let command = sleeper.command.as_mut().unwrap();
            assert_eq!(poll_fn(|cx| command.poll_exit(cx).map_or(Poll::Pending, Poll::Ready)).await, may_finish);
        }
    }
}
