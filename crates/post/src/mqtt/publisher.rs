//! Offers items to the broker in waves, each small enough for the link to carry in a few seconds.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{MessageId, Ranges};
use embermesh_node::api::{MAX_INLINE_BYTES, Reply, Request};
use tokio::time::Instant;

use super::checkpoints::Checkpoints;
use super::copies::{Copies, discard, numbers_of};
use super::items::{Content, Item, Kind, Line, part};
use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::picture::Log;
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

/// It outlasts a connection.
pub struct Publisher {
    post: Post,
    log: Log,
    root: String,
    may_drop: Vec<Kind>,
    wave_bytes: usize,
    largest_taken: HashMap<Kind, usize>,
    checkpoints: Checkpoints,
    pub copies: Copies,
    /// The lines in which a replay has left something, so that nothing later may go.
    pub held_up: HashSet<Line>,
    /// The numbers that copies have had.
    numbered: Ranges,
    /// The messages of which the broker may have passed on a part or all, though they do not count as taken.
    unsure: HashSet<MessageId>,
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
    /// Where the next part begins, if this is not the last.
    more_from: Option<u64>,
}

impl Publisher {
    pub fn new(post: Post, log: Log, root: &str, may_drop: Vec<Kind>, mark_prefix: &str, folder: &Path) -> Self {
        let (checkpoints, is_new) = Checkpoints::new(post.clone(), log, mark_prefix);
        is_new.then(|| discard(folder, log));
        let (copies, numbered) = (Copies::new(post.clone(), log, folder), checkpoints.named());
        let (largest_taken, unsure, resting_until, heard, heard_before) = Default::default();
        let (root, wave_bytes) = (root.to_owned(), FIRST_WAVE_BYTES);
        let (kind_refused_at, refused_at) = Default::default();
        Self {
            post,
            log,
            root,
            may_drop,
            wave_bytes,
            largest_taken,
            checkpoints,
            copies,
            held_up: HashSet::new(),
            numbered,
            unsure,
            resting_until,
            kind_refused_at,
            refused_at,
            heard,
            heard_before,
        }
    }

    /// For the start of a connection. Returns the numbers of the copies that the broker is owed.
    pub async fn rewind(&mut self, broker: &Broker) -> Result<Ranges> {
        self.numbered.add(&self.copies.numbers().await.unwrap_or_default());
        self.checkpoints.rewind(broker).await?;
        Ok(self.numbered.without(&self.checkpoints.had))
    }

    /// Copies what the broker has taken of `items`. Only then may they be acknowledged.
    pub async fn keep_copies(&self, items: &[Item]) {
        self.copies.keep(items, &self.checkpoints.offsets, self.checkpoints.saved()).await;
    }

    /// The broker has the item, or is not to have it.
    pub fn pass(&mut self, item: &mut Item) {
        item.is_taken = true;
        item.copy.into_iter().for_each(|number| self.checkpoints.had.insert_one(number));
    }

    /// These have no copies. Should a folder come back with them, they would be out of turn.
    pub fn write_off(&mut self, numbers: &Ranges) {
        self.checkpoints.had.add(numbers);
    }

    pub fn may_have_published(&self, id: MessageId) -> bool {
        self.unsure.contains(&id)
    }

    /// Nothing waits any more.
    pub fn handle_drained(&mut self) {
        self.checkpoints.offsets.clear();
        self.unsure.clear();
        self.heard_before.clear();
        self.post.troubles.end(Part::Publishing(self.log));
        self.post.troubles.end(Part::Unheard(self.log));
    }

    /// Publishes until the time is up. Returns sooner, with false, if nothing more of `items` can go for now.
    pub async fn offer(&mut self, broker: &Broker, items: &mut [Item], until: Instant) -> Result<bool> {
        loop {
            let (began, mut wave, mut bytes) = (Instant::now(), Vec::new(), 0);
            for (index, topic) in self.due(items) {
                let Some(publication) = self.next_of(broker, &items[index], &topic).await else { continue };
                let Publication { payload, more_from } = publication;
                // What may be refused goes alone, since a broker that hangs up on it can lose its answers to the others.
                let is_untried = self.largest_taken.get(&items[index].kind()).is_none_or(|&most| payload.len() > most);
                if !wave.is_empty() && (is_untried || bytes + payload.len() > self.wave_bytes) {
                    break;
                } else if !broker.may_fit(&topic, &payload) {
                    // Its settings may be mended by the next try.
                    broker.forget_refusals();
                    self.rest(&items[index], topic, Verdict::TooLarge);
                    continue;
                }
                bytes += payload.len();
                let is_first_try =
                    matches!(items[index].content, Content::Message(..)) && self.unsure.insert(items[index].id);
                wave.push((index, more_from, is_first_try, payload.len(), broker.publish(&topic, payload), topic));
                if is_untried {
                    break;
                }
            }
            if wave.is_empty() {
                return Ok(false);
            }
            let marked = self.checkpoints.send_mark(broker);
            // This stands if the connection ends first.
            let allowed_bytes = self.wave_bytes;
            if bytes > LEAST_WAVE_BYTES {
                self.wave_bytes = LEAST_WAVE_BYTES.max(bytes / 4);
            }
            for (index, more_from, is_first_try, len, sent, topic) in wave {
                let verdict = sent.await?;
                if if verdict == Verdict::Taken { more_from.is_none() } else { is_first_try } {
                    self.unsure.remove(&items[index].id);
                }
                let largest = self.largest_taken.entry(items[index].kind()).or_default();
                *largest = if verdict.is_taken() { len.max(*largest) } else { 0 };
                self.note(&mut items[index], topic, more_from, verdict);
            }
            self.checkpoints.add(marked.await?);
            self.wave_bytes = next_wave_bytes(allowed_bytes, bytes, began.elapsed());
            if Instant::now() >= until {
                return Ok(true);
            }
        }
    }

