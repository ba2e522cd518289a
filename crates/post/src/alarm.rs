//! An alert as it is sent out to people. The [queue](crate::picture::alarms) says which go when.

pub mod cap;
pub mod webhook;

use std::time::{Duration, UNIX_EPOCH};

use embermesh_bundle::{Class, MessageId, NodeId};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::Post;
use crate::clock::{Moment, rfc3339};
use crate::picture::Picture;
use crate::picture::alarms::{Outlet, Turn};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A folder that hangs must not keep a fire from anybody.
const SAVE_PATIENCE: Duration = Duration::from_millis(500);
/// After a failure, one alarm at a time finds out whether the outlet works again.
pub const REST_AFTER_FAILURE: Duration = Duration::from_millis(500);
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
    pub acknowledged: bool,
    pub post: NodeId,
    /// The alert's at this post, by which it is acknowledged.
    pub number: Option<u64>,
    /// The alert or reading in the inbox.
    pub message: Option<MessageId>,
}

impl Alarm {
    fn of(post: &Post, picture: &Picture, outlet: Outlet, turn: Turn) -> Option<Self> {
        let (alert, due) = (picture.alerts.get(turn.number)?, picture.alarms.due_since(outlet, turn)?);
        let (heard, source) = (&alert.heard, alert.heard.id.flow.source);
        let (first, name) = (format!("{}-{}", post.fleet, alert.print), picture.nodes.name(source));
        let cause = Cause::of(heard.id);
        let text = heard.body.text.clone().unwrap_or_else(|| format!("{} bytes", heard.body.bytes));
        Some(Self {
            id: if turn.reminder == 0 { first.clone() } else { format!("{first}-{}", turn.reminder) },
            alert: first,
            reminder: turn.reminder,
            cause,
            summary: summary(turn.reminder, source, name, &text),
            text,
            source,
            name: name.map(Into::into),
            latitude: heard.place.map(|place| place.latitude),
            longitude: heard.place.map(|place| place.longitude),
            raised_at: date_of(post, heard.at),
            may_be_older: heard.may_be_older,
            sent_at: date_of(post, due),
            acknowledged: alert.acknowledged,
            post: post.me,
            number: Some(turn.number),
            message: Some(heard.id).filter(|_| cause != Cause::Silence),
        })
    }

    pub fn for_a_test(post: &Post) -> Self {
        let (now, text) = (post.now(), "This is a test. There is no fire.");
        let (name, place) = post
            .with(|picture, _| (picture.nodes.name(post.me).map(String::from), picture.nodes.place_at(post.me, now)));
        let id = format!("{}-test-{}-{}", post.fleet, post.me, now.0);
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
            raised_at: date_of(post, now),
            may_be_older: false,
            sent_at: date_of(post, now),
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

/// Each try gives a moment the same date.
fn date_of(post: &Post, at: Moment) -> String {
    rfc3339(UNIX_EPOCH + Duration::from_millis(at.0.saturating_add_signed(post.clock.wall_lead_ms())))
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

/// Waits for alarms that are due, and returns up to `most`.
pub async fn next(post: &Post, outlet: Outlet, most: usize) -> Vec<(Turn, Alarm)> {
    loop {
        let (due, is_unsaved) = post.with(|picture, now| {
            let turns = picture.due_alarms(outlet, most, now).into_iter();
            let due = Vec::from_iter(turns.filter_map(|turn| Some((turn, Alarm::of(post, picture, outlet, turn)?))));
            let is_unsaved = due.iter().any(|(turn, _)| turn.reminder == 0 && picture.alarms.is_untried(outlet, *turn));
            (due, is_unsaved)
        });
        if is_unsaved {
            // After a crash, another of a fire's readings could raise its alert, which would then have another id.
            _ = timeout(SAVE_PATIENCE, post.save()).await;
        }
        if !due.is_empty() {
            return due;
        }
        sleep(LOOK_EVERY).await;
    }
}
