//! When a modem casts.
//!
//! Casters that cannot hear each other collide at a node that hears both. So a whole tree keeps the same *rounds*, of four
//! *turns* each. A node casts in a turn that is neither its supplier's nor that one's supplier's, and changes to the other
//! such turn if its casts are being lost. See journal/rounds-of-casts.md.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_link::CastingTurns;
use embermesh_wire::object::Beat;
use rand::Rng;
use rand::seq::IteratorRandom;

const TURN_FRAMES: u32 = 11;
/// About how long after its end a modem hands over a cast.
const MODEM_DELAY: Duration = Duration::from_millis(20);
/// Both of two casters that clash may hear of it, and they must not always change together.
const CHANGE_CHANCE: f64 = 0.7;

/// The rest are in rounds. More casts are expected for so many after the last.
const EXPECTED_FOR: u32 = 3;
/// A node that has not heard its supplier for so many may take any turn.
const LED_FOR: u32 = 8;
/// Losses from before a change of turn are still being reported for so many.
const SETTLED_AFTER: u32 = 6;

#[derive(Debug)]
pub struct Rounds {
    frame: Duration,
    /// When some round began.
    began_at: Instant,
    turn: u8,
    /// The supplier's latest beat, and when it came.
    lead: Option<(Beat, Instant)>,
    casting_until: Instant,
    settled_at: Instant,
}

impl Rounds {
    pub fn new(frame: Duration) -> Self {
        let never = Instant::ZERO;
        Self { frame, began_at: never, turn: 0, lead: None, casting_until: never, settled_at: never }
    }

    /// Falls in with a cast of the `supplier`'s, and returns when that one will go on casting.
    pub fn follow(&mut self, supplier: NodeId, beat: Beat, now: Instant) -> CastingTurns {
        if self.lead.replace((beat, now)).is_none() || beat.turns().contains(&self.turn) {
            self.turn = self.free_turns(now).next().expect("only two are taken");
        }
        let gone = self.turn_length().mul_f32(beat.turns_gone()) + self.frame + MODEM_DELAY;
        self.began_at = Instant::ZERO + (now - Instant::ZERO).saturating_sub(gone);
        CastingTurns {
            peer: supplier,
            began_at: self.began_at + self.turn_length() * beat.turns()[0].into(),
            length: self.turn_length(),
            every: self.length(),
            until: now + self.length() * EXPECTED_FOR,
        }
    }

    /// A customer has lost so many casts that another caster probably has the same turn.
    pub fn handle_clash(&mut self, now: Instant, dice: &mut impl Rng) {
        if self.settled_at <= now && dice.random_bool(CHANGE_CHANCE) {
            self.settled_at = now + self.length() * SETTLED_AFTER;
            self.turn = self.free_turns(now).filter(|turn| *turn != self.turn).choose(dice).unwrap_or(self.turn);
        }
    }

    /// A cast is going.
    pub fn beat(&mut self, now: Instant) -> Beat {
        self.began_at = self.round_at(now);
        self.casting_until = now + self.length() * EXPECTED_FOR;
        let gone = (now - self.began_at).div_duration_f32(self.turn_length()) - f32::from(self.turn);
        Beat::new([self.turn, self.taken_turns(now).map_or(self.turn, |[suppliers, _]| suppliers)], gone)
    }

    pub fn is_casting(&self, now: Instant) -> bool {
        now < self.casting_until
    }

    /// The first moment from `at` on at which a cast fits into this node's turn.
    pub fn turn_from(&self, at: Instant) -> Instant {
        let turn_at = self.round_at(at) + self.turn_length() * self.turn.into();
        if at + self.frame <= turn_at + self.turn_length() { turn_at.max(at) } else { turn_at + self.length() }
    }

    fn taken_turns(&self, now: Instant) -> Option<[u8; 2]> {
        self.lead.filter(|(_, at)| now < *at + self.length() * LED_FOR).map(|(beat, _)| beat.turns())
    }

    /// The one just before the supplier's comes first. A reading that comes in this node's turn goes on in the supplier's.
    fn free_turns(&self, now: Instant) -> impl Iterator<Item = u8> + use<> {
        let taken = self.taken_turns(now);
        let last = taken.map_or(0, |[suppliers, _]| suppliers);
        let turns = (last..last + Beat::TURNS).rev().map(|turn| turn % Beat::TURNS);
        turns.filter(move |turn| !taken.is_some_and(|taken| taken.contains(turn)))
    }

    /// When the round that is under way began. A node that has never been led begins its first with its first cast.
    fn round_at(&self, at: Instant) -> Instant {
        if self.lead.is_none() && self.casting_until == Instant::ZERO {
            return at;
        }
        let since = at - self.began_at;
        self.began_at + (since - Duration::from_nanos((since.as_nanos() % self.length().as_nanos()) as u64))
    }

    fn turn_length(&self) -> Duration {
        // Instants are in whole microseconds, and a turn must begin at the very one for which it is planned.
        Duration::from_micros(self.frame.as_micros() as u64) * TURN_FRAMES
    }

    fn length(&self) -> Duration {
        self.turn_length() * Beat::TURNS.into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn clashes_move_a_caster_between_the_turns_that_those_above_it_leave() {
        let (mut rounds, mut dice) =
            (Rounds::new(Duration::from_millis(43)), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let turns = (1..20).map(|step| {
            let now = Instant::ZERO + Duration::from_secs(20 * step);
            rounds.follow(NodeId(1), Beat::new([2, 3], 0.5), now);
            rounds.handle_clash(now, &mut dice);
            rounds.beat(rounds.turn_from(now)).turns()
        });
        assert_eq!(BTreeSet::from_iter(turns), [[0, 2], [1, 2]].into());
    }
}