    pub fn has_due(&mut self, items: &mut [Item]) -> bool {
        !self.due(items).is_empty()
    }

    /// The items that can go now, each with its topic, the most urgent first.
    fn due(&mut self, items: &mut [Item]) -> Vec<(usize, String)> {
        let (now, moment) = (Instant::now(), self.post.now());
        self.resting_until.retain(|_, until| *until > now);
        let (mut due, mut begun_lines) = (Vec::new(), HashSet::new());
        for (index, item) in items.iter_mut().enumerate().filter(|(_, item)| !item.is_taken) {
            let topic = item.topic(&self.root);
            let rest = if self.refused_at.contains_key(&topic) { REFUSED_REST } else { KIND_REST };
            let is_resting = self.resting_until.contains_key(&topic)
                || self.kind_refused_at.get(&item.kind()).is_some_and(|&at| now < at + rest);
            if item.line().is_some_and(|line| begun_lines.contains(&line) || self.held_up.contains(&line)) {
                continue;
            } else if is_resting && item.kind() == Kind::Skipped && item.next.is_some() {
                self.put_by(item);
                continue;
            }
            begun_lines.extend(item.line());
            // The node has not been asked since the item was read, and a slow disk can make that long ago.
            let is_over = item.kind() == Kind::Task && !item.is_alive(moment);
            due.extend((!is_resting && !is_over).then_some((index, topic)));
        }
        due.sort_by_key(|(index, topic)| (items[*index].kind(), self.refused_at.get(topic)));
        due
    }

    /// A consumer of tasks need not want notices, so one waits in the post's folder, where it holds up no task.
    fn put_by(&self, notice: &mut Item) {
        notice.is_taken = true;
        self.post
            .with(|picture, _| (picture.notices.len() < MOST_NOTICES).then(|| picture.notices.insert(notice.id, ())));
    }

    /// The whole item, or else its next part. `None` if the body is gone.
    async fn next_of(&self, broker: &Broker, item: &Item, topic: &str) -> Option<Publication> {
        // Base64 adds a third.
        let mut most_bytes =
            (MAX_INLINE_BYTES as usize).min(1 << (self.wave_bytes * 3 / 4).ilog2()).max(SMALL_PART_BYTES);
        let offset = self.checkpoints.offsets.get(&item.id).copied().unwrap_or(0);
        let whole = item.whole(most_bytes, self.post.now()).map(|payload| Publication { payload, more_from: None });
        let Content::Message(message, accepted) = &item.content else { return whole };
        if offset == 0 && whole.as_ref().is_some_and(|whole| broker.may_fit(topic, &whole.payload)) {
            return whole;
        }
        let mut body = match (&message.body, item.copy) {
            (Some(body), _) => body.iter().skip(offset as usize).take(most_bytes).copied().collect(),
            (None, Some(_)) => self.copies.read_body(item.id, offset, most_bytes).await?,
            (None, None) => {
                let request = Request::ReadBody { id: item.id, offset, max_bytes: most_bytes };
                let Ok(Reply::Body(body)) = self.post.node.call(request).await else { return None };
                body
            }
        };
        loop {
            let payload = part(message, *accepted, self.post.now(), Some(offset), &body);
            if broker.may_fit(topic, &payload) || most_bytes <= LEAST_PART_BYTES {
                let more_from = Some(offset + body.len() as u64).filter(|&end| end < message.len);
                return Some(Publication { payload, more_from });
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
                self.checkpoints.offsets.remove(&item.id);
                self.checkpoints.offsets.extend(more_from.map(|offset| (item.id, offset)));
                if more_from.is_none() {
                    item.copy = item.copy.or_else(|| Some(self.next_number(item.kind())));
                    self.pass(item);
                }
            }
            Verdict::Unheard if self.may_drop(item, &topic) => self.pass(item),
            // The session now knows the limit, so the next try is smaller.
            Verdict::TooLarge => {}
            _ => self.rest(item, topic, verdict),
        }
    }

    fn next_number(&mut self, kind: Kind) -> u64 {
        let all = numbers_of(kind);
        let number = self.numbered.intersection(&all.clone().into()).last().map_or(all.start, |last| last + 1);
        self.numbered.insert_one(number);
        number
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
            self.checkpoints.offsets.remove(&item.id);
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
