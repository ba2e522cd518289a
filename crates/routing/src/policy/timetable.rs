//! An operator's plan of when this node will be in reach of which post, and how far it has deserved trust.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Visit;

/// A visit that is this much early or late still counts as made.
const GRACE: Duration = Duration::from_secs(60);
/// Two misses in a row bring a plan below this. It is then ignored until visits come true again.
const LEAST_TRUST: f32 = 0.3;

#[derive(Debug)]
struct Appointment {
    post: NodeId,
    from: Instant,
    until: Instant,
    kept: bool,
}

#[derive(Debug, Default)]
pub(super) struct Timetable {
    /// Those still to be judged.
    appointments: Vec<Appointment>,
    in_reach: Vec<NodeId>,
    /// From 0 to 1. Each visit moves it halfway to one end.
    trust: f32,
}

impl Timetable {
    /// Replaces the plan with one that was published `age` ago.
    pub fn follow(&mut self, visits: &[Visit], age: Duration, now: Instant) {
        let at = |seconds: u32| now + Duration::from_secs(seconds.into()).saturating_sub(age);
        let appointment = |visit: &Visit| Appointment {
            post: visit.post,
            from: at(visit.from_s),
            until: at(visit.until_s),
            kept: false,
        };
        self.appointments = visits.iter().map(appointment).filter(|one| one.until > now).collect();
        self.trust = 1.0;
        self.review(now);
    }

    pub fn reach(&mut self, posts: &[NodeId], now: Instant) {
        self.review(now);
        posts.clone_into(&mut self.in_reach);
        self.review(now);
    }

    /// Judges the visits whose time is over.
    pub fn review(&mut self, now: Instant) {
        self.appointments.retain_mut(|one| {
            one.kept |= one.from <= now + GRACE && self.in_reach.contains(&one.post);
            let is_over = one.until + GRACE < now;
            if is_over {
                self.trust = f32::midpoint(self.trust, f32::from(one.kept));
            }
            !is_over
        });
    }

    /// Whether a plan that is still believed has a visit left.
    pub fn is_in_force(&self) -> bool {
        self.trust >= LEAST_TRUST && !self.appointments.is_empty()
    }

    pub fn posts(&self) -> impl Iterator<Item = NodeId> {
        self.appointments.iter().map(|one| one.post)
    }

    /// The planned wait for `post`, pulled toward the `learnt` one as far as the plan has been wrong.
    pub fn wait_s(&self, post: NodeId, learnt_s: f32, now: Instant) -> Option<f32> {
        let is_ahead = |one: &&Appointment| one.post == post && (!one.kept || self.in_reach.contains(&post));
        let next = self.appointments.iter().filter(is_ahead).min_by_key(|one| one.from)?;
        // A carrier that is overdue will probably be as late again.
        let planned = if next.kept { Duration::ZERO } else { (next.from - now).max(now - next.from) };
        self.is_in_force().then_some(self.trust * planned.as_secs_f32() + (1.0 - self.trust) * learnt_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POST: NodeId = NodeId(1);
    const LEARNT_S: f32 = 2000.0;

    fn at(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    /// A visit of 100 s at each full 1,000 s.
    fn rounds(age_s: u64) -> Timetable {
        let visit = |round: u32| Visit { post: POST, from_s: 1000 * round, until_s: 1000 * round + 100 };
        let mut timetable = Timetable::default();
        timetable.follow(&Vec::from_iter((1..=5).map(visit)), Duration::from_secs(age_s), at(0));
        timetable
    }

    fn wait_s(timetable: &mut Timetable, now_s: u64) -> Option<f32> {
        timetable.review(at(now_s));
        timetable.wait_s(POST, LEARNT_S, at(now_s))
    }

    fn visit(timetable: &mut Timetable, from_s: u64) {
        timetable.reach(&[POST], at(from_s));
        timetable.reach(&[], at(from_s + 20));
    }

    #[test]
    fn the_wait_counts_down_to_the_next_visit() {
        let mut timetable = rounds(0);
        assert_eq!(wait_s(&mut timetable, 400), Some(600.0));
        visit(&mut timetable, 950);
        assert_eq!(wait_s(&mut timetable, 1050), Some(950.0));
        assert_eq!(wait_s(&mut timetable, 1700), Some(300.0));
        assert_eq!(timetable.wait_s(NodeId(2), LEARNT_S, at(1700)), None);
    }

    #[test]
    fn visits_that_were_over_before_the_plan_arrived_are_not_held_against_it() {
        assert_eq!(wait_s(&mut rounds(2500), 100), Some(400.0));
    }

    #[test]
    fn misses_hand_the_wait_back_to_history_until_a_visit_comes_true() {
        let mut timetable = rounds(0);
        assert_eq!(wait_s(&mut timetable, 1120), Some(120.0));
        assert_eq!(wait_s(&mut timetable, 1500), Some(0.5 * 500.0 + 0.5 * LEARNT_S));
        assert_eq!(wait_s(&mut timetable, 2500), None);
        visit(&mut timetable, 3000);
        assert_eq!(wait_s(&mut timetable, 3500), Some(0.625 * 500.0 + 0.375 * LEARNT_S));
    }
}
