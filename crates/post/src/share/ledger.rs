//! The newest version of each fact, and how much of each writer's work that amounts to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use embermesh_bundle::{MessageId, NodeId, Wire};
use embermesh_client::json::Base64;

use super::fact::{Fact, Key, Start, Topic, Value, Writer};
use crate::clock::Moment;
use crate::picture::alerts::{MOST_ALERTS, MOST_WAITING_ALERTS};
use crate::picture::tasks::MOST_TASKS;
use crate::shelf::{Row, Which, json};

/// In Base64, this fits one of the shelf's records.
const ROW_BYTES: usize = 512 << 10;
/// A group that was removed can come back from a post that has been away for more removals than this.
const MOST_REMOVALS: usize = 10_000;
/// Their places among the kinds that are bounded.
const ACKNOWLEDGEMENTS: usize = 1;
const TASKS: usize = 2;

/// For each writer, the number up to which a post has every fact, or one that outranks it.
pub type Claims = BTreeMap<Writer, u64>;

#[derive(Default)]
pub struct Ledger {
    /// Absent at a node that shares nothing.
    pub(super) me: Option<(NodeId, Start)>,
    /// The post's clock may have left out time off before this.
    pub unsure_before: Option<Moment>,
    /// Each with its turn, which says in what order facts came to this start.
    facts: BTreeMap<Key, (u64, Fact)>,
    by_turn: BTreeMap<(Topic, u64), Key>,
    last_turn: u64,
    /// The turn of this post's last fact that others should not wait for.
    pub(super) last_pressing: u64,
    /// Only the writers of facts that still stand, so restarts do not add up.
    writers: BTreeMap<Writer, Tally>,
    /// The kinds of fact that would grow without end.
    bounded: [Bounded; 4],
    /// In place of [`MOST_TASKS`], where memory is short.
    pub(crate) most_tasks: Option<usize>,
    /// Those whose facts have made way for others, and that the picture may still show.
    pub(super) dropped_tasks: Vec<MessageId>,
    unsaved: BTreeSet<Key>,
    unsaved_writers: BTreeSet<Writer>,
    /// The facts that have more than one row on the shelf.
    row_counts: BTreeMap<Key, usize>,
}

#[derive(Default)]
struct Tally {
    claimed: u64,
    facts: u64,
}

/// The facts of one kind, by age. Alerts are kept apart by source, so that one noisy sensor cannot push out another's fire.
#[derive(Default)]
struct Bounded {
    by_source: BTreeMap<Option<NodeId>, BTreeSet<(u64, Key)>>,
    count: usize,
}

impl Bounded {
    fn beside(&mut self, fact: &Fact) -> &mut BTreeSet<(u64, Key)> {
        let source = if let Value::Alert { said, .. } = &fact.value { Some(said.id.flow.source) } else { None };
        self.by_source.entry(source).or_default()
    }

    /// A task is dated by its sending, and may end long after. So it is as old as the `turn` of its last change.
    fn place(fact: &Fact, turn: u64) -> (u64, Key) {
        (if let Key::Task(_) = fact.key { turn } else { fact.at.0 }, fact.key.clone())
    }

    /// Returns the fact that must go, if there are now more than `most`.
    fn insert(&mut self, fact: &Fact, turn: u64, most: usize) -> Option<Key> {
        self.count += usize::from(self.beside(fact).insert(Self::place(fact, turn)));
        let sources = (self.count > most).then_some(self.by_source.values())?;
        let (_, key) = sources.max_by_key(|facts| (facts.len(), Reverse(facts.first())))?.first()?;
        Some(key.clone())
    }

    fn remove(&mut self, fact: &Fact, turn: u64) {
        self.count -= usize::from(self.beside(fact).remove(&Self::place(fact, turn)));
    }
}

impl Ledger {
    /// What damage has taken from the shelf is not claimed, and so comes back from the other posts.
    pub fn load(saved: &[Row]) -> Self {
        let mut ledger = Self::default();
        let mut whole: BTreeMap<Key, Vec<u8>> = BTreeMap::new();
        for ((key, part), bytes) in rows_of::<(Key, usize)>("facts", saved) {
            (part > 0).then(|| ledger.row_counts.insert(key.clone(), part + 1));
            whole.entry(key).or_default().extend(bytes);
        }
        let mut facts: Vec<_> = whole.values().filter_map(|bytes| Fact::from_bytes(bytes).ok()).collect();
        facts.sort_by_key(|fact| fact.at);
        facts.into_iter().for_each(|fact| ledger.insert(fact));
        for (writer, bytes) in rows_of::<Writer>("writers", saved) {
            if let Ok((claimed, facts)) = <(u64, u64)>::from_bytes(&bytes)
                && let Some(tally) = ledger.writers.get_mut(&writer).filter(|tally| tally.facts == facts)
            {
                tally.claimed = claimed;
            }
        }
        ledger.unsaved.clear();
        ledger
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        if which == Which::All {
            self.unsaved.extend(self.facts.keys().cloned());
            self.unsaved_writers.extend(self.writers.keys());
        }
        for key in mem::take(&mut self.unsaved) {
            let bytes = self.get(&key).map(Wire::to_bytes).unwrap_or_default();
            let (mut parts, before) = (bytes.chunks(ROW_BYTES), self.row_counts.remove(&key).unwrap_or(1));
            (parts.len() > 1).then(|| self.row_counts.insert(key.clone(), parts.len()));
            out.extend((0..parts.len().max(before)).map(|part| row("facts", &(key.clone(), part), parts.next())));
        }
        for writer in mem::take(&mut self.unsaved_writers) {
            let tally = self.writers.get(&writer).map(|tally| (tally.claimed, tally.facts).to_bytes());
            out.push(row("writers", &writer, tally.as_deref()));
        }
    }

