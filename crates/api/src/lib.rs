//! What an application asks of its node, and what it gets back.

mod address;
mod booking;
mod group;
mod health;
mod hold;
mod legacy;
mod ports;
pub mod position;
pub mod status;
mod timer;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use embermesh_bundle::{BadName, Class, Epoch, FlowId, MessageId, NodeId, Port, Ranges, Role, pieces_in};
pub use embermesh_bundle::{
    Location, MAX_LIFETIME, MAX_MESSAGE_BYTES, MAX_RESULT_BYTES, Outcome, Report, TaskResult, Warning,
};
pub use embermesh_routing::Visit;
use embermesh_store::Full;
use embermesh_trust::{Decree, RevocationPage};
use serde::{Deserialize, Serialize};

pub use address::Address;
pub use booking::{Booking, Fingerprint, Intent, STARTS_NAMED};
pub use group::{AwaitedFile, Group, MAX_FILE_NAME_BYTES, MAX_GROUP_BYTES, MAX_GROUP_MEMBERS, is_file_name};
pub use health::{Gauges, Health, are_sound};
pub use hold::{HeldFor, Hold, Stage};
pub use legacy::{Legacy, Recalled};
pub use ports::{MAX_PORT_MESSAGE_BYTES, PortMessage, PortRequest, PortSubmission};
pub use position::{Position, Vantage};
use status::{Status, Trace};
pub use timer::{Elapsed, Timer};

/// The largest task, alert or submitted-in-one-call body that an inbox entry carries inline.
pub const MAX_INLINE_BYTES: u64 = 64 << 10;
pub const MAX_READER_NAME_BYTES: usize = 200;
pub const MAX_PLAN_VISITS: usize = 128;
pub const MAX_PLAN_SPAN: Duration = Duration::from_secs(48 * 3600);

