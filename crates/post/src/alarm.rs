//! An alert as it is sent out to people. The [queue](crate::picture::alarms) says which go when.

pub mod cap;
pub mod outlet;
pub mod webhook;

use std::time::{Duration, UNIX_EPOCH};

use embermesh_bundle::{Class, MessageId, NodeId};
use serde::Serialize;

use crate::Post;
use crate::clock::rfc3339;
use crate::picture::alarms::{Try, Turn};
use crate::picture::alerts::{Alert, Alerts};

const SUMMARY_CHARACTERS: usize = 160;

#[derive(Clone, Copy, PartialEq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A node sent it as an alert.
    Alert,
    Rule,
    Silence,
    Test,
}

impl Cause {
    pub fn of(alert: MessageId) -> Self {
        match alert.flow.class {
            Class::Reading => Self::Rule,
            Class::Control => Self::Silence,
            _ => Self::Alert,
        }
    }
}

#[derive(Serialize)]
pub struct Alarm {
    /// The same for each try, on each outlet and at each post. A reminder has its own.
    pub id: String,
    /// The `id` of the first sending.
    pub alert: String,
    pub reminder: u32,
    pub cause: Cause,
    pub summary: String,
    pub text: String,
    pub source: NodeId,
    pub name: Option<String>,
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    pub raised_at: String,
    pub may_be_older: bool,
    pub sent_at: String,
    /// The same at every post, as CAP needs.
    #[serde(skip)]
    pub shared_date: String,
    pub acknowledged: bool,
    pub post: NodeId,
    /// The alert's at this post, by which it is acknowledged.
    pub number: Option<u64>,
    /// The alert or reading in the inbox.
    pub message: Option<MessageId>,
}

impl Alarm {
    fn of(post: &Post, alert: &Alert, Try { turn, particulars, .. }: &Try) -> Self {
        let (heard, source) = (&alert.heard, alert.heard.id.flow.source);
        let (first, cause) = (format!("{}-{}", post.fleet, alert.print), Cause::of(heard.id));
        let text = heard.body.text.clone().unwrap_or_else(|| format!("{} bytes", heard.body.bytes));
        Self {
            id: if turn.reminder == 0 { first.clone() } else { format!("{first}-{}", turn.reminder) },
            alert: first,
            reminder: turn.reminder,
            cause,
            summary: summary(turn.reminder, source, particulars.name.as_deref(), &text),
            text,
            source,
            name: particulars.name.clone(),
            latitude: particulars.latitude,
            longitude: particulars.longitude,
            raised_at: date_of(particulars.raised_ms),
            may_be_older: particulars.may_be_older,
            sent_at: date_of(particulars.sent_ms),
            shared_date: date_of(particulars.shared_ms),
            acknowledged: particulars.acknowledged,
            post: post.me,
            number: Some(turn.number),
            message: Some(particulars.message).filter(|_| cause != Cause::Silence),
        }
    }

    pub fn for_a_test(post: &Post) -> Self {
        let (now, text) = (post.now(), "This is a test. There is no fire.");
        let (name, place) = post
            .with(|picture, _| (picture.nodes.name(post.me).map(String::from), picture.nodes.place_at(post.me, now)));
        let id = format!("{}-test-{}-{}", post.fleet, post.me, now.0);
        let date_ms = now.0.saturating_add_signed(post.clock.wall_lead_ms());
        Self {
            alert: id.clone(),
            id,
            reminder: 0,
            cause: Cause::Test,
            summary: summary(0, post.me, name.as_deref(), text),
            text: text.into(),
            source: post.me,
            name,
            latitude: place.map(|place| place.latitude),
            longitude: place.map(|place| place.longitude),
            raised_at: date_of(date_ms),
            may_be_older: false,
            sent_at: date_of(date_ms),
            shared_date: date_of(date_ms),
            acknowledged: false,
            post: post.me,
            number: None,
            message: None,
        }
    }

    pub fn to_json(&self) -> Vec<u8> {
        crate::shelf::json(self).into_bytes()
    }
}

/// The turn whose alarm has this id.
pub fn turn_of(id: &str, fleet: &str, alerts: &Alerts) -> Option<Turn> {
    let rest = id.strip_prefix(fleet)?.strip_prefix('-')?;
    let (print, reminder) = rest.split_once('-').unwrap_or((rest, "0"));
    Some(Turn { reminder: reminder.parse().ok()?, number: alerts.with_print(print.parse().ok()?)?.0 })
}

fn date_of(ms: u64) -> String {
    rfc3339(UNIX_EPOCH + Duration::from_millis(ms))
}

/// One line, short enough for a text message.
fn summary(reminder: u32, source: NodeId, name: Option<&str>, text: &str) -> String {
    let who = name.map_or_else(|| format!("Node {source}"), |name| format!("{name:.60} (node {source})"));
    let whole = format!("{}{who}: {text}", if reminder > 0 { "Not acknowledged. " } else { "" });
    let line = Vec::from_iter(whole.split_whitespace()).join(" ");
    match line.chars().count() {
        ..=SUMMARY_CHARACTERS => line,
        _ => format!("{line:.0$}...", SUMMARY_CHARACTERS - 3),
    }
}
