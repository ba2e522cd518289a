//! The alerts that have come, where each was raised, and whether an operator has acknowledged it.

mod room;
mod shared;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use embermesh_bundle::{MessageId, NodeId};
use serde::{Deserialize, Serialize};

pub use self::room::MOST_WAITING_ALERTS;
pub use self::shared::{Acknowledger, Print};
use super::nodes::{Heard, Place};
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

/// The table's usual size. It is more than a fleet has nodes, so each keeps its latest.
pub const MOST_ALERTS: usize = 10_000;
/// A number's last six digits are a check, and those before them count the alerts.
const CHECKS: u64 = 1_000_000;

/// A post whose folder is replaced or restored counts again. So the check covers this alert and all before it, and an
/// old number does not stand for a fire that nobody has seen.
fn number_after(last: u64, id: MessageId) -> u64 {
    let [a, b, c, d, ..] = *blake3::hash(format!("{last} {id}").as_bytes()).as_bytes();
    (last / CHECKS + 1) * CHECKS + u64::from(u32::from_be_bytes([a, b, c, d])) % CHECKS
}

pub struct Alerts {
    /// Numbered as they were first seen.
    table: Table<u64, Alert>,
    /// Its alert may have been withdrawn.
    last_number: u64,
    numbers: HashMap<MessageId, u64>,
    prints: HashMap<Print, u64>,
    by_node: BTreeMap<NodeId, BTreeSet<u64>>,
    acknowledged: BTreeSet<u64>,
    /// Those whose first alarm some outlet has yet to take. Absent if there is no outlet.
    pub(super) unpaged: Option<BTreeSet<u64>>,
    /// How many that waited for an operator have been forgotten for want of room, since the last acknowledgement.
    given_up: Table<(), u64>,
    /// Those that have made way for others, and whose facts must go too.
    pub forgotten: Vec<Print>,
    /// The numbers of those that have yet to be queued as alarms.
    pub(super) fresh: Vec<u64>,
    /// Those that may stand for one that has just been withdrawn, and so must have its reminders.
    pub(super) heirs: Vec<u64>,
    /// The numbers of the latest that this start has withdrawn.
    withdrawn: BTreeSet<u64>,
    text_bytes: usize,
    /// Where memory is short, long alerts fill the table before [`MOST_ALERTS`] do.
    pub most_text_bytes: usize,
    /// In place of [`MOST_WAITING_ALERTS`], where memory is short.
    pub most_waiting: usize,
    /// As [`crate::clock::Clock::wall_lead_ms`] is now.
    pub wall_lead_ms: i64,
}

#[derive(Serialize, Deserialize)]
pub struct Alert {
    /// Its place is the one that it gave, or else where its source had last said that it was.
    #[serde(flatten)]
    pub heard: Heard,
    #[serde(default)]
    pub acknowledged: bool,
    /// A disk that this post has lost may have delivered it.
    #[serde(default)]
    pub possible_repeat: bool,
    /// When the post first saw it. Releases before 0.4.0 did not keep that.
    pub arrived: Option<Moment>,
    /// Absent if a release before 0.5.0 took the acknowledgement.
    pub acknowledged_by: Option<Acknowledger>,
    #[serde(default)]
    pub print: Print,
    /// Seconds since 1970, on which all posts agree if its source knew the date or one post has told the others of it.
    /// Releases before 0.8.0 kept none.
    #[serde(default)]
    pub date_s: Option<u32>,
    /// Only another post has told of it.
    #[serde(default)]
    pub is_hearsay: bool,
    /// Those of its copies, under which it was shown before.
    #[serde(default)]
    other_ids: Vec<MessageId>,
}

impl Alert {
    fn new(heard: Heard, print: Print, now: Moment) -> Self {
        let (acknowledged, possible_repeat, acknowledged_by, date_s, is_hearsay, other_ids) = Default::default();
        let arrived = Some(now);
        Self { heard, acknowledged, possible_repeat, arrived, acknowledged_by, print, date_s, is_hearsay, other_ids }
    }

    fn text_bytes(&self) -> usize {
        self.heard.body.text.as_ref().map_or(0, String::len)
    }

    fn ids(&self) -> impl Iterator<Item = MessageId> {
        self.other_ids.iter().copied().chain([self.heard.id])
    }
}

