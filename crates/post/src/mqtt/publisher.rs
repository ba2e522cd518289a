//! Offers items to consumers through the broker, in waves that are small enough for the link to carry in a few seconds.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{MAX_INLINE_BYTES, Reply, Request};
use embermesh_bundle::MessageId;
use tokio::time::{Instant, timeout_at};

use super::acks::{Acks, Standing};
use super::items::{Content, Item, Kind, Source, part};
use super::leftovers::Leftovers;
use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::clock::Moment;
use crate::picture::{Log, Picture};
use crate::troubles::Part;

const FIRST_WAVE_BYTES: usize = 128 << 10;
/// A wave counts only once all of it has been answered.
const LEAST_WAVE_BYTES: usize = 1 << 10;
const MOST_WAVE_BYTES: usize = 1 << 20;
/// A wave that takes less than this may double, and one that takes twice as long shrinks.
const WAVE_TIME: Duration = Duration::from_millis(2500);
/// Parts shrink with the waves down to this, and further only for a broker's limit.
const SMALL_PART_BYTES: usize = 4 << 10;
const LEAST_PART_BYTES: usize = 256;
const MOST_NOTICES: usize = 10_000;
const UNHEARD_REST: Duration = Duration::from_secs(1);
/// A broker may hang up on what it refuses, and most likely refuses the same kind for every node. So the whole kind rests.
const KIND_REST: Duration = Duration::from_secs(3);
/// Longer, so that the topics of a kind that have not been refused get their turn.
const REFUSED_REST: Duration = Duration::from_secs(6);
/// The broker drops a publication after this, so that repeats do not fill an absent consumer's queue.
const HELD_FOR: Duration = Duration::from_secs(30);
/// A broker counts whole seconds, and may hold a publication for nearly one more than it was told.
const BROKERS_TICK: Duration = Duration::from_secs(1);
/// A repeat after this long shows in the status.
const UNANSWERED_SHOWN_AFTER: Duration = Duration::from_secs(5);

/// It outlasts a connection.
pub struct Publisher {
    post: Post,
    log: Log,
    root: String,
    may_drop: Vec<Kind>,
    wave_bytes: usize,
    largest_taken: HashMap<Kind, usize>,
    pub acks: Arc<Acks>,
    pub leftovers: Leftovers,
    /// How far each message that goes in parts has come since its first part last left.
    offsets: HashMap<MessageId, u64>,
    /// The topics that are not to be tried again yet.
    resting_until: HashMap<String, Instant>,
    /// When each kind, and each topic that has not been taken since, was last refused.
    kind_refused_at: HashMap<Kind, Instant>,
    refused_at: HashMap<String, Instant>,
    /// How many publications have had a subscriber, in all and when each topic of `skipped` notices first had none.
    heard: u64,
    heard_before: HashMap<String, u64>,
}

struct Publication {
    payload: Vec<u8>,
    /// Which bytes of the body it has, unless it has the whole.
    part: Option<Range<u64>>,
    /// Where the next part begins, if this is not the last.
    more_from: Option<u64>,
}

impl Publisher {
    pub fn new(post: Post, log: Log, root: &str, may_drop: Vec<Kind>, acks: Arc<Acks>, folder: &Path) -> Self {
        Self {
            leftovers: Leftovers::new(post.clone(), log, folder),
            post,
            log,
            root: root.to_owned(),
            may_drop,
            wave_bytes: FIRST_WAVE_BYTES,
            largest_taken: HashMap::new(),
            acks,
            offsets: HashMap::new(),
            resting_until: HashMap::new(),
            kind_refused_at: HashMap::new(),
            refused_at: HashMap::new(),
            heard: 0,
            heard_before: HashMap::new(),
        }
    }

    pub fn pass(&mut self, item: &mut Item) {
        item.is_taken = true;
        self.acks.forget(item);
        self.leftovers.pass(item);
        self.offsets.remove(&item.id);
        self.post.with(|picture, _| picture.parts_had.remove(&item.id));
    }

