//! What has been published and awaits a consumer's acknowledgement, and when to publish it again.
//!
//! Only the acknowledged parts of messages are stored. After a restart the rest is published again, and answered again.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use embermesh_bundle::{FlowId, MessageId, Ranges};
use serde::Deserialize;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::allowance::Allowance;
use super::items::{Content, Item, Kind};

/// The wait for an acknowledgement doubles with each repeat, from the first of these to the second.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A large message that goes again whole rests this many times as long as its parts took to publish.
const REST_PER_PASS: u32 = 4;
/// For so long, the publisher looks out for an acknowledgement before it turns to something else.
const EXPECTED_FOR: Duration = Duration::from_secs(1);
/// The timer of an item that has been due for so long is dropped, since an absent consumer's backlog can be millions.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// What a consumer publishes on `TOPIC/ack`. Each field is copied from the publication that it has dealt with.
#[derive(Deserialize)]
pub struct Ack {
    id: MessageId,
    /// Without both, no part is acknowledged. An `id` alone can hide a missed part, and parts at one offset differ in size.
    offset: Option<u64>,
    end: Option<u64>,
    outcome: Option<String>,
    skipped: Option<bool>,
}

impl Ack {
    /// It is JSON, or else a bare id.
    pub fn parse(payload: &[u8]) -> serde_json::Result<Self> {
        let payload = crate::without_byte_order_mark(payload);
        match str::from_utf8(payload).ok().and_then(|text| text.trim().parse().ok()) {
            Some(id) => Ok(Self { id, offset: None, end: None, outcome: None, skipped: None }),
            None => serde_json::from_slice(payload),
        }
    }