impl Alerts {
    pub fn load(saved: &[Row]) -> Result<Self> {
        let mut table: Table<u64, Alert> = Table::load("alerts", saved)?;
        let old = table.iter().filter(|(_, alert)| alert.print == Print::default());
        for number in Vec::from_iter(old.map(|(&number, _)| number)) {
            table.edit(&number).into_iter().for_each(|alert| alert.print = Print::of_old(alert));
        }
        let prints = table.iter().map(|(&number, alert)| (alert.print, number)).collect();
        let numbers: HashMap<_, _> =
            table.iter().flat_map(|(&number, alert)| alert.ids().map(move |id| (id, number))).collect();
        let mut by_node: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        numbers.iter().for_each(|(id, &number)| _ = by_node.entry(id.flow.source).or_default().insert(number));
        let last_number = table.last_key_value().map_or(0, |(&last, _)| last);
        let (text_bytes, most_text_bytes) = (table.values().map(Alert::text_bytes).sum(), usize::MAX);
        let (forgotten, fresh, withdrawn) = Default::default();
        Ok(Self {
            acknowledged: table.iter().filter(|(_, alert)| alert.acknowledged).map(|(&number, _)| number).collect(),
            unpaged: None,
            given_up: Table::load("alerts_given_up", saved)?,
            heirs: Vec::new(),
            wall_lead_ms: 0,
            most_waiting: MOST_WAITING_ALERTS,
            table,
            last_number,
            numbers,
            prints,
            by_node,
            forgotten,
            fresh,
            withdrawn,
            text_bytes,
            most_text_bytes,
        })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.table.take_rows(which, out);
        self.given_up.take_rows(which, out);
    }

    pub fn get(&self, number: u64) -> Option<&Alert> {
        self.table.get(&number)
    }

    pub fn number_of(&self, id: &MessageId) -> Option<u64> {
        self.numbers.get(id).copied()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = (u64, &Alert)> {
        self.table.iter().rev().map(|(&number, alert)| (number, alert))
    }

    pub fn of_node(&self, node: NodeId) -> impl Iterator<Item = &Alert> {
        self.by_node.get(&node).into_iter().flatten().map(|number| &self.table[number])
    }

    /// Each node's alerts, newest first.
    pub fn by_node(&self) -> impl Iterator<Item = impl ExactSizeIterator<Item = (u64, &Alert)> + Clone> {
        self.by_node.values().map(|numbers| numbers.iter().rev().map(|number| (*number, &self.table[number])))
    }

    /// An alert that is here already keeps its number and its acknowledgement. `sealed` has its source's date and its body.
    pub fn raise(&mut self, mut heard: Heard, sealed: Option<(u32, &[u8])>, possible_repeat: bool, now: Moment) {
        self.join_words(&mut heard);
        if let Some(number) = self.numbers.get(&heard.id) {
            if let Some(alert) = self.table.edit(number) {
                alert.possible_repeat &= possible_repeat;
                alert.is_hearsay = false;
            }
            return;
        }
        let print = self.print_for(&heard, sealed);
        match self.prints.get(&print) {
            Some(&number) => self.confirm(number, heard),
            None => self.add(Alert {
                possible_repeat,
                date_s: sealed.map(|(date_s, _)| date_s),
                ..Alert::new(heard, print, now)
            }),
        }
    }

    fn add(&mut self, mut alert: Alert) {
        alert.date_s = Some(self.date_for(&alert));
        let heard = &alert.heard;
        let number = number_after(self.last_number, heard.id);
        self.last_number = number;
        self.make_room();
        self.text_bytes += alert.text_bytes();
        self.numbers.insert(heard.id, number);
        self.by_node.entry(heard.id.flow.source).or_default().insert(number);
        self.prints.insert(alert.print, number);
        self.table.insert(number, alert);
        self.fresh.push(number);
        self.unpaged.iter_mut().for_each(|unpaged| _ = unpaged.insert(number));
    }

    /// An alert overtakes readings, so the fix from just before it can come afterwards.
    pub fn learn_place(&mut self, node: NodeId, moves: bool, place: Place) {
        for number in self.by_node.get(&node).into_iter().flatten() {
            let Heard { id, at, place: known, .. } = self.table[number].heard;
            // The alert's own place never gives way.
            let is_borrowed = |known: Place| {
                known.reported.is_none_or(|when| when != at || known.given_by.is_some_and(|by| by != id))
            };
            let is_better = match known {
                Some(known) => is_borrowed(known) && place.suits_better(known, at),
                None => (!moves || place.may_precede(at)) && self.table[number].heard.may_borrow_place(moves),
            };
            if let Some(alert) = is_better.then(|| self.table.edit(number)).flatten() {
                alert.heard.place = Some(place);
            }
        }
    }

    /// Only up to a number that the operator has seen, so that one which came meanwhile is not silenced.
    pub fn acknowledge(&mut self, through: u64, node: Option<NodeId>, by: &Acknowledger) {
        let is_meant = |alert: &Alert| !alert.acknowledged && node.is_none_or(|it| it == alert.heard.id.flow.source);
        let meant = self.table.range(..=through).filter(|(_, alert)| is_meant(alert));
        for number in meant.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.acknowledge_one(number, by);
        }
    }