/// Chosen by the caller, to match a reply with its request. Every request gets exactly one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug)]
pub enum Request {
    /// Obtains ids for messages that are still to be submitted. Replies `Booked` at once, and refuses as `Submit` would.
    Book(Vec<Intent>),
    /// Replies `Submitted` once the accepted ones are synced. After a refusal, the later messages of the batch
    /// that share its destination and class are refused too, so that a retry keeps their order.
    Submit(Vec<Submission>),
    /// Obtains an id for each member, for a body of this length and fingerprint. Replies `Booked` with all, or `Refused`.
    BookGroup { group: Group, len: u64, body: Fingerprint },
    /// Replies `Submitted`, in order of member, once the messages to all are synced. After `Refused`, this try has sent nothing.
    /// Only in a retry, whose first try may have been accepted for all, can a result be a refusal; then try again.
    SubmitGroup { group: Group, body: Vec<u8> },
    /// Replies `Held` once the answer is synced.
    Hold(Box<Hold>),
    /// Replies `Holds`.
    ListHolds,
    /// Sends the tasks that an earlier release held back. Replies `Submitted`.
    ReleaseHeld,
    /// Replies `Keyed` with the messages that have been accepted under any of these keys, and whose keys still last.
    RecallKeys(Vec<String>),
    /// Starts a message that is too large to hold in memory. Replies `Uploading`, or `Submitted` at once.
    BeginUpload { envelope: Envelope, len: u64 },
    /// Replies `Uploading` until the last byte is in or the upload fails, and then `Submitted`.
    ContinueUpload { upload: MessageId, bytes: Vec<u8> },
    /// Replies `Done`.
    AbortUpload(MessageId),
    /// Has an upload's lifetime count from its beginning, and not from its acceptance. Replies `Done`.
    StartLifetime(MessageId),
    /// Acknowledges everything before `from`, and replies `Inbox` with what follows.
    ReadInbox(Read),
    /// The same, for a reader with a name.
    ReadInboxAs(Reader, Read),
    /// Names messages that the reader of this name has dealt with before those ahead of them. Replies `Done` once that is
    /// synced. They are acknowledged when it presents a position from a later page, and until then can be served again.
    AcknowledgeAhead(Reader, Vec<MessageId>),
    /// The same, for messages that a page has shown as skipped. They are never called delivered, even by a disk from before
    /// that page.
    AcknowledgeSkipped(Reader, Vec<MessageId>),
    /// The same, from a reader that does not say which of the two it means. What this start has not shown counts as skipped,
    /// since a disk that is lost may have shown it so.
    AcknowledgeAsShown(Reader, Vec<MessageId>),
    /// The reader of this name has never acted on these messages, which a page now shows as skipped. Those that only it was
    /// served, and only in this start, expire instead of ending in doubt. Replies `Done` once that is synced.
    Disclaim(Reader, Vec<MessageId>),
    /// Replies `Tasks` with the first so many that the owner has in hand, and that wait only for others' entries.
    ListTasksInTurn { max_entries: usize },
    /// Replies `Ended` with the first so many entries that a page would show as skipped, however far on they are.
    ListEnded { max_entries: usize },
    /// Replies `Timer` with one that starts now.
    SetTimer,
    /// Replies `Elapsed`.
    ReadTimer(Timer),
    /// Replies `InboxView` with what follows `from`, and acknowledges nothing.
    WatchInbox(Watch),
    /// The same, but it shows only alerts and tasks, and takes no longer for what lies between them.
    WatchUrgent(Watch),
    /// Part of the body of an entry that is unacknowledged or kept for watchers, or of one in doubt. Replies `Body`.
    ReadBody { id: MessageId, offset: u64, max_bytes: usize },
    /// Acknowledges everything before `from`, and replies `Reports` with what follows.
    ReadReports(Read),
    /// The same, for a reader with a name.
    ReadReportsAs(Reader, Read),
    /// Replies `ReportsView` with what follows `from`, and acknowledges nothing.
    WatchReports(Watch),
    /// The reader of this name owns neither log any more. Replies `Done` once that is synced.
    Resign(String),
    /// The caller of this read or watch has gone, so it is served nothing. Both requests get `Done`.
    HangUp(RequestId),
    /// Ends the lifetime of a message from this node now. Replies `Done`; the outcome comes as a report.
    Cancel(MessageId),
    /// Cancels a task or file that the caller saw this node accept, if it has lost it. A restored disk may pass for a restart, so
    /// `Cancel` would take the id for a mistake. Replies `Done`.
    CancelIfLost(MessageId),
    /// Tells a task's issuer how it went. Replies `Done` once that is synced.
    Finish { task: MessageId, result: TaskResult },
    /// The same, from a caller whose own record shows that it was served the task. A disk that was lost or restored may not.
    FinishServed { task: MessageId, result: TaskResult },
    /// Replies `InDoubt`.
    ListInDoubt { max_entries: usize },
    /// Settles messages in doubt from the application's own record: those that it `had` count as delivered, and
    /// those that it `lacks` join the inbox, a task in its turn. One that it was served as skipped belongs in
    /// neither list. Replies `Done`.
    SettleDoubt { had: Vec<MessageId>, lacks: Vec<MessageId> },
    /// Settles from the application's record whatever is in doubt, now or until the node stops. Replies `Done`.
    PresentRecord(Box<Record>),
    /// Obeys a decree of the fleet's authority, and spreads it through the mesh. Replies `Done` once it is synced.
    Publish(Box<Decree>),
    /// The same, for the list of revoked keys that goes with a revocation.
    PublishList(Vec<RevocationPage>),
    /// Replies `Quarantine` with the first so many whose ids come `after` that one. Only an empty page shows the end.
    ListQuarantine { after: Option<MessageId>, max_entries: usize },
    /// Part of the body of a message in the quarantine. Replies `Body`.
    ReadQuarantined { name: QuarantineName, offset: u64, max_bytes: usize },
    /// Deletes these messages from the quarantine. Replies `Done` once that is synced.
    DropQuarantined(Vec<QuarantineName>),
    /// Sends a carrier its flight plan, in place of any earlier one. Replies `Done` once that is synced.
    Plan { carrier: NodeId, visits: Vec<Visit> },
    /// Replies `Trace`.
    Trace(MessageId),
    /// Replies `Legacy`.
    ListLegacy,
    /// Replies `Recalled` with what this node still has of a message of its own.
    Recall(MessageId),
    /// Replaces what the application adds to this node's health, until the node stops. Replies `Done`.
    SetGauges(Gauges),
    /// Says whether this sensor is to relay and mirror only where no other will do, until the node stops. Replies `Done`.
    SavePower(bool),
    /// Keeps the machine awake for this long, in place of any earlier such request. Its shell sees to that. Replies `Done`.
    StayAwake(Duration),
    /// Asks a neighbour on a modem for a frame, as soon as the radio can afford that. Replies `Done` at once.
    Probe(NodeId),
    /// Replies `Health`, with what has reached this post outside readings since the last such request.
    TakeHealth,
    /// Replies `Glimpses` with the readings and alerts that have been refused for want of room since the last such request.
    /// They are not delivered, and will come again. The node looks at them only while this is asked every few seconds.
    TakeGlimpses,
    /// Replies `Revoked`.
    ListRevoked,
    /// Replies `Announced`.
    ListAnnounced,
    /// Replies `HeardAlerts` with those that have come to this truck or drone within so long, whoever they are for.
    ListHeardAlerts { within: Duration },
    /// Replies `Posts`.
    Posts,
    /// Replies `Status`.
    Status,
    /// From a built-in service. No application can make it.
    Port(Port, PortRequest),
}

