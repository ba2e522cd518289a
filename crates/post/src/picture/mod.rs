//! All that this post knows of the fleet. It does no I/O, and every table has a bound.

pub mod alarms;
pub mod alerts;
pub mod bookings;
pub mod fields;
pub mod files;
pub mod groups;
pub mod hearsay;
pub mod history;
pub mod intake;
pub mod marks;
pub mod nodes;
pub mod rules;
pub mod tasks;
#[cfg(test)]
pub(crate) mod testing;

use anyhow::Result;
use embermesh_api::{Delivery, Location, Outcome, Position, Report, Vantage};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_daemon::fleet::Member;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::fields::Contents;
use self::nodes::Heard;
use self::rules::Evidence;
use crate::clock::Moment;
use crate::share::Ledger;
use crate::shelf::{Row, Table, Which};

const EXCERPT_BYTES: usize = 400;

pub struct Picture {
    pub nodes: nodes::Nodes,
    pub alerts: alerts::Alerts,
    pub alarms: alarms::Alarms,
    pub files: files::Files,
    pub tasks: tasks::Tasks,
    pub groups: groups::Groups,
    pub bookings: bookings::Bookings,
    pub intake: intake::Intake,
    pub history: history::History,
    pub rules: rules::Rules,
    /// What posts share, as facts.
    pub ledger: Ledger,
    pub hearsay: hearsay::Hearsay,
    /// Each layer's name, with the digest that names its file.
    pub layers: Table<String, String>,
    /// How far the post has watched.
    pub vantages: Table<Log, Vantage>,
    /// Messages and reports that the node gave up, since this start, before the post came to watch them.
    pub missed: u64,
    /// The other posts to which there was no path at the last look.
    pub unreached_posts: Vec<NodeId>,
    /// How far the MQTT bridge has read.
    pub bookmarks: Table<Log, Position>,
    /// The skipped messages whose notices wait for a consumer.
    pub notices: Table<MessageId, ()>,
    /// The latest offers to the broker that had no answer, with the length of each message.
    pub offers: Table<u64, Vec<(MessageId, u64)>>,
    /// What a consumer has acknowledged of each message that goes to it in parts, and when that message ends.
    pub parts_had: Table<MessageId, (Vec<std::ops::Range<u64>>, Moment)>,
    pub trails: Table<marks::Marker, marks::Trail>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Log {
    Inbox,
    Reports,
}

impl Log {
    pub const ALL: [Self; 2] = [Self::Inbox, Self::Reports];

    pub fn items(self) -> &'static str {
        if self == Self::Inbox { "messages" } else { "reports" }
    }
}

impl Picture {
    pub fn load(roles: impl Iterator<Item = (NodeId, Role)>, members: &[Member], saved: &[Row]) -> Result<Self> {
        let (nodes, mut alerts) = (nodes::Nodes::load(roles, members, saved)?, alerts::Alerts::load(saved)?);
        // 0.2.0 saved an alert's place only if the alert gave one.
        nodes
            .all()
            .filter_map(|known| Some((known, known.sure_place()?)))
            .for_each(|(known, at)| alerts.learn_place(known.node, known.moves(), at));
        let (mut tasks, groups) = (tasks::Tasks::load(saved)?, groups::Groups::load(saved)?);
        groups.claim_tasks(&mut tasks);
        Ok(Self {
            nodes,
            alerts,
            alarms: alarms::Alarms::load(saved)?,
            files: files::Files::load(saved)?,
            tasks,
            groups,
            bookings: bookings::Bookings::load(saved)?,
            intake: intake::Intake::load(saved)?,
            history: history::History::default(),
            rules: rules::Rules::load(saved)?,
            ledger: Ledger::load(saved),
            hearsay: hearsay::Hearsay::default(),
            layers: Table::load("layers", saved)?,
            vantages: Table::load("vantages", saved)?,
            missed: 0,
            unreached_posts: Vec::new(),
            bookmarks: Table::load("bookmarks", saved)?,
            notices: Table::load("notices", saved)?,
            offers: Table::load("offers", saved)?,
            parts_had: Table::load("parts_had", saved)?,
            trails: Table::load("trails", saved)?,
        })
    }

    pub fn take_rows(&mut self, which: Which) -> Vec<Row> {
        let mut rows = Vec::new();
        self.nodes.take_rows(which, &mut rows);
        self.alerts.take_rows(which, &mut rows);
        self.queue_alarms();
        self.alarms.take_rows(which, &mut rows);
        self.files.take_rows(which, &mut rows);
        self.tasks.take_rows(which, &mut rows);
        self.groups.take_rows(which, &mut rows);
        self.bookings.take_rows(which, &mut rows);
        self.intake.take_rows(which, &mut rows);
        self.rules.take_rows(which, &mut rows);
        self.ledger.take_rows(which, &mut rows);
        self.layers.take_rows(which, &mut rows);
        self.vantages.take_rows(which, &mut rows);
        self.notices.take_rows(which, &mut rows);
        self.bookmarks.take_rows(which, &mut rows);
        self.offers.take_rows(which, &mut rows);
        self.parts_had.take_rows(which, &mut rows);
        self.trails.take_rows(which, &mut rows);
        rows
    }

