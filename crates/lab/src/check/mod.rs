//! The checker: holds a run's record against each promise.
//!
//! Every check names what excuses it. An excuse is always something in the workload, never the node's own word.

mod custody;
mod delivery;
mod duty;
mod floor;
mod history;
mod limits;
mod load;
mod order;
mod prompt;
pub(crate) mod topology;
mod troubles;

use embermesh_bundle::NodeId;
use rustc_hash::FxHashSet;
use serde::Serialize;

pub(crate) use self::duty::OVER_DUTY;
pub use self::history::Life;
pub use self::prompt::WITHIN_S;
pub(crate) use self::prompt::had_a_path;
pub(crate) use self::topology::sending_s;
pub(crate) use self::troubles::Troubles;
use crate::{Msg, Record, Script};

/// Allowed for clock error, and for the time that client calls take.
const SLACK_S: f64 = 5.0;
const MOST_EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Kept,
    Storage,
    AtMostOnce,
    TrueReports,
    TaskOrder,
    Prompt,
    Airtime,
    /// Seen only from inside the nodes.
    BoundedCopies,
    /// Demanded only by the fault search.
    Settles,
}

impl Promise {
    pub const FROM_OUTSIDE: [Self; 7] =
        [Self::Kept, Self::Storage, Self::AtMostOnce, Self::TrueReports, Self::TaskOrder, Self::Prompt, Self::Airtime];

    pub fn statement(self) -> &'static str {
        match self {
            Self::Kept => "An accepted message is kept until it is delivered or expires",
            Self::Storage => "A store stays under its cap, and refuses only when full",
            Self::AtMostOnce => "Each message reaches its destination at most once",
            Self::TrueReports => "Expiry is reported, and reports are true",
            Self::TaskOrder => "Tasks run in the order issued",
            Self::Prompt => "A path that is 60 s old delivers within 30 s",
            Self::Airtime => "No radio is busy for more than 90% of 10 s, or exceeds its duty cycle",
            Self::BoundedCopies => "Routing copies stay within their bound",
            Self::Settles => "A healed mesh drains, empties its stores and goes quiet",
        }
    }
}

/// One way in which a promise was broken, and how often.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Finding {
    pub promise: Promise,
    pub what: &'static str,
    pub count: u64,
    pub examples: Vec<String>,
    /// The workload says that its links cannot carry the readings in time, so this breaks no promise.
    pub over_capacity: bool,
    /// After a crash or a lost disk, a node said that it could not tell. That is true, so this breaks no promise.
    pub needless_doubt: bool,
}

impl Finding {
    pub fn is_excused(&self) -> bool {
        self.over_capacity || self.needless_doubt
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings(pub Vec<Finding>);

impl Findings {
    pub fn add(&mut self, promise: Promise, what: &'static str, example: impl FnOnce() -> String) {
        self.add_with(promise, what, false, example);
    }

    /// What is `excused` is counted apart: a late message as over capacity, and a report as needless doubt.
    fn add_with(&mut self, promise: Promise, what: &'static str, excused: bool, example: impl FnOnce() -> String) {
        let (over_capacity, needless_doubt) =
            (excused && promise == Promise::Prompt, excused && promise == Promise::TrueReports);
        let known = self.0.iter().position(|finding| (finding.what, finding.is_excused()) == (what, excused));
        let index = known.unwrap_or_else(|| {
            self.0.push(Finding { promise, what, count: 0, examples: Vec::new(), over_capacity, needless_doubt });
            self.0.len() - 1
        });
        let finding = &mut self.0[index];
        finding.count += 1;
        if finding.examples.len() < MOST_EXAMPLES {
            finding.examples.push(example());
        }
    }
}

/// What the simulator saw inside the nodes, for the checker to judge.
#[derive(Clone, Debug, Default)]
pub struct Inside {
    /// When an accepted message was first seen to be owed by no synced disk.
    pub without_custodian: Vec<(f64, Msg)>,
    /// How much later than their loss those may have been noticed.
    pub looks_apart_s: f64,
    /// When each message was first whole on the synced disks of others than its source. Only a small run notes this.
    pub copied_s: rustc_hash::FxHashMap<Msg, f64>,
    /// Whether each of those had to be in time.
    pub demands_second_disks: bool,
    pub lone_cancellations: Vec<LoneCancellation>,
    /// Until then a source may lack an announcement, and so refuse a message. It is 0 unless keys change.
    pub keys_known_s: f64,
    /// The fleet has none, so a source that has no roster must ask for a device's key.
    pub lacks_identity_keys: bool,
    pub sightings: Vec<Sighting>,
    /// Each time that a task came to be on the synced disk of its issuer or its device.
    pub known_tasks: Vec<Sighting>,
    /// By message: its destination put it in a page, or died as it was about to. `None` if nobody saw.
    pub served: Option<Vec<bool>>,
    /// `None` if no operator watched the issuers.
    pub namings: Option<Vec<Naming>>,
    /// Those that nothing can excuse.
    pub findings: Findings,
}

/// An issuer's status named some task as holding up others on a device.
#[derive(Clone, Debug)]
pub struct Naming {
    pub issuer: NodeId,
    pub device: NodeId,
    pub during: std::ops::Range<f64>,
}

/// A node other than its source held the whole of an undelivered message, as something to forward.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub t_s: f64,
    pub holder: NodeId,
    pub msg: Msg,
}

/// The time for which a confirmed cancellation was on no disk but its source's.
#[derive(Clone, Copy, Debug)]
pub struct LoneCancellation {
    pub msg: Msg,
    pub from_s: f64,
    pub until_s: f64,
}

/// Everything that the checks look at.
struct Case<'a> {
    script: &'a Script,
    record: &'a Record,
    inside: &'a Inside,
    troubles: Troubles,
    lives: Vec<Life>,
    /// The tasks that were skipped only after a later one of their issuer's had been handed over.
    overtaken: FxHashSet<Msg>,
    /// By node index; `None` if the record has no figure.
    peak_disk_bytes: Vec<Option<u64>>,
}

/// Returns each message's life, with its floor, and all that was found wrong.
pub(crate) fn check(script: &Script, record: &Record, inside: &Inside) -> (Vec<Life>, Findings) {
    let mut case = Case {
        script,
        record,
        inside,
        troubles: Troubles::new(&script.workload.faults).with_clockless(&script.workload.leaves),
        lives: history::lives(script, record),
        overtaken: FxHashSet::default(),
        peak_disk_bytes: history::peak_disk_bytes(script, record),
    };
    floor::fill_in(script, &case.troubles, &mut case.lives);
    case.overtaken = order::overtaken(&case);
    let mut findings = inside.findings.clone();
    for check in [custody::check, limits::check, duty::check, delivery::check, order::check] {
        check(&case, &mut findings);
    }
    for (msg, limit_s) in prompt::check(&case, &mut findings) {
        let life = &mut case.lives[msg as usize];
        life.promised_s = life.promised_s.min(limit_s);
    }
    (case.lives, findings)
}
