//! How an awaited message for any post ends. One post's `delivered` settles it, but `expired` takes the word of them all.
//!
//! Nothing here is stored. Each post keeps its answer in its ledger, so a source that restarts asks them all again.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Ranges};
use embermesh_wire::Tally;

/// What the posts have said of the awaited messages of one flow.
#[derive(Default)]
pub struct Canvass(BTreeMap<NodeId, Respondent>);

#[derive(Default)]
pub struct Respondent {
    /// It has not delivered these, and never will.
    expired: Ranges,
    /// The same, and those of which it cannot tell.
    pub answered: Ranges,
    /// The posts that it knew of when it last answered.
    pub knows_of: Vec<NodeId>,
    pub times_asked: u32,
    pub repeat_at: Instant,
}

impl Canvass {
    pub fn of(&mut self, post: NodeId) -> &mut Respondent {
        self.0.entry(post).or_default()
    }

    /// A post that has said something new may be asked the next question at once.
    pub fn hear(&mut self, post: NodeId, tally: &Tally) {
        let (one, answered) = (self.of(post), tally.expired.union(&tally.in_doubt));
        if !(answered.without(&one.answered).is_empty() && tally.delivered.is_empty()) {
            (one.times_asked, one.repeat_at) = Default::default();
        }
        one.expired.add(&tally.expired);
        one.answered.add(&answered);
    }

    /// The pieces that some post has answered for.
    pub fn begun(&self) -> Ranges {
        self.0.values().fold(Ranges::default(), |all, one| all.union(&one.answered))
    }

    /// What the answers so far settle. Those of `all_posts` that are not `in_force` can no longer be asked, and may have
    /// delivered anything. Nothing is settled while an answer names a post whose announcement has yet to come here.
    pub fn verdict(&self, all_posts: &[NodeId], in_force: &[NodeId]) -> Tally {
        if self.0.values().flat_map(|one| &one.knows_of).any(|post| !all_posts.contains(post)) {
            return Tally::default();
        }
        let common_to = |posts: &[NodeId], set: fn(&Respondent) -> &Ranges| {
            let sets = posts.iter().map(|post| self.0.get(post).map(set).cloned().unwrap_or_default());
            sets.reduce(|all, one| all.intersection(&one)).unwrap_or_default()
        };
        let expired = common_to(all_posts, |one| &one.expired);
        Tally { in_doubt: common_to(in_force, |one| &one.answered).without(&expired), expired, ..Tally::default() }
    }

    /// These have been reported. Any that is still awaited is asked about afresh.
    pub fn forget(&mut self, pieces: &Ranges) {
        for one in self.0.values_mut() {
            one.expired.subtract(pieces);
            one.answered.subtract(pieces);
        }
    }
}
