//! The workload in memory. Times are seconds from the start of the run.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::{Bodies, Power, Scene, limits};

/// As loaded, every node and radio that a row names exists, and both ends of a contact have its radio.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Workload {
    pub duration_s: f64,
    /// For payload bytes and datagram loss.
    pub seed: u64,
    /// The links cannot carry the readings within the 30 s promise.
    pub capacity_bound: bool,
    /// What the workload leaves out. Reports put it beside their verdict.
    pub caveat: Option<String>,
    /// Each sensor may sleep for up to this long.
    pub wake_every_s: Option<f64>,
    /// Only the report looks at this.
    pub power: Option<Power>,
    /// In order of name. Nodes and contacts refer to them by index.
    pub radios: Vec<Radio>,
    pub nodes: Vec<Node>,
    /// In no particular order. Rows for one pair and radio may touch or overlap.
    pub contacts: Vec<Contact>,
    pub traffic: Vec<Traffic>,
    /// The rows for [`Traffic::BEST_POST`] are for any post. Otherwise they are for the best.
    pub is_for_any_post: bool,
    pub bodies: Bodies,
    pub faults: Vec<Fault>,
    /// The nodes whose wall clocks have no battery. Only tests and the fault search name any, so no file format has it.
    pub without_battery: Vec<NodeId>,
    /// The sensors that are microcontrollers.
    pub leaves: BTreeSet<NodeId>,
    pub plans: Vec<PlannedVisit>,
    pub targets: Vec<Target>,
    pub scene: Option<Scene>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Radio {
    pub name: String,
    pub rate_bps: u64,
    pub delay_ms: f64,
    pub mtu: usize,
    /// All in earshot use one channel.
    pub shared: bool,
    /// Added to each datagram's airtime.
    pub overhead_us: f64,
    /// A contact's loss is that of a full datagram, and shorter ones fare better.
    pub loss_by_length: bool,
    /// The airtime that a radio queues.
    pub queue_ms: f64,
    /// The rate in the nodes' settings, if it is not the true one.
    pub told_bps: Option<u64>,
    /// On a shared channel, radios listen before they talk, and nothing more.
    #[serde(default)]
    pub collisions: bool,
    /// The share of any hour for which a radio may send.
    #[serde(default = "Radio::no_duty_cycle")]
    pub duty_cycle: f64,
    /// The nodes are told that each byte is paid for.
    #[serde(default)]
    pub metered: bool,
    /// With collisions, each datagram reaches its modem up to this much later.
    #[serde(default)]
    pub jitter_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub role: Role,
    /// Indices into [`Workload::radios`].
    pub radios: Vec<usize>,
    pub storage_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub start_s: f64,
    pub end_s: f64,
    pub a: NodeId,
    pub b: NodeId,
    /// An index into [`Workload::radios`].
    pub radio: usize,
    pub loss: f64,
}

/// `count` messages, the first at `at_s` and then one each `every_s`. Those before time 0 are the backlog.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub at_s: f64,
    pub from: NodeId,
    /// A node, or [`Traffic::BEST_POST`].
    pub to: NodeId,
    /// Any but control.
    pub kind: Class,
    pub bytes: u64,
    pub lifetime_s: f64,
    pub count: u64,
    pub every_s: f64,
    /// Rows that share this number are one message for many. They have a `count` of 1, and differ only in `to`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<u32>,
}

/// One message of a [`Traffic`] row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Message {
    pub at_s: f64,
    pub from: NodeId,
    pub to: NodeId,
    pub kind: Class,
    pub bytes: u64,
    pub lifetime_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub at_s: f64,
    pub node: NodeId,
    pub kind: FaultKind,
    pub for_s: f64,
    /// Seconds: how old the disk of a rollback is, or how far a clock jumps.
    pub value: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    PowerLoss,
    Pause,
    Destroy,
    Wipe,
    Rollback,
    Clock,
    AppDown,
}

/// What the post `by` publishes at `at_s`, truly or not. Rows that share those and a carrier are one flight plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedVisit {
    pub at_s: f64,
    pub by: NodeId,
    pub carrier: NodeId,
    pub post: NodeId,
    pub from_s: f64,
    pub until_s: f64,
}

/// What a planner asks of a run: that `percent` of some messages arrive within `within_s` of being due.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    /// The planner's own words for it; may be empty.
    pub name: String,
    pub kind: Class,
    /// In order of number. An empty list means any node.
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub percent: f64,
    pub within_s: f64,
}