    pub(super) fn get(&self, key: &Key) -> Option<&Fact> {
        self.facts.get(key).map(|(_, fact)| fact)
    }

    pub(super) fn value(&self, key: &Key) -> Option<&Value> {
        self.get(key).map(|fact| &fact.value)
    }

    pub(super) fn is_full_of_tasks(&self) -> bool {
        self.bounded[TASKS].count >= self.most_tasks.unwrap_or(MOST_TASKS)
    }

    pub(super) fn last_turn(&self) -> u64 {
        self.last_turn
    }

    /// The facts that came after the turn `since`, with their turns, in that order.
    pub(super) fn since(&self, topic: Topic, since: u64) -> impl DoubleEndedIterator<Item = &(u64, Fact)> {
        self.by_turn.range((topic, since.saturating_add(1))..=(topic, u64::MAX)).map(|(_, key)| &self.facts[key])
    }

    pub(super) fn claims_beyond(&self, others: &Claims) -> impl Iterator<Item = (Writer, u64)> {
        let claims = self.writers.iter().map(|(&writer, tally)| (writer, tally.claimed));
        claims.filter(|(writer, claimed)| *claimed > others.get(writer).copied().unwrap_or(0))
    }

    pub(super) fn claim(&mut self, writer: Writer, number: u64) {
        if let Some(tally) = self.writers.get_mut(&writer).filter(|tally| tally.claimed < number) {
            tally.claimed = number;
            self.unsaved_writers.insert(writer);
        }
    }

    pub(super) fn is_sure_of(&self, fact: &Fact) -> bool {
        fact.dated.is_some() && fact.dated >= self.unsure_before
    }

    /// Writes what happened `at`, in place of the version that is here.
    pub(super) fn write(&mut self, key: Key, value: Value, at: Moment, dated: Option<Moment>) {
        let rank = self.get(&key).map_or(0, |old| old.rank).saturating_add(1).max(at.0);
        self.write_ranked(key, value, at, dated, rank);
    }

    /// The same, for what a message says.
    pub(super) fn write_taken(
        &mut self,
        key: Key,
        value: Value,
        at: Moment,
        prior_age: (Option<u64>, bool),
        dated: Option<Moment>,
    ) {
        self.write(key.clone(), value, at, dated);
        self.facts.get_mut(&key).into_iter().for_each(|(_, fact)| (fact.prior_age_s, fact.may_be_older) = prior_age);
    }

    /// For an alert that has just been written.
    pub(super) fn set_date(&mut self, key: &Key, date_s: Option<u32>) {
        self.facts.get_mut(key).into_iter().for_each(|(_, fact)| fact.date_s = date_s);
    }

    /// Writes an edit from before posts shared any. Nobody knows when it was made, so every other outranks it.
    pub(super) fn inherit(&mut self, key: Key, value: Value, now: Moment) {
        if self.get(&key).is_none() {
            self.write_ranked(key, value, now, None, 0);
        }
    }

    /// Writes an outranked edit's value under `key`, with the edit's own moment.
    pub(super) fn write_again(&mut self, key: Key, edit: Fact) {
        let rank = self.get(&key).map_or(edit.rank, |old| old.rank.saturating_add(1).max(edit.rank));
        self.write_ranked(key.clone(), edit.value.clone(), edit.at, edit.dated, rank);
        // Whoever removes it now does so in knowledge of that edit.
        if let Some((_, again)) = self.facts.get_mut(&key) {
            again.replaces = highest_ranks(again.replaces.iter().copied().chain(edit.lineage()));
        }
    }

    fn write_ranked(&mut self, key: Key, value: Value, at: Moment, dated: Option<Moment>, rank: u64) {
        let Some((post, start)) = self.me else { return };
        let (writer, number) = (Writer { topic: key.topic(), post, start }, self.last_turn + 1);
        let old = self.get(&key).filter(|_| key.is_edited());
        let replaces = highest_ranks(old.into_iter().flat_map(Fact::lineage));
        if key.is_edited() || key.topic() == Topic::Alerts {
            self.last_pressing = number;
        }
        self.insert(Fact {
            key,
            value,
            writer,
            number,
            rank,
            at,
            dated,
            replaces,
            prior_age_s: None,
            author: None,
            may_be_older: false,
            date_s: None,
        });
        self.claim(writer, number);
    }

