//! Cursor-on-Target for TAK: each node's latest state, and alerts, stamped with when they were observed.

mod retractions;
mod udp;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, anyhow};
use embermesh_bundle::{Class, MessageId, NodeId, Role, Wire};
use embermesh_client::net::dial;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout, timeout_at};

use self::retractions::Retractions;
use self::udp::Outlet;
use crate::Post;
use crate::clock::{Moment, date, rfc3339};
use crate::picture::alerts::{Alert, Print};
use crate::picture::nodes::{Heard, Known, Place};
use crate::picture::{Excerpt, Picture};
use crate::settings::{Cot, Transport};
use crate::troubles::Part;
use crate::xml_text;

const RECONNECT_AFTER: Duration = Duration::from_secs(2);
/// Networks come and go at a command post.
const REOPEN_EVERY: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(30);
/// Everything that is not yet stale is sent again this often, for lost datagrams and for users who join late.
const REPEAT_EVERY: Duration = Duration::from_secs(300);
const SEARCH_EVERY: Duration = Duration::from_millis(250);
const STATED_AGE_FROM_S: u64 = 60;
/// CoT's way to say that a height or an error is not known.
const NOT_KNOWN: &str = "9999999.0";
const PROLOGUE: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

pub async fn feed(post: Post, settings: Cot, fleet: String) -> Result<()> {
    let mut schedule = Schedule::new(&settings, fleet);
    loop {
        let Err(failure) = connect_and_send(&post, &settings, &mut schedule).await;
        post.troubles.begin(Part::Tak, format!("cannot send to {}: {failure:#}", settings.address));
        sleep(RECONNECT_AFTER).await;
    }
}