    pub fn acknowledge_one(&mut self, number: u64, by: &Acknowledger) {
        if !self.acknowledged.contains(&number) {
            self.set_acknowledged(number, Some(by.clone()));
        }
    }

    fn set_acknowledged(&mut self, number: u64, by: Option<Acknowledger>) {
        let Some(alert) = self.table.edit(&number) else { return };
        (alert.acknowledged, alert.acknowledged_by) = (true, by);
        if self.acknowledged.insert(number) {
            self.given_up.remove(&());
        }
    }

    fn remove(&mut self, number: u64) -> Option<Print> {
        let alert = self.table.remove(&number)?;
        let node = alert.heard.id.flow.source;
        self.text_bytes -= alert.text_bytes();
        alert.ids().for_each(|id| _ = self.numbers.remove(&id));
        self.prints.remove(&alert.print);
        self.acknowledged.remove(&number);
        self.unpaged.iter_mut().for_each(|unpaged| _ = unpaged.remove(&number));
        if self.by_node.get_mut(&node).is_some_and(|numbers| numbers.remove(&number) && numbers.is_empty()) {
            self.by_node.remove(&node);
        }
        Some(alert.print)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embermesh_api::Delivery;
    use embermesh_bundle::Role;
    use embermesh_daemon::fleet::{Member, Position};

    use super::*;
    use crate::clock::Moment;
    use crate::picture::Picture;

    const OPERATOR: Acknowledger = Acknowledger { post: NodeId(1), name: None };

    fn message(node: u32, class: &str, seq: u64, age_s: u64, body: &str) -> Delivery {
        let id = format!("{node}-1-{class}-00c0ffee1234-{seq}").parse().unwrap();
        Delivery {
            id,
            len: body.len() as u64,
            body: Some(body.into()),
            hops: 2,
            lifetime: Duration::from_secs(600),
            later_start: None,
            source_date_s: None,
            prior_age: Some(Duration::ZERO),
            name: None,
            health: None,
            age: Duration::from_secs(age_s),
            may_be_older: false,
        }
    }

    /// Node 7 is a drone.
    fn after<'a>(messages: impl IntoIterator<Item = &'a Delivery>) -> Alerts {
        let mut picture = Picture::load([(NodeId(7), Role::Drone)].into_iter(), &[], &[]).unwrap();
        messages.into_iter().for_each(|message| picture.hear(message, false, Moment(1_000_000)));
        picture.alerts
    }

    #[test]
    fn an_alert_is_listed_once_and_a_flood_from_one_node_pushes_out_only_its_own() {
        let fire = message(2, "alert", 0, 0, "fire");
        assert_eq!(after([&fire, &message(2, "alert", 0, 5, "fire")]).table.len(), 1);
        let flood: Vec<_> = (0..15_000).map(|seq| message(3, "alert", seq, 0, "smoke")).collect();
        let alerts = after([&fire].into_iter().chain(&flood));
        assert_eq!((alerts.table.len(), alerts.numbers.len()), (MOST_ALERTS, MOST_ALERTS));
        assert_eq!(alerts.table.values().next().unwrap().heard.id, fire.id);
    }

    #[test]
    fn long_alerts_stay_within_a_small_posts_memory_and_push_out_only_their_own() {
        let (share_bytes, mut picture) = (16 << 20, Picture::load([].into_iter(), &[], &[]).unwrap());
        picture.fit_in(share_bytes);
        let fire = message(2, "alert", 0, 0, "fire");
        let flood = (0..2000).map(|seq| message(3, "alert", seq, 0, &format!("{seq:x>2000}")));
        [fire.clone()].into_iter().chain(flood).for_each(|alert| picture.hear(&alert, false, Moment(1_000_000)));
        let kept_bytes: usize = picture.alerts.table.values().map(Alert::text_bytes).sum();
        assert!((share_bytes / 40..share_bytes / 10).contains(&(kept_bytes as u64)), "{kept_bytes}");
        assert!(picture.alerts.number_of(&fire.id).is_some());
    }

    #[test]
    fn no_alert_is_pushed_out_unseen_while_an_acknowledged_one_is_kept() {
        let mut alerts = after(&(0..4000).map(|seq| message(2, "alert", seq, 0, "old")).collect::<Vec<_>>());
        alerts.acknowledge(u64::MAX, None, &OPERATOR);
        for seq in 0..7000 {
            alerts.raise(Heard::of(&message(3, "alert", seq, 0, "new"), Moment(0)), None, false, Moment(0));
        }
        assert_eq!(alerts.table.values().filter(|alert| !alert.acknowledged).count(), 7000);
        for seq in 7000..11_000 {
            alerts.raise(Heard::of(&message(3, "alert", seq, 0, "noise"), Moment(0)), None, false, Moment(0));
        }
        assert!(
            alerts.number_of(&message(2, "alert", 3999, 0, "old").id).is_some(),
            "a node's latest stays on the map"
        );
    }