    /// Takes in another post's fact. Returns whether the version that stands has changed.
    pub(super) fn merge(&mut self, new: Fact, now: Moment) -> bool {
        let Some(old) = self.get(&new.key) else {
            self.insert(new);
            return true;
        };
        let (key, wins) = (new.key.clone(), new.outranks(old));
        let (winner, loser) = if wins { (&new, old) } else { (old, &new) };
        let are_ages_sure = self.is_sure_of(winner) && self.is_sure_of(loser);
        let (correction, prior_age) =
            (winner.corrected_by(loser, are_ages_sure, now), (loser.prior_age_s, loser.may_be_older));
        let author = key.is_edited().then(|| loser.author());
        let has_changed = wins || correction.is_some();
        wins.then(|| self.insert(new));
        if let Some((value, at)) = correction {
            self.write_taken(key.clone(), value, at, prior_age, are_ages_sure.then_some(now));
            self.facts.get_mut(&key).into_iter().for_each(|(_, fact)| fact.author = author);
        }
        has_changed
    }

    fn insert(&mut self, fact: Fact) {
        // Counted first, so that a writer which replaces its only fact keeps its claim.
        self.writers.entry(fact.writer).or_default().facts += 1;
        self.unsaved_writers.insert(fact.writer);
        self.take_out(&fact.key);
        self.last_turn += 1;
        self.by_turn.insert((fact.key.topic(), self.last_turn), fact.key.clone());
        let key = fact.key.clone();
        self.facts.insert(key.clone(), (self.last_turn, fact));
        self.bound(&key);
    }

    /// Counts a fact against the bound of its kind.
    fn bound(&mut self, key: &Key) {
        let Some((turn, fact)) = self.facts.get(key) else { return };
        let oldest = self.kind_of(fact).and_then(|(kind, most)| self.bounded[kind].insert(fact, *turn, most));
        match oldest {
            // It lasts for as long as its alert, and is counted again when that goes.
            Some(key @ Key::Acknowledgement(print))
                if matches!(self.value(&Key::Alert(print)), Some(Value::Alert { .. })) =>
            {
                let (turn, fact) = &self.facts[&key];
                self.bounded[ACKNOWLEDGEMENTS].remove(fact, *turn);
            }
            Some(key) => {
                self.remove(&key);
                self.dropped_tasks.extend(if let Key::Task(id) = key { Some(id) } else { None });
            }
            None => {}
        }
    }

    pub(super) fn remove(&mut self, key: &Key) {
        self.take_out(key);
        if let &Key::Alert(print) = key {
            self.bound(&Key::Acknowledgement(print));
        }
    }

    fn take_out(&mut self, key: &Key) {
        self.unsaved.insert(key.clone());
        let Some((turn, fact)) = self.facts.remove(key) else { return };
        self.by_turn.remove(&(key.topic(), turn));
        self.kind_of(&fact).into_iter().for_each(|(kind, _)| self.bounded[kind].remove(&fact, turn));
        self.unsaved_writers.insert(fact.writer);
        match self.writers.get_mut(&fact.writer) {
            Some(tally) if tally.facts > 1 => tally.facts -= 1,
            _ => _ = self.writers.remove(&fact.writer),
        }
    }

    /// Which facts share a bound with this one, and that bound. The fleet and its operators bound the rest.
    fn kind_of(&self, fact: &Fact) -> Option<(usize, usize)> {
        Some(match fact.value {
            // The table of alerts says which go, well before this.
            Value::Alert { .. } => (0, MOST_WAITING_ALERTS + MOST_ALERTS),
            Value::Acknowledgement(_) => (ACKNOWLEDGEMENTS, 2 * MOST_ALERTS),
            Value::Task(_) => (TASKS, self.most_tasks.unwrap_or(MOST_TASKS)),
            Value::Removed => (3, MOST_REMOVALS),
            _ => return None,
        })
    }
}

fn highest_ranks(ranks: impl Iterator<Item = (NodeId, u64)>) -> Vec<(NodeId, u64)> {
    Vec::from_iter(BTreeMap::from_iter(BTreeSet::from_iter(ranks)))
}

fn row(table: &str, key: &impl Wire, value: Option<&[u8]>) -> Row {
    Row { name: format!("{table} {}", json(&Base64(key.to_bytes()))), value: value.map(|it| json(&Base64(it.into()))) }
}

fn rows_of<K: Wire + Ord>(table: &str, saved: &[Row]) -> BTreeMap<K, Vec<u8>> {
    let bytes = |text: &str| serde_json::from_str::<Base64>(text).ok().map(|it| it.0);
    let read = |row: &Row| {
        let key = bytes(row.name.strip_prefix(table)?.strip_prefix(' ')?)?;
        Some((K::from_bytes(&key).ok()?, bytes(row.value.as_ref()?)?))
    };
    saved.iter().filter_map(read).collect()
}