impl Request {
    /// Whether its reply may wait for something to read. If its caller leaves, tell the node with [`Self::HangUp`].
    pub fn is_read(&self) -> bool {
        let of_the_inbox =
            matches!(self, Self::ReadInbox(_) | Self::ReadInboxAs(..) | Self::WatchInbox(_) | Self::WatchUrgent(_));
        let of_a_port = matches!(self, Self::Port(_, PortRequest::Receive { .. }));
        of_the_inbox
            || of_a_port
            || matches!(self, Self::ReadReports(_) | Self::ReadReportsAs(..) | Self::WatchReports(_))
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// One result for each intent, in order.
    Booked(Vec<Result<Booking, Refusal>>),
    /// One result for each submission, in order.
    Submitted(Vec<Result<Accepted, Refusal>>),
    Held {
        members: BTreeMap<NodeId, Stage>,
        /// The task's lifetime is over by every clock, though perhaps not for sure.
        is_overdue: bool,
        /// For the next [`Hold`], unless the node cannot tell.
        ends_ms: Option<i64>,
    },
    /// The key of each held task, with whether it has news, or something still to send.
    Holds(BTreeMap<String, bool>),
    Keyed(Vec<MessageId>),
    Ended(Vec<MessageId>),
    Uploading(MessageId),
    Inbox(Page<Entry>),
    Body(Vec<u8>),
    Reports(Page<Report>),
    InboxView(View<Sighting>),
    ReportsView(View<Report>),
    InDoubt(Vec<MessageId>),
    Quarantine(Vec<Quarantined>),
    /// Each issuer's are in their order.
    Tasks(Vec<Delivery>),
    Timer(Timer),
    Elapsed(Elapsed),
    Trace(Trace),
    Legacy(Legacy),
    Recalled(Option<Recalled>),
    Posts(Posts),
    Health(Vec<HealthReport>),
    Revoked(Vec<Revocation>),
    /// Each with its role and the generation of its keys.
    Announced(Vec<(NodeId, Role, u16)>),
    /// The youngest first.
    Glimpses(Vec<Delivery>),
    HeardAlerts(Vec<HeardAlert>),
    Status(Box<Status>),
    Done,
    Refused(Refusal),
    PortMessages(Vec<PortMessage>),
    PortBacklog(BTreeMap<NodeId, u64>),
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub to: Address,
    pub class: Class,
    pub lifetime: Duration,
    /// A retry under the same key yields the same message, for an hour and on the same disk.
    pub key: Option<String>,
    /// A retry under the same booking yields the same message, whatever has become of the disk.
    pub booking: Option<Booking>,
    /// Whether to raise a `Delivered` report. Tasks always do, and every class reports expiry.
    pub receipt: bool,
    /// How old the message already is. Its reader is shown an age and a lifetime that are that much longer.
    pub age: Duration,
    /// Nobody knows its whole age, so `age` is only the least that it can be. Its reader is told so.
    pub may_be_older: bool,
}

#[derive(Clone, Debug)]
pub struct Submission {
    pub envelope: Envelope,
    pub body: Vec<u8>,
}

impl Submission {
    pub fn intent(&self) -> Intent {
        self.envelope.intent(self.body.len() as u64, Fingerprint::of(&self.body))
    }
}

impl Envelope {
    pub fn intent(&self, len: u64, body: Fingerprint) -> Intent {
        Intent { to: self.to, class: self.class, len, body, key: self.key.clone() }
    }
}

/// The posts that a node can send to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Posts {
    /// All that are not revoked, apart from this node, whether or not they can be reached. There is at least one.
    pub all: Vec<NodeId>,
    /// Where a message for the best post would go now. Null while a node that has just started looks for one.
    pub best: Option<NodeId>,
}