    /// Saves which parts of a message are acknowledged, or after a restart recalls that.
    fn keep_parts(&self, item: &Item, topic: &str, now: Moment) {
        let (Some(left), had) = (item.time_left(now), self.acks.parts_had(item)) else { return };
        self.post.with(|Picture { parts_had, .. }, _| match (had, parts_had.get(&item.id)) {
            (Some(had), saved) if saved.is_none_or(|(saved, _)| *saved != had) => {
                parts_had.insert(item.id, (had, now.plus(left)));
                let ended: Vec<_> = parts_had.iter().filter(|(_, (_, end))| *end < now).map(|(&id, _)| id).collect();
                ended.iter().for_each(|id| _ = parts_had.remove(id));
            }
            (None, Some((saved, _))) => self.acks.resume(item, topic, saved, Instant::now()),
            _ => {}
        });
    }

    /// Nothing waits any more.
    pub fn handle_drained(&mut self) {
        self.offsets.clear();
        self.acks.clear();
        self.heard_before.clear();
        self.post.troubles.end(Part::Publishing(self.log));
        self.post.troubles.end(Part::Unheard(self.log));
    }

    /// Publishes, and waits for acknowledgements, until the time is up. Returns sooner, with false, if nothing more of
    /// `items` can go or is likely to be acknowledged for now.
    pub async fn offer(&mut self, broker: &Broker, items: &mut [Item], until: Instant) -> Result<bool> {
        loop {
            let (due, expected_by) = self.due(items);
            if !self.publish_wave(broker, items, due).await? {
                let Some(expected_by) = expected_by else { return Ok(false) };
                let _ = timeout_at(expected_by.min(until), self.acks.news.notified()).await;
            }
            if Instant::now() >= until {
                // An acknowledgement that was expected for the whole of the time will not come soon.
                let (due, expected_by) = self.due(items);
                return Ok(!due.is_empty() || expected_by.is_some());
            }
        }
    }

    /// Returns whether anything went.
    async fn publish_wave(&mut self, broker: &Broker, items: &mut [Item], due: Vec<(usize, String)>) -> Result<bool> {
        let (began, mut wave, mut bytes) = (Instant::now(), Vec::new(), 0);
        for (index, topic) in due {
            let item = &items[index];
            // The repeats before it may have used up its topic's allowance.
            if self.acks.standing(item, &topic, Instant::now()) != Standing::Due {
                continue;
            }
            let Some(Publication { payload, part, more_from }) = self.next_of(broker, item, &topic).await else {
                continue;
            };
            // What may be refused goes alone, since a broker that hangs up on it can lose its answers to the others.
            let is_untried = self.largest_taken.get(&item.kind()).is_none_or(|&most| payload.len() > most);
            if !wave.is_empty() && (is_untried || bytes + payload.len() > self.wave_bytes) {
                break;
            } else if !broker.may_fit(&topic, &payload) {
                // Its settings may be mended by the next try.
                broker.forget_refusals();
                self.rest(item, topic, Verdict::TooLarge);
                continue;
            }
            bytes += payload.len();
            self.show_if_unanswered(item);
            let is_first = self.acks.expect(item, &topic, part, more_from.is_none(), Instant::now());
            let (len, sent) = (payload.len(), broker.publish_for(self.held_for(item), &topic, payload));
            wave.push((index, more_from, is_first, len, sent, topic));
            if is_untried {
                break;
            }
        }
        if wave.is_empty() {
            return Ok(false);
        }
        // This stands if the connection ends first.
        let allowed_bytes = self.wave_bytes;
        if bytes > LEAST_WAVE_BYTES {
            self.wave_bytes = LEAST_WAVE_BYTES.max(bytes / 4);
        }
        for (index, more_from, is_first, len, sent, topic) in wave {
            let verdict = sent.await?;
            if verdict != Verdict::Taken {
                self.acks.withdraw(&items[index], is_first, Instant::now());
            }
            let largest = self.largest_taken.entry(items[index].kind()).or_default();
            *largest = if verdict.is_taken() { len.max(*largest) } else { 0 };
            self.note(&mut items[index], topic, more_from, verdict);
        }
        self.wave_bytes = next_wave_bytes(allowed_bytes, bytes, began.elapsed());
        Ok(true)
    }

    /// How long the broker may hold a publication for a consumer that is away.
    fn held_for(&self, item: &Item) -> Option<Duration> {
        let left = item.time_left(self.post.now()).map(|left| left.saturating_sub(BROKERS_TICK));
        match left {
            _ if self.may_drop.contains(&item.kind()) => left,
            Some(left) if item.kind() == Kind::Task => Some(left.min(HELD_FOR)),
            _ => Some(HELD_FOR),
        }
    }

