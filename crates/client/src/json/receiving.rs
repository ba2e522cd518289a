//! The inbox, the reports, and messages in doubt.

use embermesh_api as api;
use embermesh_api::{Claim, Continuity, Delivery, Health, Page, Position, Read, Reader, Warning};
use embermesh_bundle::{Class, Epoch, MessageId, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::limits::{DEFAULT_PAGE_ENTRIES, MAX_PAGE_ENTRIES, MAX_WAIT};
use super::{Base64, Seconds, TaskResult};

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// The `next` of the last item that the application has. It acknowledges that item and all before it.
    #[param(value_type = Option<String>)]
    pub from: Option<Position>,
    /// The `next` of an entry that a watch has shown. It and all before it then count as served, if `from` is from the
    /// same start of the node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub seen: Option<api::Vantage>,
    /// At most this many items: 1,000 by default, and never more than 10,000. Zero only acknowledges.
    pub max: Option<usize>,
    /// How long to wait if there is nothing yet, up to an hour.
    #[serde(default)]
    #[param(value_type = f64)]
    pub wait_s: Seconds,
    /// The application's name. The first to read owns the log, and any other is refused as `not_owner`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reader: String,
    /// `take_over` makes this reader the owner, whoever is now. A `stand_in` owns only until an application comes.
    #[serde(default)]
    #[param(inline)]
    pub claim: Claim,
}

impl From<(Reader, Read)> for ReadQuery {
    fn from((Reader { name, claim }, read): (Reader, Read)) -> Self {
        Self {
            from: read.from,
            seen: None,
            max: Some(read.max_entries),
            wait_s: Seconds(read.wait),
            reader: name,
            claim,
        }
    }
}

impl From<ReadQuery> for (Reader, Read) {
    fn from(query: ReadQuery) -> Self {
        let from = query.from.map(|from| query.seen.and_then(|seen| from.having_seen(seen)).unwrap_or(from));
        let read = Read { from, max_entries: page_entries(query.max), wait: query.wait_s.0.min(MAX_WAIT) };
        (Reader { name: query.reader, claim: query.claim }, read)
    }
}

