//! What a node can tell an operator, or a checker, about itself.

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Role};
use embermesh_trust::Credentials;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub node: NodeId,
    pub role: Role,
    /// Tells this fleet from any other. It is derived from the authority's public key.
    pub fleet: String,
    pub uptime_s: f64,
    /// It has asked its neighbours to relay and mirror through it only where no other will do.
    #[serde(default)]
    pub saves_power: bool,
    /// For how much longer it needs neither processor nor radio. Null while it must be awake.
    pub sleeps_for_s: Option<f64>,
    pub store_capacity_bytes: u64,
    pub store_free_bytes: u64,
    #[serde(default)]
    pub store_use: StoreUse,
    /// Stored records that failed their checksum since this start.
    pub damaged_records: u64,
    /// What this node must keep, by class.
    pub owed: Vec<Backlog>,
    pub oldest_owed_s: Option<f64>,
    /// This node's own messages that no neighbour is known to hold.
    pub on_one_disk: u64,
    pub in_doubt: u64,
    /// Messages for this node whose keys are revoked. They stay until they are dropped.
    #[serde(default)]
    pub quarantined: u64,
    /// The sources of messages that the quarantine could not take, since anything was last dropped from it.
    #[serde(default)]
    pub quarantine_turned_away: Vec<NodeId>,
    pub tasks_behind_a_gap: u64,
    /// This node's tasks that their devices say are holding up others, or cannot run. Cancel them to free the rest.
    #[serde(default)]
    pub blocking_tasks: Vec<MessageId>,
    pub inbox_unread: u64,
    /// How many of those come before the first task.
    #[serde(default)]
    pub inbox_before_a_task: u64,
    pub reports_unread: u64,
    /// The reader whose acknowledgement counts. The name is empty for a program that gives none.
    pub inbox_owner: Option<String>,
    pub reports_owner: Option<String>,
    /// It has had a live path for more than 30 s and still has not cleared what was queued for it.
    pub over_capacity: bool,
    /// The sources, unknown to this node, that messages for it have named in the last five minutes. Announce them.
    #[serde(default)]
    pub unannounced: Vec<NodeId>,
    /// The destinations that are refusing this node's messages, most likely because nobody has announced its keys.
    #[serde(default)]
    pub seals_refused_by: Vec<NodeId>,
    /// It restarted, and no neighbour has yet confirmed how long it was off.
    pub time_is_guessed: bool,
    pub reachable_posts: Vec<NodeId>,
    /// The way to each of those.
    #[serde(default)]
    pub post_routes: Vec<PostRoute>,
    /// In the order of the settings.
    pub radios: Vec<RadioStatus>,
    pub neighbours: Vec<NeighbourStatus>,
    /// How many nodes of this fleet it hears. In a crowd, it meets only those that it has a use for.
    pub in_earshot: u64,
    /// Those heard in the last five minutes with whom no sound meeting is possible.
    pub strangers: Vec<StrangerStatus>,
    pub counters: Counters,
    /// What is failing now. While the disk is, the other figures are the last that were known.
    pub faults: Vec<FaultStatus>,
}