    fn show_if_unanswered(&self, item: &Item) {
        if self.acks.unanswered_for(item, Instant::now()).is_some_and(|waited| waited >= UNANSWERED_SHOWN_AFTER) {
            let (root, kind) = (&self.root, item.kind());
            let fields = if kind == Kind::Report { "`id` and `outcome`" } else { "`id`, and any `offset` and `end`," };
            let trouble = format!(
                "messages wait here, since no consumer acknowledges all of {root}/{kind}/#; have one publish the \
                 {fields} of each on {root}/ack, or add \"{kind}\" to `may_drop`"
            );
            self.post.troubles.begin(Part::Unheard(self.log), trouble);
        }
    }

    pub fn has_due(&mut self, items: &mut [Item]) -> bool {
        !self.due(items).0.is_empty()
    }

    /// Marks what has been acknowledged. Returns the items that can go now, each with its topic, the most urgent first. Also
    /// returns until when more acknowledgements are expected.
    fn due(&mut self, items: &mut [Item]) -> (Vec<(usize, String)>, Option<Instant>) {
        let (now, moment) = (Instant::now(), self.post.now());
        self.resting_until.retain(|_, until| *until > now);
        let (mut due, mut expected_by, mut begun_lines) = (Vec::new(), None, HashSet::new());
        for (index, item) in items.iter_mut().enumerate().filter(|(_, item)| !item.is_taken) {
            if item.line().is_some_and(|line| begun_lines.contains(&line)) || self.leftovers.hold_up(item) {
                continue;
            }
            let topic = item.topic(&self.root);
            self.keep_parts(item, &topic, moment);
            let rest = if self.refused_at.contains_key(&topic) { REFUSED_REST } else { KIND_REST };
            let is_resting = self.resting_until.contains_key(&topic)
                || self.kind_refused_at.get(&item.kind()).is_some_and(|&at| now < at + rest);
            match self.acks.standing(item, &topic, now) {
                Standing::Acknowledged => self.pass(item),
                standing if is_in_turn_notice(item) && (is_resting || standing != Standing::Due) => self.put_by(item),
                Standing::Due if !is_resting && !self.is_too_late(item, moment) => due.push((index, topic)),
                Standing::Expected(by) if item.kind() != Kind::Skipped => expected_by = expected_by.max(Some(by)),
                _ => {}
            }
            begun_lines.extend(item.line().filter(|_| !item.is_taken));
        }
        due.sort_by_key(|(index, topic)| (items[*index].kind(), self.refused_at.get(topic)));
        (due, expected_by)
    }

    /// The node has not been asked since the item was read, and a slow disk can make that long ago. A task is not repeated
    /// once the shortest expiry would outlast it.
    fn is_too_late(&self, item: &Item, now: Moment) -> bool {
        let needed = if self.acks.may_have_published(item.id) { 2 * BROKERS_TICK } else { Duration::ZERO };
        item.kind() == Kind::Task && item.time_left(now).is_some_and(|left| left <= needed)
    }

    /// A consumer of tasks need not want notices, so one waits in the post's folder, where it holds up no task.
    pub fn put_by(&mut self, notice: &mut Item) {
        notice.is_taken = true;
        self.leftovers.pass(notice);
        self.post
            .with(|picture, _| (picture.notices.len() < MOST_NOTICES).then(|| picture.notices.insert(notice.id, ())));
    }

