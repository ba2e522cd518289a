//! What the bridge publishes: the entries of the inbox, and the reports.

use std::fmt;
use std::time::Duration;

use embermesh_api::{Delivery, Entry, Position, Report};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::json::{self, Base64};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::to_json;
use crate::clock::{Moment, date, rfc3339};
use crate::picture::Picture;

/// The level of a topic before the node's number. The more urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// No item is of this kind, but `may_drop` can name it.
    Alarm,
    Alert,
    Task,
    Skipped,
    Report,
    Reading,
    Bulk,
}

impl Kind {
    pub fn of(message: MessageId) -> Self {
        match message.flow.class {
            Class::Alert => Self::Alert,
            Class::Task => Self::Task,
            Class::Bulk => Self::Bulk,
            Class::Reading | Class::Control => Self::Reading,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone)]
pub struct Item {
    pub id: MessageId,
    pub content: Content,
    /// What acknowledges it. An item that is not from a page has none.
    pub next: Option<Position>,
    /// A consumer has it, or the bridge is otherwise done with it.
    pub is_taken: bool,
    /// Its number, if it is one of the [leftovers](super::leftovers) and not from the node.
    pub leftover: Option<u64>,
}

#[derive(Clone)]
pub enum Content {
    /// With the moment at which its source accepted it.
    Message(Delivery, Moment),
    Skipped,
    Report(Vec<u8>),
}

/// Items in one line must reach their subscribers in order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Line {
    TasksFrom(NodeId),
    ReportsOn(MessageId),
}

impl Item {
    pub fn of_entry(entry: Entry, next: Option<Position>, now: Moment) -> Self {
        let (id, content) = match entry {
            Entry::Message(message) => {
                let accepted = now.minus(message.age);
                (message.id, Content::Message(message, accepted))
            }
            Entry::Skipped(id) => (id, Content::Skipped),
        };
        Self { id, content, next, is_taken: false, leftover: None }
    }

    pub fn of_report(report: Report, next: Option<Position>) -> Self {
        #[derive(Serialize)]
        struct Outcome {
            id: MessageId,
            #[serde(flatten)]
            outcome: json::Outcome,
        }
        let id = report.id;
        Self {
            id,
            content: Content::Report(to_json(&Outcome { id, outcome: report.into() })),
            next,
            is_taken: false,
            leftover: None,
        }
    }

    pub fn without_body(&self) -> Self {
        let content = match &self.content {
            Content::Message(message, accepted) => Content::Message(
                Delivery { body: None, health: None, name: message.name.clone(), ..*message },
                *accepted,
            ),
            other => other.clone(),
        };
        Self { content, next: None, ..*self }
    }

    /// What is left of a message's lifetime.
    pub fn time_left(&self, now: Moment) -> Option<Duration> {
        let Content::Message(message, accepted) = &self.content else { return None };
        Some(message.lifetime.saturating_sub(now.since(*accepted)))
    }

    pub fn is_alive(&self, now: Moment) -> bool {
        self.time_left(now) != Some(Duration::ZERO)
    }

    pub fn kind(&self) -> Kind {
        match self.content {
            Content::Report(_) => Kind::Report,
            Content::Skipped => Kind::Skipped,
            Content::Message(..) => Kind::of(self.id),
        }
    }

    pub fn topic(&self, root: &str) -> String {
        let (kind, flow) = (self.kind(), self.id.flow);
        format!("{root}/{kind}/{}", if kind == Kind::Report { flow.destination } else { flow.source })
    }

    pub fn line(&self) -> Option<Line> {
        match self.content {
            Content::Report(_) => Some(Line::ReportsOn(self.id)),
            _ => (self.id.flow.class == Class::Task).then_some(Line::TasksFrom(self.id.flow.source)),
        }
    }

    /// `None` for a message whose body is not to hand, or has over `most_bytes`.
    pub fn whole(&self, most_bytes: usize, source: &Source, now: Moment) -> Option<Vec<u8>> {
        match &self.content {
            Content::Message(message, accepted) => {
                let body = message.body.as_ref().filter(|body| body.len() <= most_bytes)?;
                Some(part(message, (*accepted, now), source, None, body))
            }
            Content::Skipped => Some(to_json(&json!({ "id": self.id, "skipped": true }))),
            Content::Report(payload) => Some(payload.clone()),
        }
    }
}

/// Who raised an alert, and where, as far as the post knows. It is empty for any other message.
#[derive(Default, Serialize)]
pub struct Source {
    #[serde(skip_serializing_if = "Option::is_none")]
    source_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    latitude: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    longitude: Option<f64>,
}

impl Source {
    pub fn of(id: MessageId, picture: &Picture) -> Self {
        let alert = picture.alerts.number_of(&id).filter(|_| id.flow.class == Class::Alert);
        let Some(alert) = alert.and_then(|number| picture.alerts.get(number)) else { return Self::default() };
        let (latitude, longitude) = alert.heard.place.map(|place| (place.latitude, place.longitude)).unzip();
        Self { source_name: picture.nodes.name(id.flow.source).map(Into::into), latitude, longitude }
    }
}

/// A whole message, or the part of one at `offset`.
pub fn part(
    message: &Delivery,
    (accepted, now): (Moment, Moment),
    about: &Source,
    offset: Option<u64>,
    body: &[u8],
) -> Vec<u8> {
    #[derive(Serialize)]
    struct Part<'a> {
        id: MessageId,
        source: NodeId,
        #[serde(flatten)]
        about: &'a Source,
        class: Class,
        observed_at: String,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        may_be_older: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        lifetime_s: Option<json::Seconds>,
        hops: u8,
        bytes: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        name: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        offset: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        end: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        text: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        base64: Option<Base64>,
    }
    let text = str::from_utf8(body).ok().filter(|_| offset.is_none());
    to_json(&Part {
        id: message.id,
        source: message.id.flow.source,
        about,
        class: message.id.flow.class,
        observed_at: rfc3339(date(now.since(accepted))),
        may_be_older: message.may_be_older,
        lifetime_s: (message.id.flow.class == Class::Task).then_some(json::Seconds(message.lifetime)),
        hops: message.hops,
        bytes: message.len,
        name: message.name.as_deref(),
        offset,
        end: offset.map(|offset| offset + body.len() as u64),
        text,
        base64: text.is_none().then(|| Base64(body.to_vec())),
    })
}
