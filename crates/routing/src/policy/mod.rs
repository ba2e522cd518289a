//! Who is worth a copy when there is no path. [`Policy`] names the schemes.
//!
//! Copies are bounded by *depth*: a piece starts at depth 0, and when a holder gives a copy, both go one deeper.
//! A scheme that allows depth `d` therefore allows at most `2^d` copies, without anyone counting them.

mod ember;
mod epidemic;
mod news;
mod prophet;
mod roaming;
mod spray;
mod timetable;
mod worth;

use std::time::Duration;

use ember::{Breadth, Ember};
use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role, named};
use serde::{Deserialize, Serialize};

pub use crate::prospects::{Profile, Visit};

/// In a crowd, nearly everybody is a little better placed than somebody. So a carrier there is worth a copy only if its
/// wait is this share of the holder's, less a margin for how far waits drift between two tellings.
pub(crate) const GATHERED_UP_TO: f32 = 0.75;
pub(crate) const GATHERED_MARGIN_S: f32 = 90.0;

/// What has waited this long with no route has missed the usual ways, and takes poorer ones.
pub const LATE: Duration = Duration::from_secs(1200);

/// The figures are of 0.2.0 on `scenarios/patrols.toml`, from journal/policies-compared.md: bytes on air, and readings'
/// mean wait over the floor. The default took 112 MB and 12.1 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    #[default]
    Ember,
    /// 89 MB. It is off because readings wait 33.9 s. Choose it where air or sensors' flash matters more than waits.
    EmberLean,
    /// 9.5 s. It is off because it takes 118 MB for that small gain. Choose it where air and room are plentiful.
    EmberWide,
    /// 1.8 s. It is off because its copies have no bound, and took 632 MB. Choose it only to compare.
    Epidemic,
    /// 76 MB. It is off because readings wait 53.1 s. Choose it only to compare.
    Spray,
    /// 86 MB. It is off because readings wait 34.6 s. Choose it only to compare.
    SprayPlus,
    /// It gains nothing, at 139 MB and 33.7 s. Choose it only to compare.
    Prophet,
}
named!(
    Policy,
    "ember, ember-lean, ember-wide, epidemic, spray, spray-plus or prophet",
    Ember = "ember",
    EmberLean = "ember-lean",
    EmberWide = "ember-wide",
    Epidemic = "epidemic",
    Spray = "spray",
    SprayPlus = "spray-plus",
    Prophet = "prophet"
);

impl Policy {
    pub fn scheme(self, me: NodeId, role: Role, now: Instant) -> Box<dyn Scheme> {
        match self {
            Self::Ember => Box::new(Ember::new(role, Breadth::Usual, now)),
            Self::EmberLean => Box::new(Ember::new(role, Breadth::Lean, now)),
            Self::EmberWide => Box::new(Ember::new(role, Breadth::Wide, now)),
            Self::Epidemic => Box::new(epidemic::Epidemic),
            Self::Spray => Box::new(spray::SprayAndWait { knows_islands: false }),
            Self::SprayPlus => Box::new(spray::SprayAndWait { knows_islands: true }),
            Self::Prophet => Box::new(prophet::Prophet::new(me, now)),
        }
    }

    /// How deep a piece of this class and age may go. `None` is no bound.
    pub fn depth_limit(self, class: Class, age: Duration) -> Option<u8> {
        match self {
            Self::Ember | Self::EmberLean | Self::EmberWide => ember::depth_limit(class, age),
            Self::Spray | Self::SprayPlus => Some(spray::DEPTH),
            Self::Epidemic | Self::Prophet => None,
        }
    }
}

/// A neighbour, as a scheme sees it.
#[derive(Clone, Copy, Debug)]
pub struct Encounter<'a> {
    pub peer: NodeId,
    pub role: Role,
    pub profile: &'a Profile,
}