    fn names(&self) -> Vec<Name> {
        match (&self.outcome, self.skipped) {
            (Some(outcome), _) => vec![Name::Report(self.id, outcome.clone())],
            (None, Some(true)) => vec![Name::Notice(self.id)],
            // Whoever has the message needs no notice that it was skipped.
            (None, _) => vec![Name::Message(self.id), Name::Notice(self.id)],
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Name {
    Message(MessageId),
    Notice(MessageId),
    /// One message can have several reports, and a late answer to the first must not pass for an answer to the next.
    Report(MessageId, String),
}

impl Name {
    fn of(item: &Item) -> Self {
        match &item.content {
            Content::Message(..) => Self::Message(item.id),
            Content::Skipped => Self::Notice(item.id),
            Content::Report(payload) => {
                Self::Report(item.id, Ack::parse(payload).ok().and_then(|ack| ack.outcome).unwrap_or_default())
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Due,
    /// Its acknowledgement is likely to come by this time.
    Expected(Instant),
    /// It is not due again yet.
    Resting,
    Acknowledged,
}

/// For one log.
#[derive(Default)]
pub struct Acks {
    state: Mutex<State>,
    /// An acknowledgement has come.
    pub news: Notify,
}

#[derive(Default)]
struct State {
    awaited: HashMap<Name, Awaited>,
    /// The messages, or the reports on them, of which a consumer may have had a part or all. It outlasts `awaited`.
    published: BTreeMap<FlowId, Ranges>,
    topics: HashMap<String, Allowance>,
    /// When each kind last had an acknowledgement, and when what it acknowledged was last published.
    progress: HashMap<Kind, (Instant, Instant)>,
    swept_at: Option<Instant>,
}

struct Awaited {
    /// Without its body.
    item: Item,
    topic: String,
    first_at: Instant,
    last_at: Instant,
    /// When its first part left, until its last has.
    pass_began: Option<Instant>,
    /// Until when its next part waits for the one before to be acknowledged, so that a file cannot flood a slow consumer.
    pause_until: Option<Instant>,
    /// How often its last part has left.
    passes: u32,
    has_left_whole: bool,
    wait: Duration,
    /// The bytes that a consumer has acknowledged.
    had: Ranges,
    is_acknowledged: bool,
}

impl Acks {
    /// An acknowledgement of something that is not awaited changes nothing.
    pub fn hear(&self, ack: &Ack, now: Instant) {
        let State { awaited, topics, progress, .. } = &mut *self.state();
        for name in ack.names() {
            let Some(it) = awaited.get_mut(&name).and_then(|it| it.hear(ack).then_some(it)) else { continue };
            progress.insert(it.item.kind(), (now, it.last_at));
            topics.get_mut(&it.topic).into_iter().for_each(|allowance| allowance.handle_answer(now));
            self.news.notify_one();
        }
    }

    pub fn standing(&self, item: &Item, topic: &str, now: Instant) -> Standing {
        let state = &mut *self.state();
        let (has_published, allowance) = (state.has_published(item), state.topics.get_mut(topic));
        let is_silent = allowance.as_ref().is_some_and(|it| it.is_silent);
        let repeat =
            || if allowance.is_none_or(|it| it.allows(item.id, now)) { Standing::Due } else { Standing::Resting };
        match state.awaited.get(&Name::of(item)) {
            None if has_published => repeat(),
            None => Standing::Due,
            Some(it) if it.is_acknowledged => Standing::Acknowledged,
            Some(it) if it.pass_began.is_some() => match it.pause_until.filter(|&until| now < until) {
                Some(until) => Standing::Expected(until),
                None => Standing::Due,
            },
            Some(it) => match it.waits_since(&state.progress) {
                since if now < since + EXPECTED_FOR && !is_silent => Standing::Expected(since + EXPECTED_FOR),
                since if now < since + it.wait => Standing::Resting,
                _ => repeat(),
            },
        }
    }

    /// Call it before a publication leaves, since the consumer's answer can pass the broker's. Returns whether this is the
    /// first of the item that a consumer can have had.
    pub fn expect(&self, item: &Item, topic: &str, part: Option<Range<u64>>, is_last: bool, now: Instant) -> bool {
        let (state, name) = (&mut *self.state(), Name::of(item));
        let is_first = !state.has_published(item) && !state.awaited.contains_key(&name);
        if item.kind() == Kind::Skipped {
            // A consumer may answer the notice with its `id` alone, and never have had the message.
            state.awaited.remove(&Name::Message(item.id));
        } else {
            state.published.entry(item.id.flow).or_default().insert_one(item.id.seq);
        }
        let it = state.awaited.entry(name).or_insert_with(|| Awaited::new(item, topic, now));
        let allowance = state.topics.entry(topic.to_owned()).or_insert_with(|| Allowance::new(now));
        if !is_first && it.pass_began.is_none() {
            allowance.spend(item.id, now);
        }
        let is_first_part = part.as_ref().is_none_or(|part| part.start == 0);
        it.has_left_whole |= part.is_none();
        // The first part finds out whether the consumer acknowledges parts as they come, or only once it has them all.
        let goes_by_parts = !it.had.is_empty();
        it.pause_until = (goes_by_parts || is_first_part).then_some(now + EXPECTED_FOR);
        let began = *it.pass_began.get_or_insert(now);
        if is_last {
            let rest = if goes_by_parts { Duration::ZERO } else { REST_PER_PASS * (now - began) };
            it.wait = LONGEST_WAIT.min(FIRST_WAIT * (1 << it.passes.min(8))) + rest;
            (it.pass_began, it.passes, it.last_at) = (None, it.passes + 1, now);
        }
        is_first
    }

    /// The broker says that it has passed the publication to nobody. `was_first` is what [`Self::expect`] returned.
    pub fn withdraw(&self, item: &Item, was_first: bool, now: Instant) {
        if was_first {
            self.forget(item);
        } else if let Some(it) = self.state().awaited.get_mut(&Name::of(item)) {
            (it.pass_began, it.pause_until, it.last_at) = (Some(now), None, now);
        }
    }

    pub fn forget(&self, item: &Item) {
        let state = &mut *self.state();
        state.awaited.remove(&Name::of(item));
        if let Some(seqs) = state.published.get_mut(&item.id.flow).filter(|_| item.kind() != Kind::Skipped) {
            seqs.remove(item.id.seq..item.id.seq + 1);
        }
    }

    pub fn may_have_published(&self, id: MessageId) -> bool {
        self.state().published.get(&id.flow).is_some_and(|seqs| seqs.contains(id.seq))
    }

    /// How long ago the item was first published, if this would be a repeat.
    pub fn unanswered_for(&self, item: &Item, now: Instant) -> Option<Duration> {
        self.state().awaited.get(&Name::of(item)).filter(|it| it.pass_began.is_none()).map(|it| now - it.first_at)
    }

    /// The first byte from `offset` on that no consumer has acknowledged.
    pub fn first_lacked(&self, item: &Item, offset: u64) -> u64 {
        let state = self.state();
        let had = state.awaited.get(&Name::of(item)).and_then(|it| it.had.iter().find(|had| had.contains(&offset)));
        had.map_or(offset, |had| had.end)
    }

    /// What a consumer has acknowledged of a message, unless that is nothing or all.
    pub fn parts_had(&self, item: &Item) -> Option<Vec<Range<u64>>> {
        let state = self.state();
        let (it, Content::Message(message, _)) = (state.awaited.get(&Name::Message(item.id))?, &item.content) else {
            return None;
        };
        (1..message.len).contains(&it.had.count()).then(|| it.had.iter().collect())
    }

    /// Takes what [`Self::parts_had`] gave in an earlier start.
    pub fn resume(&self, item: &Item, topic: &str, had: &[Range<u64>], now: Instant) {
        let state = &mut *self.state();
        state.published.entry(item.id.flow).or_default().insert_one(item.id.seq);
        let resumed =
            || Awaited { had: had.iter().cloned().collect(), pass_began: Some(now), ..Awaited::new(item, topic, now) };
        state.awaited.entry(Name::of(item)).or_insert_with(resumed);
    }

    /// The items of the node's log that have been acknowledged, and not yet forgotten.
    pub fn acknowledged(&self, now: Instant) -> Vec<Item> {
        let State { awaited, progress, swept_at, .. } = &mut *self.state();
        if swept_at.is_none_or(|at| now >= at + LONGEST_WAIT) {
            *swept_at = Some(now);
            awaited.retain(|_, it| {
                // A file would start over after each outage.
                let has_answers = if it.is_acknowledged { it.is_of_the_log() } else { !it.had.is_empty() };
                has_answers || now < it.waits_since(progress) + it.wait + FORGOTTEN_AFTER
            });
        }
        awaited.values().filter(|it| it.is_acknowledged && it.is_of_the_log()).map(|it| it.item.clone()).collect()
    }

    /// Nothing waits any more. But the node may only be withholding a message, which must never pass for unpublished.
    pub fn clear(&self) {
        let state = &mut *self.state();
        state.published.retain(|_, seqs| !seqs.is_empty());
        *state = State { published: std::mem::take(&mut state.published), ..State::default() };
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it is held")
    }
}

impl State {
    fn has_published(&self, item: &Item) -> bool {
        item.kind() != Kind::Skipped && self.published.get(&item.id.flow).is_some_and(|seqs| seqs.contains(item.id.seq))
    }
}

impl Awaited {
    fn new(item: &Item, topic: &str, now: Instant) -> Self {
        Self {
            item: item.without_body(),
            topic: topic.to_owned(),
            first_at: now,
            last_at: now,
            pass_began: None,
            pause_until: None,
            passes: 0,
            has_left_whole: false,
            wait: FIRST_WAIT,
            had: Ranges::default(),
            is_acknowledged: false,
        }
    }

    /// Returns whether that was news.
    fn hear(&mut self, ack: &Ack) -> bool {
        let before = (self.is_acknowledged, self.had.count());
        self.is_acknowledged |= match (ack.offset, &self.item.content) {
            (Some(offset), Content::Message(message, _)) => {
                ack.end.filter(|&end| offset < end && end <= message.len).inspect(|&end| self.had.insert(offset..end));
                self.pause_until.take_if(|_| self.had.count() > before.1);
                self.had.count() == message.len && self.passes > 0
            }
            (Some(_), _) => false,
            (None, _) => self.has_left_whole,
        };
        before != (self.is_acknowledged, self.had.count())
    }

    /// While a consumer works through what was published before this, it is most likely still queued, and not lost.
    fn waits_since(&self, progress: &HashMap<Kind, (Instant, Instant)>) -> Instant {
        let earlier = progress.get(&self.item.kind()).filter(|(_, published_at)| *published_at <= self.last_at);
        earlier.map_or(self.last_at, |&(heard_at, _)| heard_at.max(self.last_at))
    }

    fn is_of_the_log(&self) -> bool {
        self.item.leftover.is_none() && self.item.kind() != Kind::Skipped
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::{Delivery, Entry, Outcome, Report};
    use serde_json::{Value, json};

    use super::*;
    use crate::clock::Moment;
    use crate::mqtt::allowance::LEAST_REPEATS;

    fn id(seq: u64) -> MessageId {
        format!("2-1-reading-00c0ffee1234-{seq}").parse().unwrap()
    }

    fn message(seq: u64, len: u64) -> Item {
        let (age, lifetime) = (Duration::ZERO, Duration::from_secs(600));
        let message = Delivery {
            id: id(seq),
            len,
            body: None,
            hops: 1,
            age,
            lifetime,
            later_start: None,
            source_date_s: None,
            prior_age: None,
            name: None,
            health: None,
            may_be_older: false,
        };
        Item::of_entry(Entry::Message(message), None, Moment(0))
    }

    fn hear(acks: &Acks, ack: &Value, now: Instant) {
        acks.hear(&Ack::parse(ack.to_string().as_bytes()).unwrap(), now);
    }

    #[test]
    fn a_message_in_parts_is_acknowledged_only_once_no_part_is_missing() {
        let (acks, file, now) = (Acks::default(), message(0, 300), Instant::now());
        acks.expect(&file, "bulk", Some(0..100), false, now);
        hear(&acks, &json!({ "id": id(0) }), now);
        acks.expect(&file, "bulk", Some(100..200), false, now);
        acks.expect(&file, "bulk", Some(200..300), true, now);
        let part = |offset: u64, end: Option<u64>| json!({ "id": id(0), "offset": offset, "end": end });
        for ack in [part(0, Some(100)), part(200, Some(300)), part(100, None), part(100, Some(301))] {
            hear(&acks, &ack, now);
        }
        assert_eq!((acks.acknowledged(now).len(), acks.first_lacked(&file, 0)), (0, 100));
        // A late answer to a shorter part, from before a restart.
        hear(&acks, &part(100, Some(150)), now);
        assert_eq!((acks.acknowledged(now).len(), acks.first_lacked(&file, 0)), (0, 150));
        hear(&acks, &part(100, Some(200)), now);
        assert_eq!(acks.standing(&file, "bulk", now), Standing::Acknowledged);
    }

    #[test]
    fn a_file_goes_on_from_its_acknowledged_parts_after_a_long_outage() {
        let (acks, file, now) = (Acks::default(), message(0, 200), Instant::now());
        acks.expect(&file, "bulk", Some(0..100), false, now);
        hear(&acks, &json!({ "id": id(0), "offset": 0, "end": 100 }), now);
        let later = now + 60 * FORGOTTEN_AFTER;
        assert_eq!((acks.acknowledged(later).len(), acks.first_lacked(&file, 0)), (0, 100));
        acks.expect(&file, "bulk", Some(100..200), true, later);
        hear(&acks, &json!({ "id": id(0), "offset": 100, "end": 200 }), later);
        assert_eq!(acks.acknowledged(later).len(), 1);
    }

    #[test]
    fn an_answer_to_one_report_or_a_notice_stands_for_nothing_else() {
        let (acks, now) = (Acks::default(), Instant::now());
        let report = Item::of_report(Report::new(id(0), Outcome::Delivered), None);
        acks.expect(&report, "report", None, true, now);
        acks.expect(&message(1, 5), "reading", None, true, now);
        hear(&acks, &json!({ "id": id(0), "outcome": "overdue" }), now);
        hear(&acks, &json!({ "id": id(0) }), now);
        hear(&acks, &json!({ "id": id(1), "skipped": true }), now);
        assert!(acks.acknowledged(now).is_empty());
        hear(&acks, &json!({ "id": id(0), "outcome": "delivered", "offset": null, "skipped": null }), now);
        acks.hear(&Ack::parse(format!("{}\n", id(1)).as_bytes()).unwrap(), now);
        assert_eq!(acks.acknowledged(now).len(), 2);
    }

    #[test]
    fn a_bare_id_that_may_answer_a_notice_does_not_deliver_its_message() {
        let (acks, now) = (Acks::default(), Instant::now());
        let notice = Item::of_entry(Entry::Skipped(id(0)), None, Moment(0));
        acks.expect(&message(0, 5), "reading", None, true, now);
        acks.expect(&notice, "skipped", None, true, now);
        hear(&acks, &json!({ "id": id(0) }), now);
        assert!(acks.acknowledged(now).is_empty());
        assert_eq!(acks.standing(&notice, "skipped", now), Standing::Acknowledged);
    }

    #[test]
    fn an_acknowledged_repeat_does_not_hold_back_the_others_that_were_lost() {
        let (acks, began) = (Acks::default(), Instant::now());
        let (lost, later) = ([message(0, 5), message(1, 5)], began + LONGEST_WAIT);
        lost.iter().for_each(|item| _ = acks.expect(item, "reading", None, true, began));
        acks.expect(&lost[0], "reading", None, true, later);
        hear(&acks, &json!({ "id": id(0) }), later);
        assert_eq!(acks.standing(&lost[1], "reading", later), Standing::Due);
    }

    #[test]
    fn messages_that_nobody_answers_leave_a_later_one_its_repeats() {
        let (acks, began, mut repeats) = (Acks::default(), Instant::now(), [0; 101]);
        let readings: Vec<_> = (0..=100).map(|seq| message(seq, 5)).collect();
        readings.iter().for_each(|item| _ = acks.expect(item, "reading", None, true, began));
        for now in (0..300).map(|seconds| began + Duration::from_secs(seconds)) {
            for item in readings.iter().filter(|item| acks.standing(item, "reading", now) == Standing::Due) {
                acks.expect(item, "reading", None, true, now);
                repeats[item.id.seq as usize] += 1;
            }
            acks.acknowledged(now);
        }
        assert!(repeats.iter().all(|count| (4..=6).contains(count)), "{repeats:?}");
    }

    #[test]
    #[should_panic(expected = "it waits for the others' turns")]
    fn a_message_that_was_missed_is_repeated_in_time_behind_1200_that_nobody_answers() {
        let (acks, began) = (Acks::default(), Instant::now());
        let readings: Vec<_> = (0..=1200).map(|seq| message(seq, 5)).collect();
        readings.iter().for_each(|item| _ = acks.expect(item, "reading", None, true, began));
        let is_repeated = (0..30).map(|seconds| began + Duration::from_secs(seconds)).any(|now| {
            let due = readings.iter().filter(|item| acks.standing(item, "reading", now) == Standing::Due);
            due.inspect(|item| _ = acks.expect(item, "reading", None, true, now)).any(|item| item.id == id(1200))
        });
        assert!(is_repeated, "it waits for the others' turns");
    }

    /// How many publications 500 readings take in ten minutes, if a consumer answers one in every `pace`.
    fn publications(pace: Option<Duration>) -> usize {
        let (acks, began, mut count) = (Acks::default(), Instant::now(), 0);
        let mut left: Vec<_> = (0..500).rev().map(|seq| message(seq, 5)).collect();
        for now in (0..600).map(|seconds| began + Duration::from_secs(seconds)) {
            for item in left.iter().rev().filter(|item| acks.standing(item, "reading", now) == Standing::Due) {
                acks.expect(item, "reading", None, true, now);
                count += 1;
            }
            if let Some(item) =
                pace.filter(|pace| (now - began).as_secs() % pace.as_secs() == 0).and_then(|_| left.pop())
            {
                hear(&acks, &json!({ "id": item.id }), now);
            }
            acks.acknowledged(now).iter().for_each(|item| acks.forget(item));
        }
        count
    }

    #[test]
    fn a_slow_consumer_is_sent_no_repeats_and_an_absent_one_few() {
        assert_eq!(publications(Some(Duration::from_secs(1))), 500);
        assert_eq!(publications(None), 500 + 60 * LEAST_REPEATS as usize);
    }
}