    /// The whole item, or else its next part. `None` if the body is gone.
    async fn next_of(&self, broker: &Broker, item: &Item, topic: &str) -> Option<Publication> {
        // Base64 adds a third.
        let mut most_bytes =
            (MAX_INLINE_BYTES as usize).min(1 << (self.wave_bytes * 3 / 4).ilog2()).max(SMALL_PART_BYTES);
        let source = &self.post.with(|picture, _| Source::of(item.id, picture));
        let whole = item.whole(most_bytes, source, self.post.now());
        let whole = whole.map(|payload| Publication { payload, part: None, more_from: None });
        let Content::Message(message, accepted) = &item.content else { return whole };
        let lacked_from = |offset| Some(self.acks.first_lacked(item, offset)).filter(|&lacked| lacked < message.len);
        let offset = self.offsets.get(&item.id).copied().and_then(lacked_from).or_else(|| lacked_from(0)).unwrap_or(0);
        if offset == 0 && whole.as_ref().is_some_and(|whole| broker.may_fit(topic, &whole.payload)) {
            return whole;
        }
        let mut body = match (&message.body, item.leftover) {
            (Some(body), _) => body.iter().skip(offset as usize).take(most_bytes).copied().collect(),
            (None, Some(_)) => self.leftovers.read_body(item.id, offset, most_bytes).await?,
            (None, None) => {
                let request = Request::ReadBody { id: item.id, offset, max_bytes: most_bytes };
                let Ok(Reply::Body(body)) = self.post.node.call(request).await else { return None };
                body
            }
        };
        loop {
            let payload = part(message, (*accepted, self.post.now()), source, Some(offset), &body);
            // Parts of one size differ by a few bytes, and a hang-up loses the acknowledgements that are on their way.
            if (broker.may_fit(topic, &payload) && !broker.is_like_a_refusal(&payload))
                || most_bytes <= LEAST_PART_BYTES
            {
                let end = offset + body.len() as u64;
                return Some(Publication { payload, part: Some(offset..end), more_from: lacked_from(end) });
            }
            most_bytes /= 2;
            body.truncate(most_bytes);
        }
    }

    fn note(&mut self, item: &mut Item, topic: String, more_from: Option<u64>, verdict: Verdict) {
        match verdict {
            Verdict::Taken => {
                self.heard += 1;
                self.refused_at.remove(&topic);
                self.offsets.remove(&item.id);
                self.offsets.extend(more_from.map(|offset| (item.id, offset)));
                if more_from.is_none() && self.may_drop.contains(&item.kind()) {
                    self.pass(item);
                }
            }
            Verdict::Unheard if self.may_drop(item, &topic) => self.pass(item),
            // The session now knows the limit, so the next try is smaller.
            Verdict::TooLarge => {}
            _ => self.rest(item, topic, verdict),
        }
    }

    fn may_drop(&mut self, item: &Item, topic: &str) -> bool {
        self.may_drop.contains(&item.kind())
            // A notice waits for a consumer, until one shows that it wants only other things.
            || (item.kind() == Kind::Skipped
                && *self.heard_before.entry(topic.to_owned()).or_insert(self.heard) < self.heard)
    }

    fn rest(&mut self, item: &Item, topic: String, verdict: Verdict) {
        let (troubles, root, kind) = (&self.post.troubles, &self.root, item.kind());
        let rest = if verdict == Verdict::Unheard {
            // Whoever subscribes next has none of it.
            self.offsets.remove(&item.id);
            let advice = format!("do so, or add \"{kind}\" to `may_drop`");
            let trouble =
                format!("messages wait here, since nobody has subscribed to all of {root}/{kind}/#; {advice}");
            troubles.begin(Part::Unheard(self.log), trouble);
            UNHEARD_REST
        } else {
            troubles.begin(Part::Publishing(self.log), format!("the broker refuses {topic}: {verdict}"));
            if verdict != Verdict::TooLarge {
                self.kind_refused_at.insert(kind, Instant::now());
                self.refused_at.insert(topic.clone(), Instant::now());
            }
            REFUSED_REST
        };
        self.resting_until.insert(topic, Instant::now() + rest);
    }
}

/// Whether it is a notice that has not been put by.
fn is_in_turn_notice(item: &Item) -> bool {
    item.kind() == Kind::Skipped && (item.next.is_some() || item.leftover.is_some())
}

fn next_wave_bytes(allowed_bytes: usize, sent_bytes: usize, took: Duration) -> usize {
    let next = match took {
        _ if took < WAVE_TIME => allowed_bytes.max(2 * sent_bytes),
        _ if took > 2 * WAVE_TIME && sent_bytes > LEAST_WAVE_BYTES => {
            (sent_bytes as f64 * WAVE_TIME.div_duration_f64(took)) as usize
        }
        _ => allowed_bytes,
    };
    next.clamp(LEAST_WAVE_BYTES, MOST_WAVE_BYTES)
}