/// On what terms a neighbour gets copies of a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyRule {
    /// Younger pieces are not yet late enough to be worth it.
    pub min_age: Duration,
    /// From this age it gets a piece even at the depth limit, and this node gives up its share.
    pub hand_over_after: Option<Duration>,
}

/// The way to a partner.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    pub hops: usize,
    /// Microseconds that 1,000 bytes take on its first link, in the air that is to spare.
    pub cost: u32,
}

/// Which readings a partner is offered.
#[derive(Clone, Copy, Debug)]
pub struct Selection {
    pub min_age: Duration,
    /// Those whose share has been halved more often than this are left out.
    pub most_depth: u8,
}

pub trait Scheme: Send {
    /// A meeting has begun, and the neighbour has said who it is. It may have been in earshot for long.
    fn meet(&mut self, _other: Encounter, _heard_since: Instant, _now: Instant) {}

    /// Whether this node hears too many to meet them all.
    fn note_crowd(&mut self, _is_in_a_crowd: bool) {}

    /// So many carriers are in earshot, met or not.
    fn count_carriers(&mut self, _count: usize) {}

    /// A neighbour, or a hub beyond some sensors, has sent its profile.
    fn hear(&mut self, _other: Encounter, _now: Instant) {}

    /// Whether sensors that had this node's profile at `told_at` should have it again.
    fn has_news_since(&self, _told_at: Instant) -> bool {
        false
    }

    /// The posts to which there is a live route have changed.
    fn reach(&mut self, _posts: &[NodeId], _now: Instant) {}

    /// An operator has said, `age` ago, when this node will be in reach of which post.
    fn follow_plan(&mut self, _visits: &[Visit], _age: Duration, _now: Instant) {}

    fn profile(&mut self, _listener: Role, _now: Instant) -> Profile {
        Profile::default()
    }

    /// Whether sensors pass custody toward their nearest carrier.
    fn drains_islands(&self) -> bool {
        false
    }

    /// For a sensor or a parked carrier, the like of it that brought it the freshest news of `post`, and when. These lead back to the post.
    fn informant(&self, _post: NodeId) -> Option<(NodeId, Instant)> {
        None
    }

    /// Whether this node is on the move, as far as the scheme has noticed.
    fn is_roaming(&self, _now: Instant) -> bool {
        false
    }

    /// Whether `peer` was in earshot when this node started.
    fn is_resident(&self, _peer: NodeId) -> bool {
        false
    }

    /// Whether it stands among many carriers.
    fn is_gathered(&self) -> bool {
        false
    }

    /// Whether this hub asks the hubs around it for what it lacks.
    fn sends_summaries(&self, _now: Instant) -> bool {
        false
    }

    /// Whether readings for posts are swapped wholesale, through sensors too, and left on islands.
    fn swaps_readings(&self) -> bool {
        false
    }

    /// Whether this hub leaves tasks on the islands that it passes, and collects them there.
    fn uses_depots(&self) -> bool {
        false
    }

    /// How long something for `post` can expect to wait here, if the scheme can tell.
    fn expected_wait(&self, _post: NodeId, _now: Instant) -> Option<Duration> {
        None
    }

    /// Whether `other` expects a shorter wait for `post` than this node does.
    fn is_better_placed(&self, post: NodeId, other: Encounter, now: Instant) -> bool {
        let theirs = other.profile.prospect(post).map(|wait_s| Duration::from_secs(wait_s.into()));
        theirs.is_some_and(|theirs| self.expected_wait(post, now).is_none_or(|mine| theirs < mine))
    }

    /// Which readings for `post` are worth copying to `other`, if any are.
    fn readings_for(&self, _post: NodeId, _other: Encounter, _reach: Reach, _now: Instant) -> Option<Selection> {
        None
    }

    /// Whether a neighbour could have a use for copies of any flow at all.
    fn is_candidate(&self, _other: Encounter) -> bool {
        true
    }

    fn copy_rule(&self, flow: &FlowId, to_post: bool, other: Encounter, now: Instant) -> Option<CopyRule>;
}