    /// Messages come out of order, and more than once. Neither changes the outcome.
    pub fn hear(&mut self, message: &Delivery, in_doubt: bool, now: Moment) {
        self.hear_from(None, message, in_doubt, now);
    }

    /// The same, for an alert whose source has said where it stands.
    pub fn hear_from(&mut self, location: Option<Location>, message: &Delivery, in_doubt: bool, now: Moment) {
        let (source, mut heard) = (message.id.flow.source, Heard::of(message, now));
        self.nodes.hear(&heard);
        message.health.iter().for_each(|health| self.nodes.hear_health(heard.id, heard.sent(), health));
        let moves = self.nodes.get(source).is_some_and(|known| known.moves());
        heard.place.inspect(|&fix| self.alerts.learn_place(source, moves, fix));
        let body = message.body.as_deref();
        if let Some(body) = body.filter(|_| message.id.flow.class == Class::Reading && !self.rules.is_empty()) {
            self.judge(&heard, Evidence::Own { contents: &Contents::of(body, message.len), in_doubt }, None, now);
        } else if message.is_an_alarm() {
            // An alert is small, and its last words may be those that matter.
            heard.body.text = body.and_then(words_of_alert);
            let borrowed = || self.nodes.place_at(source, heard.at).filter(|_| heard.may_borrow_place(moves));
            let fixed = |(latitude, longitude)| nodes::Place::enrolled(latitude, longitude);
            heard.place = heard.place.or_else(borrowed).or(location.map(Location::degrees).map(fixed));
            self.alerts.raise(heard, message.source_date_s.zip(body), in_doubt, now);
        }
    }

    pub fn learn(&mut self, report: &Report) {
        if !self.tasks.follows(&report.id) {
            return;
        }
        self.tasks.report(report);
        let was_received = matches!(report.outcome, Outcome::Delivered | Outcome::Finished(_));
        // A receipt carries no age. All that it proves is that the device was alive after the task was sent.
        if let Some(sent) = self.tasks.get(&report.id).and_then(|task| task.sent).filter(|_| was_received) {
            self.nodes.note_alive(report.id.flow.destination, sent);
        }
    }
}

/// An alert must be read even if it is in CBOR, or in an old character set. Latin-1 stands for those.
pub fn words_of_alert(body: &[u8]) -> Option<String> {
    let from_cbor = || {
        let mut rest = body;
        let value: ciborium::Value = ciborium::from_reader(&mut rest).ok()?;
        serde_json::to_string(&value).ok().filter(|_| rest.is_empty() && (value.is_map() || value.is_array()))
    };
    let from_latin_1 = || {
        let text = String::from_iter(body.iter().copied().map(char::from)).trim_end_matches('\0').to_owned();
        let is_text = text.chars().all(|c| !c.is_ascii_control() || c.is_whitespace());
        (is_text && 2 * text.chars().filter(char::is_ascii).count() > body.len()).then_some(text)
    };
    String::from_utf8(body.into()).ok().or_else(from_cbor).or_else(from_latin_1)
}

/// As much of a body as is worth showing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Excerpt {
    /// The length of the whole body.
    pub bytes: u64,
    /// An alert whole, or else the first 400 bytes at most. Null if it is not UTF-8 or is a large file.
    pub text: Option<String>,
}

impl Excerpt {
    /// A file is shown only by its length.
    pub fn of_class(class: Class, body: &[u8]) -> Self {
        if class == Class::Bulk { Self { bytes: body.len() as u64, text: None } } else { Self::of(body) }
    }

    pub fn of(body: &[u8]) -> Self {
        let text = str::from_utf8(body).ok().map(|text| text[..text.floor_char_boundary(EXCERPT_BYTES)].to_owned());
        Self { bytes: body.len() as u64, text }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alert_is_read_in_latin_1_and_in_cbor() {
        assert_eq!(words_of_alert(b"FIRE 140\xb0C at creek").unwrap(), "FIRE 140°C at creek");
        assert_eq!(words_of_alert(b"\xa1\x64fire\x18\x8c").unwrap(), r#"{"fire":140}"#);
        assert_eq!(words_of_alert(b"\x89PNG\r\n\x1a\n"), None);
    }

    #[test]
    fn an_excerpt_is_cut_between_characters_and_never_guesses_at_bytes() {
        let long = format!("x{}", "é".repeat(300));
        assert_eq!(Excerpt::of(long.as_bytes()), Excerpt { bytes: 601, text: Some(long[..399].into()) });
        assert_eq!(Excerpt::of(b"caf\xe9"), Excerpt { bytes: 4, text: None });
    }
}