pub(super) fn page_entries(asked: Option<usize>) -> usize {
    asked.unwrap_or(DEFAULT_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Inbox {
    pub entries: Vec<Entry>,
    /// Where to read from next, even if there are no entries.
    #[schema(value_type = String)]
    pub next: Position,
    /// Nobody has acknowledged anything beyond `from`. With no `from`: the node has delivered nothing yet, on any disk.
    pub follows_on: bool,
    /// How long the node has been running. The part of a position before its first dot names the start.
    pub uptime_s: Seconds,
    /// How long the read had waited when the page was made. Its ages are as of then. Releases before 0.5.0 do not say.
    pub waited_s: Option<Seconds>,
    /// The node has started, and has yet to be shown the application's record. An application that keeps none reads on.
    pub wants_record: bool,
    /// The node has at some time found its disk empty, old or badly damaged. Releases before 0.5.0 do not say.
    pub has_lost_a_disk: Option<bool>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    #[serde(flatten)]
    pub item: Item,
    /// The position that follows this entry.
    #[schema(value_type = String)]
    pub next: Position,
}

/// What an entry of the inbox holds.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Item {
    pub kind: EntryKind,
    pub id: MessageId,
    pub source: NodeId,
    pub class: Class,
    /// The length of the body. This and the next four fields are absent from a skipped entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// Links crossed by the copy that arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hops: Option<u8>,
    /// At most this long has passed since its source accepted it. It is its lifetime or more if it may be too old.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_s: Option<Seconds>,
    /// Counted from when its source accepted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lifetime_s: Option<Seconds>,
    /// The body. Above 64 KiB it is absent: fetch it before acknowledging the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
    /// The issuer's start that this task, or one after it, came from, if its id names an earlier one. A record puts it
    /// in the id that it keeps in `last_tasks`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub later_start: Option<Epoch>,
    /// The Unix time at which its source accepted it, by a clock that may be wrong. It is the same at every reading.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_date_s: Option<u32>,
    /// Its source's, on a few of the readings that come to a post.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<Box<Health>>,
    /// Its source did not know how old it already was, so it may be older than `age_s` by any amount.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_older: bool,
    /// What its source calls a file. It is one line, with no slash and no dot in front.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

/// A `skipped` message is not to be started, and will not be handed over from now on.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Message,
    Skipped,
}

impl From<api::Entry> for Item {
    fn from(entry: api::Entry) -> Self {
        let bare = |kind, id: MessageId| {
            let (source, class) = (id.flow.source, id.flow.class);
            Self {
                kind,
                id,
                source,
                class,
                bytes: None,
                hops: None,
                age_s: None,
                lifetime_s: None,
                base64: None,
                later_start: None,
                source_date_s: None,
                may_be_older: false,
                health: None,
                name: None,
            }
        };
        match entry {
            api::Entry::Skipped(id) => bare(EntryKind::Skipped, id),
            api::Entry::Message(Delivery {
                id,
                len,
                body,
                hops,
                age,
                lifetime,
                later_start,
                source_date_s,
                prior_age: _,
                health,
                name,
                may_be_older,
            }) => Self {
                health,
                name,
                later_start,
                source_date_s,
                may_be_older,
                bytes: Some(len),
                hops: Some(hops),
                age_s: Some(Seconds(age)),
                lifetime_s: Some(Seconds(lifetime)),
                base64: body.map(Base64),
                ..bare(EntryKind::Message, id)
            },
        }
    }
}

impl From<Item> for api::Entry {
    fn from(json: Item) -> Self {
        match json.kind {
            EntryKind::Skipped => api::Entry::Skipped(json.id),
            EntryKind::Message => api::Entry::Message(Delivery {
                id: json.id,
                len: json.bytes.unwrap_or_default(),
                body: json.base64.map(|body| body.0),
                hops: json.hops.unwrap_or_default(),
                age: json.age_s.unwrap_or_default().0,
                lifetime: json.lifetime_s.map_or(api::MAX_LIFETIME, |it| it.0),
                later_start: json.later_start,
                source_date_s: json.source_date_s,
                prior_age: None,
                health: json.health,
                name: json.name,
                may_be_older: json.may_be_older,
            }),
        }
    }
}

impl From<Page<api::Entry>> for Inbox {
    fn from(page: Page<api::Entry>) -> Self {
        Self {
            entries: page.items.into_iter().map(|(entry, next)| Entry { item: entry.into(), next }).collect(),
            next: page.next,
            follows_on: page.continuity.follows_on,
            uptime_s: Seconds(page.continuity.uptime),
            waited_s: Some(Seconds(page.continuity.waited)),
            wants_record: page.continuity.wants_record,
            has_lost_a_disk: Some(page.continuity.has_lost_a_disk),
        }
    }
}

impl From<Inbox> for Page<api::Entry> {
    fn from(inbox: Inbox) -> Self {
        Self {
            items: inbox.entries.into_iter().map(|entry| (entry.item.into(), entry.next)).collect(),
            next: inbox.next,
            continuity: Continuity {
                follows_on: inbox.follows_on,
                uptime: inbox.uptime_s.0,
                waited: inbox.waited_s.map(|it| it.0).unwrap_or_default(),
                wants_record: inbox.wants_record,
                has_lost_a_disk: inbox.has_lost_a_disk.unwrap_or(inbox.wants_record),
            },
        }
    }
}

/// Which part of a body to read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BodyQuery {
    #[serde(default)]
    pub offset: u64,
    /// By default, all that is left.
    pub max_bytes: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reports {
    pub reports: Vec<Report>,
    /// Warnings from a node on an old disk. They stand apart, since each may follow a final report that you have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub may_be_outdated: Vec<Report>,
    /// Where to read from next, even if there are no reports.
    #[schema(value_type = String)]
    pub next: Position,
}

/// News of a message that this node accepted.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    pub id: MessageId,
    #[serde(flatten)]
    pub outcome: Outcome,
    /// The position that follows this report.
    #[schema(value_type = String)]
    pub next: Position,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    #[serde(flatten)]
    pub kind: OutcomeKind,
    /// Only with `overdue` and `in_doubt`, from a node on an old disk. Keep any final report that you have of this message.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_outdated: bool,
    /// Only with `expired`, for a message to any post of which a copy had left: the posts that have answered that they never
    /// deliver it. A post that none of them had heard of may still have done so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub posts: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "outcome", content = "result", rename_all = "snake_case")]
pub enum OutcomeKind {
    /// Final: the destination's application has it.
    Delivered,
    /// Its lifetime is over and no receipt has come. One of the others follows when a path allows.
    Overdue,
    /// Final: it was not delivered and never will be, at its destination or at any of `posts`.
    Expired,
    /// The destination cannot tell whether its application had this.
    InDoubt,
    /// The device's application has finished this task.
    Finished(TaskResult),
}

impl From<api::Report> for Outcome {
    fn from(api::Report { outcome, posts, .. }: api::Report) -> Self {
        let may_be_outdated = matches!(outcome, api::Outcome::MayBeOutdated(_));
        let kind = match outcome {
            api::Outcome::Delivered => OutcomeKind::Delivered,
            api::Outcome::Overdue | api::Outcome::MayBeOutdated(Warning::Overdue) => OutcomeKind::Overdue,
            api::Outcome::Expired => OutcomeKind::Expired,
            api::Outcome::InDoubt | api::Outcome::MayBeOutdated(Warning::InDoubt) => OutcomeKind::InDoubt,
            api::Outcome::Finished(result) => OutcomeKind::Finished(result.into()),
        };
        Self { kind, may_be_outdated, posts }
    }
}

impl From<(api::Report, Position)> for Report {
    fn from((report, next): (api::Report, Position)) -> Self {
        Self { id: report.id, outcome: report.into(), next }
    }
}

impl Outcome {
    pub fn of(self, id: MessageId) -> api::Report {
        let Self { kind, may_be_outdated, posts } = self;
        let warn = |warning| if may_be_outdated { api::Outcome::MayBeOutdated(warning) } else { warning.into() };
        let outcome = match kind {
            OutcomeKind::Delivered => api::Outcome::Delivered,
            OutcomeKind::Overdue => warn(Warning::Overdue),
            OutcomeKind::Expired => api::Outcome::Expired,
            OutcomeKind::InDoubt => warn(Warning::InDoubt),
            OutcomeKind::Finished(result) => api::Outcome::Finished(result.into()),
        };
        api::Report { id, outcome, posts }
    }
}

impl From<Report> for (api::Report, Position) {
    fn from(json: Report) -> Self {
        (json.outcome.of(json.id), json.next)
    }
}

impl From<Page<api::Report>> for Reports {
    fn from(page: Page<api::Report>) -> Self {
        let (may_be_outdated, reports) =
            page.items.into_iter().map(Report::from).partition(|it| it.outcome.may_be_outdated);
        Self { reports, may_be_outdated, next: page.next }
    }
}

impl From<Reports> for Page<api::Report> {
    fn from(json: Reports) -> Self {
        let mut items: Vec<(_, Position)> =
            json.reports.into_iter().chain(json.may_be_outdated).map(Into::into).collect();
        items.sort_by_key(|(_, next)| next.rank());
        Self { items, next: json.next, continuity: Continuity::default() }
    }
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DoubtQuery {
    /// At most this many ids: 1,000 by default, and never more than 10,000.
    pub max: Option<usize>,
}

impl DoubtQuery {
    pub fn max_entries(&self) -> usize {
        page_entries(self.max)
    }
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TaskQuery {
    /// At most this many of each issuer: 1,000 by default, and never more than 10,000.
    pub max: Option<usize>,
}

impl TaskQuery {
    pub fn max_entries(&self) -> usize {
        page_entries(self.max)
    }
}

/// Each issuer's are in their order.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Tasks {
    pub tasks: Vec<Item>,
}

impl From<Vec<Delivery>> for Tasks {
    fn from(tasks: Vec<Delivery>) -> Self {
        Self { tasks: tasks.into_iter().map(|task| api::Entry::Message(task).into()).collect() }
    }
}

impl From<Tasks> for Vec<Delivery> {
    fn from(json: Tasks) -> Self {
        let message = |item: Item| if let api::Entry::Message(task) = item.into() { Some(task) } else { None };
        json.tasks.into_iter().filter_map(message).collect()
    }
}

/// Messages that this node may have delivered before it lost its disk.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Doubts {
    pub ids: Vec<MessageId>,
}

/// Messages in the inbox that its owner acknowledges before their turn, or disclaims.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// The owner's name.
    #[serde(default)]
    pub reader: String,
    pub ids: Vec<MessageId>,
}

/// What the application's own record says of messages in doubt.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settlement {
    /// These count as delivered.
    #[serde(default)]
    pub had: Vec<MessageId>,
    /// These join the inbox.
    #[serde(default)]
    pub lacks: Vec<MessageId>,
}
