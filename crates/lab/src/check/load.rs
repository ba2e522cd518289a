//! How long the links may need for a large message, which waits for all else that is under way.

use embermesh_workload::Radio;

use super::Case;
use super::topology::{HOPELESS_LOSS, OVERHEAD_BYTES, sending_s};
use super::troubles::Span;

/// Up to four hops take turns on a channel, and each may also make a second copy.
const CROSSINGS: f64 = 8.0;

pub(super) struct Load<'a> {
    radios: Vec<&'a Radio>,
    accepted: RunningTotal,
    ended: RunningTotal,
}

impl<'a> Load<'a> {
    pub fn new(case: &'a Case) -> Self {
        let workload = &case.script.workload;
        let is_used = |&(index, _): &(usize, &Radio)| workload.contacts.iter().any(|contact| contact.radio == index);
        let weighed = || case.accepted().map(|story| (story, story.sent.bytes + OVERHEAD_BYTES));
        Self {
            radios: workload.radios.iter().enumerate().filter(is_used).map(|(_, radio)| radio).collect(),
            accepted: weighed().map(|(story, bytes)| (story.life.offered_s, bytes)).collect(),
            ended: weighed().map(|(story, bytes)| (story.life.delivered_s.min(story.latest_end_s()), bytes)).collect(),
        }
    }

    /// The end of `during`, put off by the time that the slowest radio needs for all that is under way until then.
    ///
    /// A record does not show which messages shared a path, so all count.
    pub fn put_off(&self, during: Span) -> f64 {
        let (ended, mut bytes) = (self.ended.by(during.start), 0);
        loop {
            let once_s = self.radios.iter().map(|radio| sending_s(radio, bytes, HOPELESS_LOSS)).fold(0.0, f64::max);
            let end_s = during.end + CROSSINGS * once_s;
            let under_way = self.accepted.by(end_s).saturating_sub(ended);
            if std::mem::replace(&mut bytes, under_way) == under_way {
                return end_s;
            }
        }
    }
}

/// Moments in order, each with the bytes up to it.
struct RunningTotal(Vec<(f64, u64)>);

impl RunningTotal {
    fn by(&self, t_s: f64) -> u64 {
        self.0[..self.0.partition_point(|&(at_s, _)| at_s <= t_s)].last().map_or(0, |&(_, bytes)| bytes)
    }
}

impl FromIterator<(f64, u64)> for RunningTotal {
    fn from_iter<T: IntoIterator<Item = (f64, u64)>>(steps: T) -> Self {
        let mut steps: Vec<_> = steps.into_iter().collect();
        steps.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
        (1..steps.len()).for_each(|at| steps[at].1 += steps[at - 1].1);
        Self(steps)
    }
}