async fn connect_and_send(post: &Post, settings: &Cot, schedule: &mut Schedule) -> Result<Infallible> {
    schedule.handle_new_connection();
    let mut pace = interval(Duration::from_secs(1) / u32::from(settings.events_per_s.get()));
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut next_event = async || loop {
        pace.tick().await;
        if let Some(event) = post.with(|picture, now| schedule.next(picture, now)) {
            return event;
        }
    };
    match settings.transport {
        Transport::Udp => loop {
            let outlet = Outlet::open(&settings.address, settings.interface.as_deref()).await?;
            let reopen_at = Instant::now() + REOPEN_EVERY;
            while let Ok(event) = timeout_at(reopen_at, next_event()).await {
                outlet.send(event.as_bytes()).await?;
                post.troubles.end(Part::Tak);
            }
        },
        Transport::Tcp => {
            let stream = timeout(PATIENCE, dial(&settings.address)).await??;
            // CoT has no answers, so only the kernel can tell that a connection has died without a reset.
            let probes = TcpKeepalive::new().with_time(PATIENCE / 2).with_interval(PATIENCE / 6);
            SockRef::from(&stream).set_tcp_keepalive(&probes)?;
            SockRef::from(&stream).set_tcp_user_timeout(Some(PATIENCE))?;
            let (mut read, mut write) = stream.into_split();
            post.troubles.end(Part::Tak);
            let send = async {
                loop {
                    timeout(PATIENCE, write.write_all(next_event().await.as_bytes())).await??;
                }
            };
            // A TAK server sends everyone's events back, and drops a client that does not read them.
            let mut nowhere = sink();
            tokio::select! {
                failure = send => failure,
                ended = copy(&mut read, &mut nowhere) => Err(ended.map_or_else(Into::into, |_| anyhow!("it closed the connection"))),
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Node(NodeId),
    Alert(u64),
}

/// What an alert's marker is called. It is the same at every post, and for as long as the alert is listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    /// The reading that raised it. It may be raised anew with other words.
    Reading(MessageId),
    /// An alert for all posts has another id at each.
    Alert(NodeId, Print),
}

impl Name {
    fn of(alert: &Alert) -> Self {
        let id = alert.heard.id;
        if id.flow.class == Class::Alert { Self::Alert(id.flow.source, alert.print) } else { Self::Reading(id) }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Reading(id) => id.fmt(f),
            Self::Alert(source, print) => {
                write!(f, "{source}-alert-")?;
                print.to_bytes().iter().try_for_each(|byte| write!(f, "{byte:02x}"))
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Sent {
    at: Moment,
    observed: Moment,
    point: (f64, f64),
    /// How often it has moved with no later observation.
    corrections: u32,
    /// It went over a connection that has ended since.
    may_be_lost: bool,
    /// An alert's name, and when its marker goes stale.
    alert: Option<(Name, Moment)>,
}

/// Holds subjects and not events, so what goes out is the latest state however long it waited for its turn.
struct Schedule {
    /// TAK keeps one marker for each uid, and every fleet has a node 1.
    fleet: String,
    node_every: Duration,
    stale_after: Duration,
    sent: HashMap<Subject, Sent>,
    /// Every node that is due has its turn before any has another.
    nodes_due: VecDeque<NodeId>,
    alerts_due: Vec<u64>,
    /// They take the turns that alerts leave unused.
    retractions: Retractions,
    searched: Moment,
    /// Alerts go first, but a stream of them takes only every other turn.
    last_was_alert: bool,
    alerts_taken: u64,
}

impl Schedule {
    fn new(settings: &Cot, fleet: String) -> Self {
        let [node_every, stale_after] =
            [settings.node_every_s, settings.stale_after_s].map(|seconds| Duration::from_secs(seconds.get().into()));
        let (sent, nodes_due, alerts_due, last_was_alert, alerts_taken) = Default::default();
        Self {
            fleet,
            node_every,
            stale_after,
            sent,
            nodes_due,
            alerts_due,
            retractions: Retractions::default(),
            searched: Moment(0),
            last_was_alert,
            alerts_taken,
        }
    }

    fn handle_new_connection(&mut self) {
        self.sent.values_mut().for_each(|sent| sent.may_be_lost = true);
        self.retractions.handle_new_connection();
    }

    /// Takes the most urgent and the longest unsent by turns. Short connections would otherwise all carry the same few.
    fn next_alert(&mut self) -> Option<u64> {
        self.alerts_taken += 1;
        if self.alerts_taken % 2 == 1 {
            return self.alerts_due.pop();
        }
        let sent_at = |&index: &usize| self.sent.get(&Subject::Alert(self.alerts_due[index])).map(|sent| sent.at);
        let longest_unsent = (0..self.alerts_due.len()).rev().min_by_key(sent_at)?;
        Some(self.alerts_due.remove(longest_unsent))
    }

    fn next(&mut self, picture: &Picture, now: Moment) -> Option<String> {
        if now.since(self.searched) >= SEARCH_EVERY {
            self.search(picture, now);
        }
        let is_alerts_turn = !self.last_was_alert || self.nodes_due.is_empty();
        if is_alerts_turn
            && self.alerts_due.is_empty()
            && let Some(retraction) = self.retractions.next(&self.fleet, now)
        {
            self.last_was_alert = true;
            return Some(retraction);
        }
        self.last_was_alert = is_alerts_turn && !self.alerts_due.is_empty();
        let subject = if self.last_was_alert {
            Subject::Alert(self.next_alert()?)
        } else {
            Subject::Node(self.nodes_due.pop_front()?)
        };
        // It may have gone stale while it waited for its turn.
        let event = Event::about(subject, picture)?;
        let fresh_for = self.fresh_for(picture, subject, &event, now)?;
        let last = self.sent.get(&subject).filter(|last| last.observed == event.observed);
        let corrections = last.map_or(0, |last| last.corrections + u32::from(last.point != event.point()));
        let alert = event.name.map(|name| (name, event.observed.plus(fresh_for)));
        self.sent.insert(
            subject,
            Sent { at: now, observed: event.observed, point: event.point(), corrections, may_be_lost: false, alert },
        );
        Some(event.to_xml(&self.fleet, now, corrections, fresh_for))
    }

    /// For how long from its observation an event is not stale. `None` once that is over.
    fn fresh_for(&self, picture: &Picture, subject: Subject, event: &Event, now: Moment) -> Option<Duration> {
        // An alert that was long on its way is still news.
        let seen = if let Subject::Alert(number) = subject { picture.alerts.get(number)?.arrived } else { None };
        let on_its_way = seen.map_or(Duration::ZERO, |seen| seen.since(event.observed));
        Some(on_its_way + self.stale_after).filter(|&span| now.since(event.observed) < span)
    }

    fn search(&mut self, picture: &Picture, now: Moment) {
        self.searched = now;
        let gone =
            self.sent.extract_if(|it, _| matches!(it, Subject::Alert(number) if picture.alerts.get(*number).is_none()));
        gone.filter(|(it, _)| matches!(it, Subject::Alert(number) if picture.alerts.was_withdrawn(*number)))
            .filter_map(|(_, sent)| sent.alert)
            .for_each(|(name, stale)| self.retractions.add(name, stale));
        // One that was raised anew keeps its marker.
        self.retractions.retain(now, |name| !picture.alerts.newest_first().any(|(_, alert)| Name::of(alert) == *name));
        let is_due = |subject| {
            Event::about(subject, picture).is_some_and(|event| {
                let is_wanted = self.sent.get(&subject).is_none_or(|last| {
                    let has_moved = last.point != event.point();
                    last.may_be_lost
                        || now.since(last.at)
                            >= match subject {
                                Subject::Alert(_) if has_moved => Duration::ZERO,
                                _ if has_moved || event.observed > last.observed => self.node_every,
                                _ => REPEAT_EVERY.max(self.node_every),
                            }
                });
                is_wanted && self.fresh_for(picture, subject, &event, now).is_some()
            })
        };
        // Every node's latest goes before any node's second latest, so a flood from one holds up no other fire.
        let ranked = picture
            .alerts
            .by_node()
            .flat_map(|alerts| alerts.enumerate().map(|(rank, (number, _))| (Reverse(rank), number)));
        let due: BTreeSet<_> = ranked.filter(|&(_, number)| is_due(Subject::Alert(number))).collect();
        if self.nodes_due.is_empty() {
            self.nodes_due =
                picture.nodes.all().map(|known| known.node).filter(|&node| is_due(Subject::Node(node))).collect();
        }
        self.alerts_due = due.into_iter().map(|(_, number)| number).collect();
    }
}

struct Event<'a> {
    source: Known<'a>,
    alert: Option<&'a Heard>,
    name: Option<Name>,
    place: Place,
    observed: Moment,
}

impl<'a> Event<'a> {
    /// Nothing is said of what has not been heard, or has no known place.
    fn about(subject: Subject, picture: &'a Picture) -> Option<Self> {
        let (node, alert) = match subject {
            Subject::Node(node) => (node, None),
            Subject::Alert(number) => picture.alerts.get(number).map(|it| (it.heard.id.flow.source, Some(it)))?,
        };
        let (name, alert) = (alert.map(Name::of), alert.map(|alert| &alert.heard));
        let source = picture.nodes.get(node)?;
        let place = alert.map_or(source.sure_place(), |alert| alert.place)?;
        // A carrier's event is only as fresh as its last fix.
        let observed = alert.map(|alert| alert.at).or(if source.moves() { place.reported } else { source.alive })?;
        Some(Self { source, alert, name, place, observed })
    }

    fn point(&self) -> (f64, f64) {
        (self.place.latitude, self.place.longitude)
    }

    fn to_xml(&self, fleet: &str, now: Moment, corrections: u32, fresh_for: Duration) -> String {
        let Known { node, name, role, reading, .. } = self.source;
        let name = name.map_or_else(|| format!("{} {node}", role.map_or("node", Role::name)), xml_text);
        let (uid, callsign, kind) = match (self.name, role) {
            (Some(alert), _) => (alert.to_string(), format!("ALERT {name}"), "b-m-p-s-m"),
            (None, Some(Role::Sensor) | None) => (node.to_string(), name, "a-f-G-E-S"),
            (None, Some(Role::Drone)) => (node.to_string(), name, "a-f-A-M-F-Q"),
            (None, Some(Role::Truck)) => (node.to_string(), name, "a-f-G-E-V"),
            (None, Some(Role::Post)) => (node.to_string(), name, "a-f-G-I"),
        };
        let observed = date(now.since(self.observed));
        // A client may take an event that is no later than the last for a repeat.
        let time = rfc3339(observed + corrections * Duration::from_secs(1));
        let (start, stale) = (rfc3339(observed), rfc3339(observed + fresh_for));
        let Place { latitude, longitude, .. } = self.place;
        let mut remarks = self.alert.or(reading).map(|heard| remarks(&heard.body)).unwrap_or_default();
        if self.alert.or(reading).is_some_and(|heard| heard.may_be_older) {
            remarks += " (may be older than its time says)";
        }
        // A node's event has the time of its last sign of life, which a reading that was dated back does not share.
        let prior_age_s = reading.filter(|_| self.alert.is_none()).and_then(|heard| heard.prior_age_s);
        if let Some(age_s) = prior_age_s.filter(|&age_s| age_s >= STATED_AGE_FROM_S) {
            remarks += &format!(" (taken {age_s} s before it was sent)");
        }
        let fix_age = self.alert.zip(self.place.reported).map_or(0, |(alert, fix)| alert.at.since(fix).as_secs());
        if self.source.moves() && fix_age > 0 {
            remarks += &format!(" (marked where its source was {fix_age} s before)");
        }
        format!(
            "{PROLOGUE}<event version=\"2.0\" uid=\"embermesh-{fleet}-{uid}\" type=\"{kind}\" how=\"m-r\" \
             time=\"{time}\" start=\"{start}\" stale=\"{stale}\">\
             <point lat=\"{latitude}\" lon=\"{longitude}\" hae=\"{NOT_KNOWN}\" ce=\"{NOT_KNOWN}\" le=\"{NOT_KNOWN}\"/>\
             <detail><contact callsign=\"{callsign}\"/><remarks>{remarks}</remarks></detail></event>"
        )
    }
}

fn remarks(body: &Excerpt) -> String {
    body.text.as_deref().map_or_else(|| format!("{} bytes", body.bytes), xml_text)
}

#[cfg(test)]
mod tests {
    use embermesh_api::Delivery;
    use embermesh_daemon::fleet::{Member, Position};

    use super::*;

    /// Nodes 1 to 9 are sensors and node 10 is a drone. All were given a position at enrolment.
    fn fleet() -> (Picture, Schedule) {
        let member = |node| Member {
            position: Some(Position { latitude: 38.5, longitude: -122.7 }),
            ..Member::new(NodeId(node), if node == 10 { Role::Drone } else { Role::Sensor })
        };
        let picture = Picture::load([].into_iter(), &(1..=10).map(member).collect::<Vec<_>>(), &[]).unwrap();
        let schedule = Schedule::new(&serde_json::from_str(r#"{"address": "127.0.0.1:1"}"#).unwrap(), "f".into());
        (picture, schedule)
    }

    fn at(seconds: u64) -> Moment {
        Moment((100_000 + seconds) * 1000)
    }

    fn hear(picture: &mut Picture, node: u32, class: &str, at_s: u64, age_s: u64, body: &str) {
        let id = format!("{node}-99-{class}-00c0ffee1234-{at_s}").parse().unwrap();
        picture.hear(
            &Delivery {
                id,
                len: 0,
                body: Some(body.into()),
                hops: 1,
                lifetime: Duration::from_secs(600),
                later_start: None,
                source_date_s: None,
                prior_age: None,
                name: None,
                health: None,
                age: Duration::from_secs(age_s),
                may_be_older: false,
            },
            false,
            at(at_s),
        );
    }

    #[test]
    fn a_chatty_node_gets_one_event_a_period_with_its_latest_reading() {
        let (mut picture, mut schedule) = fleet();
        let events = (0..61).filter_map(|t| {
            hear(&mut picture, 1, "reading", t, 0, &format!("n={t}"));
            schedule.next(&picture, at(t))
        });
        let remarks: Vec<_> =
            events.map(|xml| xml.split(['<', '>']).find(|it| it.starts_with("n=")).unwrap().to_owned()).collect();
        assert_eq!(remarks, ["n=0", "n=30", "n=60"]);
    }

    #[test]
    fn an_alert_that_is_marked_at_an_older_fix_says_so() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 10, "reading", 0, 0, r#"{"lat": 38, "lon": -122}"#);
        hear(&mut picture, 10, "alert", 90, 0, r#"{"lat": 0, "lon": 0}"#);
        assert!(schedule.next(&picture, at(90)).unwrap().contains("where its source was 90 s before"));
    }

    #[test]
    fn a_reading_that_may_be_older_says_so() {
        for may_be_older in [false, true] {
            let (mut picture, mut schedule) = fleet();
            let wind = crate::picture::testing::reading(NodeId(99), 1, Duration::ZERO, "wind");
            picture.hear(&Delivery { may_be_older, ..wind }, false, at(0));
            assert_eq!(schedule.next(&picture, at(0)).unwrap().contains("wind (may be older"), may_be_older);
        }
    }

    #[test]
    fn a_reading_that_was_dated_back_says_so() {
        for (age_s, remarks) in [(2, ">wind<"), (900, ">wind (taken 900 s before it was sent)<")] {
            let ((mut picture, mut schedule), age) = (fleet(), Duration::from_secs(age_s));
            let wind = crate::picture::testing::reading(NodeId(99), 1, age, "wind");
            picture.hear(&Delivery { prior_age: Some(age), ..wind }, false, at(0));
            assert!(schedule.next(&picture, at(0)).unwrap().contains(remarks));
        }
    }

    #[test]
    fn an_alert_passes_the_nodes_that_wait() {
        let (mut picture, mut schedule) = fleet();
        (1..=9).for_each(|node| hear(&mut picture, node, "reading", 0, 0, ""));
        schedule.next(&picture, at(0)).unwrap();
        hear(&mut picture, 9, "alert", 1, 0, "fire");
        assert!(schedule.next(&picture, at(1)).unwrap().contains("ALERT sensor 9"));
        assert_eq!((2..20).filter_map(|t| schedule.next(&picture, at(t))).count(), 8);
    }

    #[test]
    fn a_withdrawn_alert_has_its_marker_deleted_until_that_is_stale() {
        let (mut picture, mut schedule) = fleet();
        (0..2).for_each(|t| hear(&mut picture, 1, "alert", t, 0, &format!("n={t}")));
        (2..9).for_each(|t| _ = schedule.next(&picture, at(t)));
        let (name, print) = picture.alerts.newest_first().next().map(|(_, it)| (Name::of(it), it.print)).unwrap();
        picture.alerts.withdraw(print);
        let link = format!("<link uid=\"embermesh-f-{name}\"");
        let deletions = [10, 20, 400, 4000].map(|from| {
            let events = (from..from + 9).filter_map(|t| schedule.next(&picture, at(t)));
            events.filter(|xml| xml.contains("t-x-d-d")).inspect(|xml| assert!(xml.contains(&link))).count()
        });
        assert_eq!(deletions, [1, 0, 1, 0]);
    }

    #[test]
    fn an_alert_that_a_full_table_has_forgotten_keeps_its_marker() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 1, "alert", 0, 0, "fire");
        (2..9).for_each(|t| _ = schedule.next(&picture, at(t)));
        let first = picture.alerts.newest_first().next().unwrap().1.heard.clone();
        for seq in 1..=crate::picture::alerts::MOST_ALERTS {
            let id = MessageId { seq: seq as _, ..first.id };
            picture.alerts.raise(Heard { id, ..first.clone() }, None, false, at(9));
        }
        assert_eq!(picture.alerts.number_of(&first.id), None);
        schedule.search(&picture, at(10));
        assert_eq!(schedule.retractions.next("f", at(10)), None);
    }

    #[test]
    fn short_connections_carry_every_alert_and_each_has_the_latest() {
        let ((mut picture, mut schedule), mut marked) = (fleet(), BTreeSet::new());
        (0..20).for_each(|t| hear(&mut picture, 1, "alert", t, 0, &format!("n={t}")));
        for connection in 2..10 {
            schedule.handle_new_connection();
            let events: Vec<_> = (0..8).filter_map(|t| schedule.next(&picture, at(10 * connection + t))).collect();
            let has = |n: &u64| events.iter().any(|xml| xml.contains("ALERT") && xml.contains(&format!(">n={n}<")));
            assert!(has(&19));
            marked.extend((0..20).filter(has));
        }
        assert_eq!(marked.len(), 20);
    }

    #[test]
    fn an_alert_moves_when_the_position_that_it_overtook_comes() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 10, "reading", 0, 0, r#"{"lat": 38, "lon": -122}"#);
        hear(&mut picture, 10, "alert", 20, 0, "fire");
        assert!(schedule.next(&picture, at(20)).unwrap().contains(r#"lat="38" "#));
        hear(&mut picture, 10, "reading", 21, 5, r#"{"lat": 38.2, "lon": -122}"#);
        let mut events = (21..25).filter_map(|t| schedule.next(&picture, at(t)));
        assert!(events.any(|xml| xml.contains("ALERT") && xml.contains(r#"lat="38.2" "#)));
    }

    #[test]
    fn an_alert_that_was_two_hours_on_its_way_has_a_marker_for_an_hour() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 1, "alert", 0, 7200, "fire");
        let has_marker = [0, 3500, 3900].map(|t| schedule.next(&picture, at(t)).is_some());
        assert_eq!(has_marker, [true, true, false]);
    }

    #[test]
    fn a_late_alert_has_its_marker_after_a_restart() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 1, "alert", 0, 7200, r#"{"lat": 38, "lon": -122}"#);
        let picture = Picture::load([].into_iter(), &[], &picture.take_rows(crate::shelf::Which::All)).unwrap();
        assert!(schedule.next(&picture, at(10)).unwrap().contains("ALERT"));
    }

    #[test]
    fn what_goes_stale_while_it_waits_for_its_turn_is_not_sent() {
        let (mut picture, mut schedule) = fleet();
        (1..=9).for_each(|node| hear(&mut picture, node, "reading", 0, 0, ""));
        schedule.next(&picture, at(0)).unwrap();
        assert_eq!((4000..4020).filter_map(|t| schedule.next(&picture, at(t))).count(), 0);
    }

    #[test]
    fn nothing_is_said_of_the_unheard_the_stale_or_a_drone_that_has_not_said_where_it_is() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 1, "reading", 0, 4000, "");
        hear(&mut picture, 10, "reading", 0, 0, "");
        assert_eq!(schedule.next(&picture, at(0)), None);
        hear(&mut picture, 10, "reading", 1, 0, r#"{"lat": 38.25, "lon": -122}"#);
        assert!(schedule.next(&picture, at(1)).unwrap().contains(r#"lat="38.25" lon="-122""#));
    }

    #[test]
    fn an_event_is_dated_when_it_was_observed_and_its_text_stays_text() {
        let (mut picture, mut schedule) = fleet();
        hear(&mut picture, 1, "reading", 0, 600, "</remarks>&\0");
        let xml = schedule.next(&picture, at(0)).unwrap();
        assert!(xml.contains("<remarks>&lt;/remarks&gt;&amp;\u{fffd}</remarks>"), "{xml}");
        let date = |name| humantime::parse_rfc3339(&xml.split(name).nth(1).unwrap()[2..26]).unwrap();
        assert!((600..660).contains(&date(" time").elapsed().unwrap().as_secs()));
        assert_eq!(date(" stale").duration_since(date(" start")).unwrap().as_secs(), 3600);
    }
}