/// A node whose keys are shut out.
#[derive(Clone, Copy, Debug)]
pub struct Revocation {
    pub node: NodeId,
    pub up_to_generation: u16,
    /// There may be later keys for its number, whether or not anyone uses them. Only a post can rule that out.
    pub has_successor: bool,
}

/// One version of a message in the quarantine. A forgery can have a real message's id, but not its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct QuarantineName {
    pub id: MessageId,
    pub digest: u64,
}

impl fmt::Display for QuarantineName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}_{:016x}", self.id, self.digest)
    }
}

impl FromStr for QuarantineName {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let (id, digest) = text.split_once('_').filter(|(_, digest)| digest.len() == 16)?;
            Some(Self { id: id.parse().ok()?, digest: u64::from_str_radix(digest, 16).ok()? })
        };
        let expected = "a name from the quarantine, such as 41-1-reading-00c0ffee1234-7_5e1f03a9c27b44d0";
        parse().ok_or_else(|| BadName { found: text.to_owned(), expected })
    }
}

impl From<QuarantineName> for String {
    fn from(name: QuarantineName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for QuarantineName {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

/// A reading, alert or file whose key is revoked. It may be real, or a captor's forgery. It does not count as delivered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quarantined {
    pub name: QuarantineName,
    pub len: u64,
    /// Part of a large message may be missing, for now or for good.
    pub is_whole: bool,
    /// `None` above [`MAX_INLINE_BYTES`], or if it is not whole.
    pub body: Option<Vec<u8>>,
    /// At most this long has passed since its source accepted it, by the word of those who carried it.
    pub age: Duration,
}

/// The health of a node that sends no readings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HealthReport {
    /// It names no message, but gives the source, and orders its reports as ids do.
    pub id: MessageId,
    pub age: Duration,
    pub health: Health,
}

/// An alert for all posts. It is one message to each, so each has its own id, custody and reports.
#[derive(Clone, Debug)]
pub struct Alert {
    pub body: Vec<u8>,
    pub lifetime: Duration,
    /// The message to each post takes the key `KEY/POST`.
    pub key: Option<String>,
    /// At most one for each post.
    pub bookings: Vec<Booking>,
}

impl Alert {
    pub fn message_to(&self, to: NodeId) -> Submission {
        let key = self.key.as_ref().map(|key| format!("{key}/{to}"));
        let booking = self.bookings.iter().copied().find(|booking| booking.id().flow.destination == to);
        let envelope = Envelope {
            to: to.into(),
            class: Class::Alert,
            lifetime: self.lifetime,
            key,
            booking,
            receipt: true,
            age: Duration::ZERO,
            may_be_older: false,
        };
        Submission { envelope, body: self.body.clone() }
    }
}

/// A message that is on its source's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    pub id: MessageId,
    /// An earlier call had submitted it, and this one has sent nothing.
    pub is_repeat: bool,
    /// The latest news of a repeat, if the node has any.
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the store is at its cap")]
    StoreFull,
    #[error("the disk is full")]
    DiskFull,
    #[error("this node holds as many messages as its memory allows")]
    MemoryFull,
    #[error("too many tasks for this device still have no outcome")]
    TooManyUnsettled,
    #[error("this node is sending alerts faster than its limit, or readings faster than its radio can carry them")]
    RateLimited,
    #[error("the keys of the last hour fill their share of the store; send under a booking, which takes no room")]
    TooManyKeys,
    #[error(
        "unread reports fill their share of the store; read them, or ask for none with `expiry_reports = false` and no receipts"
    )]
    ReportsUnread,
    #[error(
        "too many ids were booked for this destination and left unused, and the messages among them are still open"
    )]
    TooManyUnused,
    #[error("that key belongs to message {id}, which is not known to have this destination, class and body")]
    KeyInUse { id: MessageId },
    #[error("that booking was made for another source, destination, class or body")]
    WrongBooking,
    #[error("that booking was never used, and no longer can be; book the message again")]
    BookingLapsed,
    #[error("that node is not on this post's roster; if it was enrolled since, publish its announcement")]
    UnknownNode,
    #[error("that node is revoked; if it has a successor, publish that one's announcement")]
    RevokedNode,
    #[error("the message is larger than the {limit_bytes} bytes that its class, its destination and this store allow")]
    TooLarge { limit_bytes: u64 },
    #[error("a lifetime must be from 1 second to 30 days")]
    BadLifetime,
    #[error("this node is not certified to issue tasks")]
    NotAnIssuer,
    #[error("that node is a leaf, which takes only tasks, and only from a post")]
    NotForALeaf,
    #[error("that member has not been sent the file that the task is to wait for; repeat the file's order first")]
    FileNotSent,
    #[error("only a post that is certified to issue tasks can publish plans")]
    NotAPlanner,
    #[error("the plan cannot be used: {fault}")]
    BadPlan { fault: String },
    #[error("the group cannot be sent to: {fault}")]
    BadGroup { fault: String },
    #[error("nothing was sent to the group, because of {}: {refusal}", group::in_words(nodes))]
    MembersRefused { nodes: Box<[NodeId]>, refusal: Box<Self> },
    #[error("only a file has a name, which is one line of 1 to 100 bytes, with no slash and no dot in front")]
    BadName,
    #[error("applications cannot send control messages")]
    ReservedClass,
    #[error("a node cannot send a message to itself")]
    ToSelf,
    #[error("health takes at most 4 finite numbers, each named by 1 to 16 letters, digits or underscores")]
    BadGauges,
    #[error("only a sensor can save power")]
    NotASensor,
    #[error("a task must name its device by number")]
    NoDevice,
    #[error("this node knows of no post to send to")]
    NoPost,
    #[error("this node has no key for any_post; upgrade the posts, and then run `embermesh rotate FLEET any_post`")]
    NoJointKey,
    #[error(
        "this node has no key for that destination yet, and is asking for it; if it was enrolled lately, publish its announcement"
    )]
    AwaitingKey,
    #[error("this node has only just started, and is still looking for a post")]
    FindingPost,
    #[error("this node does not hold that message")]
    UnknownMessage,
    #[error(
        "this node cannot tell yet whether it served that task; read the inbox and present the record, or say that it was served"
    )]
    NotKnownServed,
    #[error("{} owns this log; watch it, or take it over on purpose", reader_called(owner))]
    NotOwner { owner: String },
    #[error(
        "that position is from another log or another node; keep one for the inbox and one for the reports of each"
    )]
    WrongPosition,
    #[error("more bytes were sent than were announced")]
    UploadOverrun,
    #[error("the upload was interrupted, and none of it is kept; send it again")]
    UploadInterrupted,
    #[error("the decree is not signed by this fleet's authority")]
    ForeignDecree,
    #[error("a port carries only alerts and files, each to a node that is named by its number")]
    NotForPorts,
    #[error("unacknowledged messages fill this port's share of the store, or that destination's part of it")]
    PortFull,
    #[error(
        "an earlier try under this key was accepted, but damage may have taken it, and it cannot be stored again yet"
    )]
    Unavailable,
}