    #[test]
    fn an_alert_stays_where_its_drone_was_whatever_the_order_of_arrival() {
        let fix = |seq, age_s| message(7, "reading", seq, age_s, &format!(r#"{{"lat": {seq}, "lon": 5}}"#));
        let (early, near, alert, far) = (fix(1, 900), fix(2, 610), message(7, "alert", 0, 600, "fire"), fix(3, 0));
        for order in [[&early, &near, &alert, &far], [&far, &near, &early, &alert], [&alert, &far, &early, &near]] {
            assert_eq!(after(order).table.values().next().unwrap().heard.place.unwrap().latitude, 2.0);
        }
        assert_eq!(after([&alert, &far]).table.values().next().unwrap().heard.place, None);
    }

    #[test]
    fn an_alert_is_at_the_fix_that_went_just_before_it_unless_it_gave_its_own() {
        let at = |latitude| format!(r#"{{"lat": {latitude}, "lon": 5}}"#);
        let (early, queued) = (message(7, "reading", 1, 20, &at(1)), message(7, "reading", 2, 8, &at(2)));
        for (body, latitude) in [("fire".to_owned(), 2.0), (at(9), 9.0)] {
            let alert = message(7, "alert", 0, 10, &body);
            for order in [[&early, &alert, &queued], [&early, &queued, &alert], [&alert, &queued, &early]] {
                assert_eq!(after(order).table.values().next().unwrap().heard.place.unwrap().latitude, latitude);
            }
        }
    }

    #[test]
    fn a_drones_alert_is_where_it_says_or_nowhere_and_at_its_last_fix_only_if_it_says_no_place() {
        let fix = message(7, "reading", 0, 600, r#"{"lat": 1, "lon": 5}"#);
        for (body, latitude) in [
            (r#"{"humidity": NaN, "lat": 9, "lon": 5}"#, Some(9.0)),
            ("{'lat': 9, 'lon': 5}", None),
            (r#"{"fire": {"lat": 9, "lon": 5}}"#, None),
            ("fire at lat=9.1 lon=5", None),
            (r#"{"lat": NaN, "lon": NaN}"#, Some(1.0)),
            (r#"{"lat": 0.0, "lon": 0.0}"#, Some(1.0)),
        ] {
            let alert = message(7, "alert", 0, 0, body);
            for order in [[&fix, &alert], [&alert, &fix]] {
                assert_eq!(
                    after(order).table.values().next().unwrap().heard.place.map(|at| at.latitude),
                    latitude,
                    "{body}"
                );
            }
        }
    }

    #[test]
    fn an_alert_of_a_node_that_does_not_move_takes_its_first_fix_however_late() {
        let (alert, fix) =
            (message(2, "alert", 0, 600, "fire"), message(2, "reading", 0, 0, r#"{"lat": 1, "lon": 5}"#));
        assert_eq!(after([&alert, &fix]).table.values().next().unwrap().heard.place.unwrap().latitude, 1.0);
    }

    #[test]
    fn the_place_of_enrolment_gives_way_to_a_fix_from_before_the_alert_and_to_no_later_one() {
        let position = Some(Position { latitude: 9.0, longitude: 5.0 });
        let members = [Member { position, ..Member::new(NodeId(2), Role::Sensor) }];
        for (age_s, latitude) in [(900, 1.0), (0, 9.0)] {
            let mut picture = Picture::load(std::iter::empty(), &members, &[]).unwrap();
            let fix = message(2, "reading", 0, age_s, r#"{"lat": 1, "lon": 5}"#);
            for message in [message(2, "alert", 0, 600, "fire"), fix] {
                picture.hear(&message, false, Moment(1_000_000));
            }
            assert_eq!(picture.alerts.table.values().next().unwrap().heard.place.unwrap().latitude, latitude);
        }
    }

    #[test]
    fn a_post_that_counts_again_knows_no_number_from_after_its_alerts_began_to_differ() {
        let [first, door, fire, last] = [2, 3, 4, 5].map(|node| message(node, "alert", 0, 0, "alert"));
        let (before, restored) = (after([&first, &door, &last]), after([&first, &fire, &last]));
        let are_known: Vec<_> = before.table.keys().map(|&number| restored.get(number).is_some()).collect();
        assert_eq!(are_known, [true, false, false]);
    }

    #[test]
    fn an_acknowledgement_covers_only_what_was_seen() {
        let mut alerts = after(&[(2, 0), (3, 0), (2, 1)].map(|(node, seq)| message(node, "alert", seq, 0, "fire")));
        alerts.acknowledge(*alerts.table.keys().nth(1).unwrap(), Some(NodeId(2)), &OPERATOR);
        assert_eq!(alerts.table.values().map(|alert| alert.acknowledged).collect::<Vec<_>>(), [true, false, false]);
    }
}