impl Workload {
    /// Every message, in the order that numbers them from 0 in a run's record.
    pub fn messages(&self) -> impl Iterator<Item = Message> + '_ {
        let messages = self.traffic.iter().flat_map(|row| (0..row.count).map(|index| row.message(index)));
        messages.enumerate().map(|(number, message)| self.with_given_length(number, message))
    }

    /// A body that is given replaces the length that its row states.
    pub fn with_given_length(&self, number: usize, message: Message) -> Message {
        Message { bytes: self.bodies.get(number).map_or(message.bytes, |body| body.len() as u64), ..message }
    }

    /// The posts, in order.
    pub fn posts(&self) -> Vec<NodeId> {
        let mut posts: Vec<_> = self.nodes.iter().filter(|node| node.role == Role::Post).map(|node| node.id).collect();
        posts.sort_unstable();
        posts
    }

    pub fn message_count(&self) -> u64 {
        self.traffic.iter().map(|row| row.count).sum()
    }
}

/// The order in which contacts are written: by start, then by pair.
pub(crate) fn sort_contacts(contacts: &mut [Contact]) {
    contacts.sort_by(|x, y| x.start_s.total_cmp(&y.start_s).then((x.a, x.b, x.radio).cmp(&(y.a, y.b, y.radio))));
}

impl Radio {
    /// One whose links each have their own channel, whose frames cost only their bytes, and whose nodes know its rate.
    pub fn ideal(name: &str, rate_bps: u64, delay_ms: f64, mtu: usize) -> Self {
        let (name, queue_ms) = (name.to_owned(), Self::usual_queue_ms());
        Self {
            name,
            rate_bps,
            delay_ms,
            mtu,
            shared: false,
            overhead_us: 0.0,
            loss_by_length: false,
            queue_ms,
            told_bps: None,
            collisions: false,
            metered: false,
            jitter_ms: 0.0,
            duty_cycle: Self::no_duty_cycle(),
        }
    }

    /// The rate in the nodes' settings.
    pub fn nominal_bps(&self) -> u64 {
        self.told_bps.unwrap_or(self.rate_bps)
    }

    pub(crate) fn no_duty_cycle() -> f64 {
        1.0
    }

    pub(crate) fn usual_queue_ms() -> f64 {
        200.0
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let plain = |c: char| c.is_alphanumeric() || "_-.".contains(c);
        if self.name.is_empty() || !self.name.chars().all(plain) {
            return Err(format!("the radio name {:?} may hold only letters, digits, `_`, `-` and `.`", self.name));
        }
        within("rate_bps", self.rate_bps as f64, 1.0, 1e12)?;
        within("delay_ms", self.delay_ms, 0.0, 1e7)?;
        within("overhead_us", self.overhead_us, 0.0, 1e7)?;
        within("queue_ms", self.queue_ms, 0.0, 1e7)?;
        within("told_bps", self.nominal_bps() as f64, 1.0, 1e12)?;
        within("duty_cycle", self.duty_cycle, 0.001, 1.0)?;
        within("jitter_ms", self.jitter_ms, 0.0, 1e4)?;
        if self.jitter_ms > 0.0 && !self.collisions {
            return Err("`jitter_ms` is only for a modem, which has `collisions = true`".into());
        }
        if self.collisions && self.metered {
            return Err("only a radio without `collisions` can be `metered`".into());
        }
        if self.collisions && !self.shared {
            return Err("`collisions` needs `shared = true`, since only datagrams on one channel can collide".into());
        }
        within("mtu", self.mtu as f64, 240.0, 1400.0)
    }
}

impl Node {
    /// A sensor's store holds more than a day of its readings.
    pub(crate) fn usual_storage_bytes(role: Role) -> u64 {
        match role {
            Role::Sensor => 4_000_000,
            Role::Drone => 256_000_000,
            Role::Truck => 1_000_000_000,
            Role::Post => 4_000_000_000,
        }
    }
}

impl Contact {
    pub(crate) fn check(&self) -> Result<(), String> {
        if self.a == self.b {
            return Err(format!("node {} is in contact with itself", self.a));
        }
        within("start_s", self.start_s, -limits::SECONDS, limits::SECONDS)?;
        if self.end_s.is_nan() || self.end_s < self.start_s {
            return Err(format!("the contact ends at {} s, before it starts at {} s", self.end_s, self.start_s));
        }
        within("loss", self.loss, 0.0, 1.0)
    }
}

impl Traffic {
    /// Any post or the best, as [`Workload::is_for_any_post`] says. No node has this number.
    pub const BEST_POST: NodeId = NodeId(0);
    /// What files call it.
    pub(crate) const BEST_POST_NAME: &str = "best_post";
    pub(crate) const ANY_POST_NAME: &str = "any_post";

    /// Whether `next` is this row's alerts again, for a further post. Such rows stand together, in order of post.
    pub fn is_same_alert(&self, next: &Self) -> bool {
        self.kind == Class::Alert
            && self.to != Self::BEST_POST
            && self.to < next.to
            && *next == Self { to: next.to, ..*self }
    }