impl Refusal {
    /// The refusal itself, without the members of a group that it concerns.
    pub fn cause(&self) -> &Self {
        if let Self::MembersRefused { refusal, .. } = self { refusal } else { self }
    }

    /// Whether the same request can succeed later.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self.cause(),
            Self::StoreFull
                | Self::DiskFull
                | Self::MemoryFull
                | Self::TooManyUnsettled
                | Self::RateLimited
                | Self::TooManyKeys
                | Self::ReportsUnread
                | Self::TooManyUnused
                | Self::FindingPost
                | Self::AwaitingKey
                | Self::NotKnownServed
                | Self::UploadInterrupted
                | Self::PortFull
                | Self::Unavailable
        )
    }
}

impl From<Full> for Refusal {
    fn from(full: Full) -> Self {
        match full {
            Full::Cap => Self::StoreFull,
            Full::Disk => Self::DiskFull,
        }
    }
}

/// A reader's name, in words.
pub fn reader_called(name: &str) -> String {
    if name.is_empty() { "an application that gave no name".into() } else { format!("the reader {name:?}") }
}

/// Who reads. The inbox and the reports each have one owner, whose acknowledgement counts: the first to read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reader {
    /// Empty for a program that gives none.
    pub name: String,
    pub claim: Claim,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// Own the log, unless another application does.
    #[default]
    Own,
    /// Own it, whoever does now.
    TakeOver,
    /// Own it only until an application comes.
    StandIn,
}