impl Status {
    /// The status of a node that has not been able to read its disk.
    pub fn unopened(credentials: &Credentials) -> Self {
        Self {
            node: credentials.certificate().node,
            role: credentials.certificate().role,
            fleet: credentials.fleet_name(),
            uptime_s: 0.0,
            saves_power: false,
            sleeps_for_s: None,
            store_capacity_bytes: 0,
            store_free_bytes: 0,
            store_use: StoreUse::default(),
            damaged_records: 0,
            owed: Vec::new(),
            oldest_owed_s: None,
            on_one_disk: 0,
            in_doubt: 0,
            quarantined: 0,
            quarantine_turned_away: Vec::new(),
            tasks_behind_a_gap: 0,
            blocking_tasks: Vec::new(),
            inbox_unread: 0,
            inbox_before_a_task: 0,
            reports_unread: 0,
            inbox_owner: None,
            reports_owner: None,
            over_capacity: false,
            unannounced: Vec::new(),
            seals_refused_by: Vec::new(),
            time_is_guessed: false,
            reachable_posts: Vec::new(),
            post_routes: Vec::new(),
            radios: Vec::new(),
            neighbours: Vec::new(),
            in_earshot: 0,
            strangers: Vec::new(),
            counters: Counters::default(),
            faults: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FaultStatus {
    /// Such as `disk`, `disk space` or `radio field`.
    pub part: String,
    pub cause: String,
    pub for_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PostRoute {
    pub post: NodeId,
    /// The neighbour at which it begins.
    pub via: NodeId,
    /// What 1,000 bytes take, over all its hops.
    pub airtime_ms: f64,
    /// It crosses a metered radio, or a node through which no notices come back.
    pub is_last_resort: bool,
}

/// What fills the store, in bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StoreUse {
    /// They stay until their receipts come.
    pub own_messages: u64,
    /// Messages for this node that are unread, unfinished or in doubt.
    pub inbox: u64,
    /// Other nodes' messages, owed or spare.
    pub carried: u64,
    /// Results, cancellations, questions and second copies of reports.
    pub control_messages: u64,
    /// Notes of overdue or cancelled messages whose destination has not said how they ended.
    pub awaited_outcomes: u64,
    pub unread_reports: u64,
    pub keys: u64,
    pub kept_for_watchers: u64,
    #[serde(default)]
    pub quarantine: u64,
    /// The bodies of groups' files, for this node or for others.
    #[serde(default)]
    pub group_files: u64,
    /// Ledgers and the other notes.
    pub other: u64,
}

impl StoreUse {
    /// Each part, with its name in words.
    pub fn parts(&self) -> [(&'static str, u64); 11] {
        [
            ("own messages", self.own_messages),
            ("inbox", self.inbox),
            ("carried for others", self.carried),
            ("control messages", self.control_messages),
            ("awaited outcomes", self.awaited_outcomes),
            ("unread reports", self.unread_reports),
            ("keys", self.keys),
            ("kept for watchers", self.kept_for_watchers),
            ("quarantine", self.quarantine),
            ("groups' files", self.group_files),
            ("other notes", self.other),
        ]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Backlog {
    pub class: Class,
    pub messages: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NeighbourStatus {
    pub node: NodeId,
    pub role: Role,
    pub met_s_ago: f64,
    /// Since it last took custody of something or brought a delivery notice.
    pub last_progress_s_ago: Option<f64>,
    /// It takes custody, claims a live route, and no delivery notice ever comes back through it.
    pub suspect: bool,
    #[serde(default)]
    pub saves_power: bool,
    /// What its wall clock reads, in seconds since 1970, going by its last hello.
    pub clock_s: Option<f64>,
    pub link: LinkStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RadioStatus {
    pub name: String,
    pub configured_bps: u64,
    /// Absent until long frames have crossed it. It is never above the configured rate.
    pub measured_bps: Option<u64>,
    /// What each datagram takes beyond its bytes, as measured.
    pub frame_price_ms: f64,
    /// The share of the last 10 s that it spent sending and receiving.
    pub load: f64,
    /// The share of the time for which the node lets itself send. Below 1, others are filling the channel.
    pub pace: f64,
    /// Under a duty cycle, the airtime that it has saved and could use at once.
    pub airtime_left_s: Option<f64>,
    /// The classes that a metered radio does not carry now, by its settings or because its allowance is running out.
    #[serde(default)]
    pub barred: Vec<Class>,
    pub allowance: Option<AllowanceStatus>,
    /// What a modem with a driver picks up between frames.
    pub noise_dbm: Option<f64>,
    /// Since a modem last passed on a frame, from anybody.
    pub heard_s_ago: Option<f64>,
    /// Present on a modem that holds rounds.
    pub rounds: Option<RoundsStatus>,
}

/// How a modem's rounds are going.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RoundsStatus {
    /// The neighbours to which it gives turns, and those that give it turns.
    pub children: u32,
    pub parents: u32,
    /// The longest that a frame has lately waited for its turn. It grows as the channel or a duty cycle fills.
    pub turn_wait_s: f64,
    /// The rounds that it has held and the frames that it has sent without a turn, since the node started.
    pub tries: u64,
    /// Those of them that had no answer, or from under half of their children.
    pub failed_tries: u64,
}

/// What a metered radio may send and receive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AllowanceStatus {
    pub bytes_a_day: u64,
    pub left_bytes: u64,
    pub renewed_in_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkStatus {
    /// Its place among `radios`.
    pub radio: usize,
    /// The share of frames with data that are lost. It is 0.1 for a link that has carried none.
    pub loss: f64,
    /// Present if longer frames have failed where short ones pass, as at the edge of range or with an `mtu` too large.
    pub frame_limit_bytes: Option<usize>,
    pub round_trip_ms: f64,
    /// Since the neighbour was last heard. A modem can take minutes to miss one that has gone.
    #[serde(default)]
    pub heard_s_ago: f64,
    /// Only a modem with a driver measures it.
    pub signal: Option<SignalStatus>,
}

/// How a neighbour's last frame arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignalStatus {
    pub rssi_dbm: f64,
    /// FSK has none.
    pub snr_db: Option<f64>,
    pub measured_s_ago: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StrangerStatus {
    pub kind: StrangerKind,
    /// Unknown for another fleet, and for `too_many`.
    pub node: Option<NodeId>,
    /// The version of the wire, for `other_version`. It is absent if only the neighbour's release is too old.
    pub version: Option<u8>,
    pub address: String,
    pub heard_s_ago: f64,
    /// What is wrong, in words.
    pub problem: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StrangerKind {
    OtherFleet,
    OtherVersion,
    /// Two machines run as this node.
    Clone,
    /// Its beacons are heard, but calls to it get no answer.
    Unanswering,
    /// It is ignored, because this node has as many neighbours as it can.
    TooMany,
}

/// Totals since this start. A piece is a whole message, or 2 KiB of a larger one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    pub accepted: u64,
    pub delivered: u64,
    /// Messages for this node that it has promised never to deliver.
    pub expired: u64,
    pub submissions_refused: u64,
    pub custody_refused: u64,
    pub custody_refused_by_neighbours: u64,
    /// The bytes of the readings, files and tasks that were submitted here.
    #[serde(default)]
    pub bytes_before_packing: u64,
    /// What those were packed to, with each of their patterns counted once.
    #[serde(default)]
    pub bytes_after_packing: u64,
    pub pieces_sent: u64,
    /// What those pieces carried for applications. All else on air is control.
    pub body_bytes_sent: u64,
    pub pieces_received: u64,
    pub duplicates_received: u64,
    pub spares_evicted: u64,
    /// Pieces, notices and records that were malformed or failed authentication.
    pub rejected: u64,
    /// Pieces whose seal is true, but was made with keys that are revoked. An honest node's backlog has those too.
    #[serde(default)]
    pub under_revoked_keys: u64,
    #[serde(default)]
    pub asleep_ms: u64,
}

impl Counters {
    /// `None` for a node that has not slept.
    pub fn awake_percent(&self, uptime_s: f64) -> Option<u8> {
        (self.asleep_ms > 0).then(|| (100.0 - self.asleep_ms as f64 / 10.0 / uptime_s).round() as u8)
    }
}

/// Where one message is, as far as this node knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    pub id: MessageId,
    pub state: State,
    pub age_s: Option<f64>,
    /// Neighbours that have confirmed a copy.
    pub copies_on: Vec<NodeId>,
    /// Why it waits, in words.
    pub waiting_for: Option<String>,
    /// At its issuer: the tasks that its device says it must wait for. Cancel them to free it.
    #[serde(default)]
    #[schema(value_type = Vec<MessageId>)]
    pub blocked_by: Box<[MessageId]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// On this node's disk, and in its custody.
    Accepted,
    /// Another node has confirmed that it has custody, or keeps a second copy.
    HandedOn,
    /// At its destination, and not yet acknowledged by the application.
    Arrived,
    Delivered,
    Overdue,
    Expired,
    InDoubt,
    /// This node never held it, or no longer remembers.
    Unknown,
}

/// What a node holds of one flow, for checkers that look inside. The ranges number pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub flow: FlowId,
    /// Every piece in the store.
    pub held: Ranges,
    /// The pieces that it has promised to keep: as source, mirror, custodian or destination.
    pub owed: Ranges,
    /// The pieces that it holds as one of the bounded routing copies.
    pub copies: Ranges,
}