    /// The row's message of this index, from 0.
    pub fn message(&self, index: u64) -> Message {
        let &Self { from, to, kind, bytes, lifetime_s, .. } = self;
        Message { at_s: self.at_s + index as f64 * self.every_s, from, to, kind, bytes, lifetime_s }
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        if !matches!(self.kind, Class::Task | Class::Alert | Class::Reading | Class::Bulk) {
            return Err(format!("`kind` is {}; a workload sends task, alert, reading or bulk", self.kind));
        }
        if self.to == Self::BEST_POST && self.kind == Class::Task {
            return Err("a task must name its device".to_owned());
        }
        within("at_s", self.at_s, -limits::SECONDS, limits::SECONDS)?;
        within("bytes", self.bytes as f64, 0.0, limits::MESSAGE_BYTES as f64)?;
        within("lifetime_s", self.lifetime_s, 0.001, limits::SECONDS)?;
        within("every_s", self.every_s, 0.0, limits::SECONDS)
    }
}

impl Fault {
    pub(crate) fn check(&self) -> Result<(), String> {
        within("at_s", self.at_s, 0.0, limits::SECONDS)?;
        within("for_s", self.for_s, 0.0, limits::SECONDS)?;
        match self.kind {
            FaultKind::Rollback => within("value", self.value, 0.0, limits::SECONDS),
            // A receiver that has lost GPS can be wrong by decades.
            _ => within("value", self.value, -1e10, 1e10),
        }
    }
}

impl PlannedVisit {
    pub(crate) fn check(&self) -> Result<(), String> {
        within("at_s", self.at_s, 0.0, limits::SECONDS)?;
        within("from_s", self.from_s, -limits::SECONDS, limits::SECONDS)?;
        within("until_s", self.until_s, self.from_s, limits::SECONDS)
    }
}

impl Target {
    pub fn covers(&self, row: &Traffic) -> bool {
        let among = |nodes: &[NodeId], node| nodes.is_empty() || nodes.binary_search(&node).is_ok();
        row.kind == self.kind && among(&self.from, row.from) && among(&self.to, row.to)
    }

    pub(crate) fn check(&self, traffic: &[Traffic]) -> Result<(), String> {
        // Whoever writes 0.99 means 99%, and would be told that nearly any run meets it.
        if !(self.percent > 1.0 && self.percent <= 100.0) {
            return Err(format!("`percent` is {}; it must be over 1 and at most 100, like 99", self.percent));
        }
        within("within_s", self.within_s, 0.001, limits::SECONDS)?;
        if !traffic.iter().any(|row| row.count > 0 && self.covers(row)) {
            return Err(format!("the traffic has no {} message for this target to judge", self.kind));
        }
        Ok(())
    }
}

impl FaultKind {
    pub const ALL: [Self; 8] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Pause,
        Self::Destroy,
        Self::Wipe,
        Self::Rollback,
        Self::Clock,
        Self::AppDown,
    ];

    /// Whether the node recovers after `for_s`.
    pub fn ends(self) -> bool {
        self != Self::Destroy
    }

    pub(crate) fn has_value(self) -> bool {
        matches!(self, Self::Rollback | Self::Clock)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::PowerLoss => "power_loss",
            Self::Pause => "pause",
            Self::Destroy => "destroy",
            Self::Wipe => "wipe",
            Self::Rollback => "rollback",
            Self::Clock => "clock",
            Self::AppDown => "app_down",
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for FaultKind {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let name = text.to_lowercase().replace([' ', '-'], "_");
        let expected = "kill, power_loss, pause, destroy, wipe, rollback, clock or app_down";
        Self::ALL.into_iter().find(|kind| kind.name() == name).ok_or_else(|| BadName { found: text.into(), expected })
    }
}

/// Also refuses NaN.
pub(crate) fn within(name: &str, value: f64, least: f64, most: f64) -> Result<(), String> {
    if (least..=most).contains(&value) {
        return Ok(());
    }
    Err(format!("`{name}` is {value}; it must be from {least} to {most}"))
}

/// Finds a radio by name, in any letter case if none matches exactly.
pub(crate) fn radio_index(radios: &[Radio], name: &str) -> Result<usize, String> {
    let exact = radios.iter().position(|radio| radio.name == name);
    exact.or_else(|| radios.iter().position(|radio| radio.name.eq_ignore_ascii_case(name))).ok_or_else(|| {
        let known: Vec<&str> = radios.iter().map(|radio| radio.name.as_str()).collect();
        format!("there is no radio {name:?}; the radios are: {}", known.join(", "))
    })
}