/// A read by the owner of the inbox or of the reports. A new read ends a waiting one with an empty page.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The `next` of the last item that the application has; `None` says that it has no position.
    pub from: Option<Position>,
    /// Zero only acknowledges.
    pub max_entries: usize,
    /// How long to wait if there is nothing yet.
    pub wait: Duration,
}

#[derive(Clone, Debug)]
pub struct Page<T> {
    /// Each item with the position that follows it.
    pub items: Vec<(T, Position)>,
    /// Where to read from next, even if the page is empty.
    pub next: Position,
    pub continuity: Continuity,
}

/// What a page of the inbox tells an application that keeps a [`Record`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Continuity {
    /// Nobody has acknowledged anything beyond the position that was presented. With no position: the node has delivered
    /// nothing yet, on any disk.
    pub follows_on: bool,
    /// Of the start that the page's positions name.
    pub uptime: Duration,
    /// How long the read had waited at the node when the page was made.
    pub waited: Duration,
    /// The node has not been shown a record since it started, or since it found its disk to be old.
    pub wants_record: bool,
    /// The node has at some time found its disk empty, old or badly damaged.
    pub has_lost_a_disk: bool,
}

/// A look at the inbox or the reports by anyone. It changes nothing.
#[derive(Clone, Copy, Debug)]
pub struct Watch {
    /// The `next` of the last item that the watcher has seen; `None` begins with the first that is unacknowledged.
    pub from: Option<Vantage>,
    pub max_entries: usize,
    /// How long to wait if there is nothing yet.
    pub wait: Duration,
}

#[derive(Clone, Debug)]
pub struct View<T> {
    /// Each item with the vantage that follows it.
    pub items: Vec<(T, Vantage)>,
    /// Where to watch from next, even if there are no items.
    pub next: Vantage,
    /// How many items before `next` were given up before this watcher came for them.
    pub missed: u64,
    /// `from` is not of this disk, so the view begins with the oldest item, and nobody can count what was missed.
    pub has_lost_track: bool,
}

/// What a watcher sees of the inbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub entry: Entry,
    /// A lost disk may have delivered it, so it may be a repeat. It is shown again after each restart until settled.
    pub in_doubt: bool,
    /// The owner has it, and it is only kept for watchers.
    pub is_acknowledged: bool,
}

/// One item of the inbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Message(Delivery),
    /// This message is not to be started, and will not be handed over from now on.
    Skipped(MessageId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub id: MessageId,
    pub len: u64,
    /// `None` above [`MAX_INLINE_BYTES`]; fetch it with [`Request::ReadBody`] before acknowledging.
    pub body: Option<Vec<u8>>,
    /// Links crossed by the copy that arrived.
    pub hops: u8,
    /// The most time since its source accepted it, plus [`Envelope::age`]. It is its lifetime or more if it may be too old.
    pub age: Duration,
    /// It counts from the same moment as `age`.
    pub lifetime: Duration,
    /// The issuer's start that this task, or one after it, came from, if its id names an earlier one. A retry's does.
    pub later_start: Option<Epoch>,
    /// The Unix time at which its source accepted it, by a clock that may be wrong. It is the same at every reading.
    pub source_date_s: Option<u32>,
    /// The part of `age` that is [`Envelope::age`]. It is not given over HTTP.
    pub prior_age: Option<Duration>,
    /// Its source did not know how old it already was, so it may be older than `age` by any amount.
    pub may_be_older: bool,
    /// Its source's, on a few of the readings that come to a post.
    pub health: Option<Box<Health>>,
    /// What its source calls a file. See [`is_file_name`].
    pub name: Option<String>,
}

