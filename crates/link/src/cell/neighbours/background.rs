//! How many calls collide at this node. The load cannot tell, since it leaves out all that is not decoded.
//!
//! A link that has proved clear loses only what collides. But it may fade too, so each link is judged by the others alone.

/// About how many calls it is averaged over. So many more are taken to have come, so that a few losses prove nothing.
const MEMORY: f32 = 96.0;
const BENEFIT_OF_DOUBT: f32 = 4.0;

/// The calls on clear links, or one link's part in those. Each counts for less with every later one.
#[derive(Clone, Copy, Default)]
pub struct Background {
    missed: f32,
    made: f32,
    /// How many had come on all the links, when it last counted.
    counted: u64,
}

impl Background {
    /// A call has come on the link that has this `part`, after so many that have not.
    pub fn count(&mut self, part: &mut Self, missed: u32) {
        let counted = self.counted + 1;
        for tally in [self, part] {
            *tally = tally.faded(counted);
            (tally.missed, tally.made) = (tally.missed + missed as f32, tally.made + (missed + 1) as f32);
        }
    }

    /// The share of their calls that the links lose, but for the one that has this `part`.
    pub fn beside(&self, part: &Self) -> f32 {
        let part = part.faded(self.counted);
        (self.missed - part.missed).max(0.0) / (self.made - part.made + BENEFIT_OF_DOUBT)
    }

    fn faded(&self, counted: u64) -> Self {
        let kept = (1.0 - 1.0 / MEMORY).powf((counted - self.counted) as f32);
        Self { missed: self.missed * kept, made: self.made * kept, counted }
    }
}
