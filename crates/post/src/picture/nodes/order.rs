//! Which of two messages from one node was taken later. All that shows a node's latest goes by this.

use embermesh_api::Delivery;
use embermesh_bundle::MessageId;

use crate::clock::Moment;

/// When a node took what it says in a message.
#[derive(Clone, Copy)]
pub struct Taken {
    pub id: MessageId,
    /// It is reckoned from an age, which leaves out the wait in a link's queue and can also be overstated.
    pub at: Moment,
    /// How long before sending it, by its program's word. Releases before 0.7.0 neither kept nor shared that.
    pub prior_age_s: Option<u64>,
}

impl Taken {
    pub fn of(message: &Delivery, now: Moment) -> Self {
        Self { id: message.id, at: now.minus(message.age), prior_age_s: message.prior_age.map(|age| age.as_secs()) }
    }

    /// For what the node adds as it accepts a message.
    pub fn on_sending(id: MessageId, at: Moment) -> Self {
        Self { id, at, prior_age_s: Some(0) }
    }

    /// Whether it was sent later and had waited no longer, which needs no age.
    pub fn surely_follows(self, other: Self) -> bool {
        let has_waited_no_longer = self.prior_age_s.is_some_and(|own| own <= other.prior_age_s.unwrap_or(0));
        self.id.flow == other.id.flow && self.id.seq > other.id.seq && has_waited_no_longer
    }

    pub fn is_after(self, other: Self) -> bool {
        let seems_later = self.id != other.id && (self.at, self.id) > (other.at, other.id);
        self.surely_follows(other) || (seems_later && !other.surely_follows(self))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embermesh_api::Delivery;
    use embermesh_bundle::NodeId;

    use crate::picture::testing::{Dice, NOW, post_among, reading};
    use crate::shelf::Which;

    /// One for each reading, in the order in which they were taken. The latitude counts them.
    fn sent_by_a_program_with_a_buffer(dice: &mut Dice) -> Vec<Delivery> {
        let (count, apart_s) = (2 + dice.below(20), dice.pick(&[1, 5, 20, 45]));
        let taken_s_ago = |index: usize| (10 + (count - index) * apart_s) as u64;
        let (mut sending, is_buffered) = (Vec::from_iter(0..count), dice.below(4) > 0);
        match dice.below(3) {
            0 if is_buffered => sending.reverse(),
            1 if is_buffered => dice.shuffle(&mut sending),
            _ => {}
        }
        let sent = sending.into_iter().enumerate().map(|(seq, index)| {
            let waited = Duration::from_secs(if is_buffered { taken_s_ago(index) - 10 } else { 0 });
            // Ages leave out the wait in a link's queue, and a relay that cannot tell the time overstates them.
            // A reading that has waited longer than an earlier message has only its age to go by.
            let most_ms = if is_buffered { (900 * apart_s).min(3000) } else { 3000 };
            let age = Duration::from_millis(1000 * taken_s_ago(index) - dice.below(most_ms) as u64);
            let age = age + Duration::from_secs(dice.pick(&[0, 0, if is_buffered { 0 } else { 600 }]));
            let body = format!(r#"{{"lat": {}, "lon": 5}}"#, index + 1);
            (index, Delivery { prior_age: Some(waited), ..reading(NodeId::ANY_POST, seq, age, &body) })
        });
        std::collections::BTreeMap::from_iter(sent).into_values().collect()
    }

    #[test]
    fn the_reading_that_was_taken_last_is_the_latest_at_every_post_whatever_the_order_of_arrival() {
        for seed in 0..1000 {
            let mut dice = Dice::new(seed);
            let mut readings = sent_by_a_program_with_a_buffer(&mut dice);
            let (last, count) = (readings[readings.len() - 1].id, readings.len() as f64);
            dice.shuffle(&mut readings);
            let mut posts = [1, 3].map(|number| post_among(&[1, 3], number, &[]));
            for reading in &readings {
                posts[dice.below(1 + seed as usize % 2)].hear(reading, false, NOW);
                let [one, other] = &mut posts;
                match dice.below(8) {
                    0 => one.exchange_with(other, NOW),
                    1 => *one = post_among(&[1, 3], 1, &one.take_rows(Which::All)),
                    _ => {}
                }
            }
            let [mut one, mut other] = posts;
            (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
            for picture in [one, other] {
                let known = picture.nodes.get(NodeId(2)).unwrap();
                assert_eq!((known.reading.unwrap().id, known.place.unwrap().latitude), (last, count), "seed {seed}");
            }
        }
    }
}