/// An alert for all posts is heard once, under the id of whichever of its messages came first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeardAlert {
    pub alert: Delivery,
    /// Its source has signed it. Otherwise it is from release 0.4.0 or an earlier one, or is a forgery.
    pub is_checked: bool,
    /// Where its source says that it stands. Only a sensor does.
    pub source_location: Option<Location>,
}

impl Delivery {
    /// A gateway puts this into each bundle that it sends to another as an alert.
    pub const IN_TRANSIT: &[u8] = b"embermesh bundle in transit";
    /// A gateway puts this at the front of each task that it sends to another, in whichever class.
    pub const TASK_IN_TRANSIT: &[u8] = b"embermesh task in transit";

    /// Whether it is an alert for a post's people, and not a bundle that two gateways hurry through the mesh.
    pub fn is_an_alarm(&self) -> bool {
        self.id.flow.class == Class::Alert && !self.body.as_deref().is_some_and(Self::is_in_transit)
    }

    /// Whether an alert's body is a bundle for another gateway.
    pub fn is_in_transit(body: &[u8]) -> bool {
        is_bundle_with(Self::IN_TRANSIT, body)
    }

    /// Whether a body that begins so is a task for another gateway.
    pub fn is_task_in_transit(start: &[u8]) -> bool {
        is_bundle_with(Self::TASK_IN_TRANSIT, start)
    }
}

fn is_bundle_with(mark: &[u8], body: &[u8]) -> bool {
    // Every bundle begins with this byte, and no text does.
    body.starts_with(&[0x9f]) && body.windows(mark.len()).any(|bytes| bytes == mark)
}

/// What an application has been handed. It outlives the node's disk, and so can stand in for the node's own ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// It misses no entry from this long before it is presented. `None` if it misses none that the node ever served.
    pub covers: Option<Duration>,
    /// These hold the number of each message. They may hold those of its other pieces, to make the ranges fewer.
    pub had: BTreeMap<FlowId, Ranges>,
    pub skipped: BTreeMap<FlowId, Ranges>,
    /// It may have acted on these, and would take them again. So they can end in doubt, but not as expired.
    pub unsure: BTreeMap<FlowId, Ranges>,
    /// The last task that it had from each issuer, under its `later_start` if it had one.
    pub last_tasks: BTreeMap<NodeId, MessageId>,
}

impl Record {
    /// Adds an entry that the application has dealt with.
    pub fn note(&mut self, entry: &Entry) {
        match entry {
            Entry::Skipped(id) => self.skipped.entry(id.flow).or_default().insert_one(id.seq),
            Entry::Message(Delivery { id, len, later_start, .. }) => {
                self.had.entry(id.flow).or_default().insert(numbers_of(*id, *len));
                let flow = FlowId { epoch: later_start.unwrap_or(id.flow.epoch), ..id.flow };
                self.last_tasks.extend((flow.class == Class::Task).then_some((flow.source, MessageId { flow, ..*id })));
            }
        }
    }

    /// Adds a message of `len` bytes that the application may have acted on.
    pub fn note_unsure(&mut self, id: MessageId, len: u64) {
        self.unsure.entry(id.flow).or_default().insert(numbers_of(id, len));
    }
}

/// The numbers that surely are that message's. A group's file takes only one, however long it is.
fn numbers_of(id: MessageId, len: u64) -> std::ops::Range<u64> {
    id.seq..id.seq + if id.flow.class == Class::Bulk { 1 } else { pieces_in(len) }
}
