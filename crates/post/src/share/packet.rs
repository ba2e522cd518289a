//! What posts say to each other. No clock's reading is believed: a fact travels with its age.

use std::array;
use std::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Wire, wire_enum, wire_struct};

use super::columns::{compress, expand, put_numbers, take_numbers};
use super::fact::{Fact, Key, Start, Value, Writer};
use super::ledger::Ledger;
use super::pass::{Cursor, Step};
use crate::clock::Moment;

/// Far more than any post puts in one answer.
const MOST_EXPANDED_BYTES: usize = 2 << 20;

pub enum Packet {
    /// The sender has news that should not wait for its turn to be asked.
    Nudge,
    Ask(Ask),
    Answer(Answer),
    /// The ask counted on what was told to another start.
    BeginAgain,
}
wire_enum!(Packet { 0 => Nudge, 1 => Ask(ask), 2 => Answer(answer), 3 => BeginAgain });

#[derive(Clone)]
pub struct Ask {
    pub asker: Start,
    /// The start that has had the asker's other claims. Without one, these are all of them.
    pub answerer: Option<Start>,
    pub claims: Vec<(Writer, u64)>,
    pub serial: u64,
    /// How many bytes of facts the answer may have.
    pub room: usize,
    /// One for each topic that is wanted.
    pub cursors: Vec<Cursor>,
}
wire_struct!(Ask { asker, answerer, claims, serial, room, cursors });

pub struct Answer {
    pub asker: Start,
    pub answerer: Start,
    pub serial: u64,
    pub steps: Vec<Step>,
    /// How far the answerer is from each post that it can reach.
    pub distances: Vec<(NodeId, u32)>,
    /// The bytes a second that the answerer has lately sent in answers.
    pub load: u32,
    /// From [`pack`].
    pub facts: Vec<u8>,
}
wire_struct!(Answer { asker, answerer, serial, steps, distances, load, facts });

/// The columns that come before those of the readings' numbers.
const FIXED_COLUMNS: usize = 8;

/// A writer's last fact in a packet, from which its next differs little.
struct Last {
    writer: Writer,
    number: u64,
    /// A rank is usually a moment, so with the age added it is about the same for all.
    aged_rank: u64,
}

pub fn pack(facts: Vec<Fact>, ledger: &Ledger, now: Moment) -> Vec<u8> {
    if facts.is_empty() {
        return Vec::new();
    }
    let (mut fixed, mut figures, mut lasts) = (<[Vec<u8>; FIXED_COLUMNS]>::default(), Vec::new(), Vec::<Last>::new());
    let [writers, keys, numbers, ages, ranks, rest, values, shapes] = &mut fixed;
    let unsure_before = ledger.unsure_before.filter(|&before| facts.iter().any(|fact| fact.at < before));
    unsure_before.map(|before| now.since(before).as_millis() as u64).encode(rest);
    let origins = Vec::from_iter(facts.iter().map(|fact| ((fact.prior_age_s, fact.may_be_older), fact.author)));
    let dates = Vec::from_iter(facts.iter().filter(|fact| is_dated(fact)).map(|fact| fact.date_s));
    for mut fact in facts {
        let index = lasts.iter().position(|last| last.writer == fact.writer).unwrap_or(lasts.len());
        index.encode(writers);
        if index == lasts.len() {
            fact.writer.encode(writers);
            lasts.push(Last { writer: fact.writer, number: 0, aged_rank: 0 });
        }
        let age_ms = now.since(fact.at).as_millis() as u64;
        let step = |last: &mut u64, next: u64| next.wrapping_sub(std::mem::replace(last, next)).cast_signed();
        step(&mut lasts[index].number, fact.number).encode(numbers);
        step(&mut lasts[index].aged_rank, fact.rank.wrapping_add(age_ms)).encode(ranks);
        age_ms.encode(ages);
        fact.key.encode(keys);
        (ledger.is_sure_of(&fact), fact.replaces).encode(rest);
        if let Some(text) = text_of(&mut fact.value) {
            take_numbers(&std::mem::take(text), &mut figures).encode(shapes);
        }
        fact.value.encode(values);
    }
    // They come last, where an earlier release passes over them.
    origins.iter().for_each(|origin| origin.encode(rest));
    dates.iter().for_each(|date_s| date_s.encode(rest));
    compress(&Vec::from_iter(fixed.into_iter().chain(figures)).to_bytes())
}

/// Returns the facts, and the moment before which they may be older than they look.
pub fn unpack(packed: &[u8], packed_at: Moment, now: Moment) -> Result<(Vec<Fact>, Option<Moment>), Malformed> {
    if packed.is_empty() {
        return Ok((Vec::new(), None));
    }
    let columns = Vec::<Vec<u8>>::from_bytes(&expand(packed, MOST_EXPANDED_BYTES)?)?;
    let mut readers = columns.iter().map(|column| Reader::new(column));
    let [mut writers, mut keys, mut numbers, mut ages, mut ranks, mut rest, mut values, mut shapes] =
        array::from_fn::<_, FIXED_COLUMNS, _>(|_| readers.next().unwrap_or(Reader::new(&[])));
    let (mut figures, mut lasts, mut facts) = (Vec::from_iter(readers), Vec::new(), Vec::new());
    let unsure_before = rest.get::<Option<u64>>()?.map(|age_ms| packed_at.minus(Duration::from_millis(age_ms)));
    while !keys.is_empty() {
        let index: usize = writers.get()?;
        if index == lasts.len() {
            lasts.push(Last { writer: writers.get()?, number: 0, aged_rank: 0 });
        }
        let (key, age_ms, mut value): (Key, u64, Value) = (keys.get()?, ages.get()?, values.get()?);
        let last = lasts.get_mut(index).filter(|last| last.writer.topic == key.topic());
        let last = last.ok_or(Malformed("a fact has no writer"))?;
        last.number = last.number.wrapping_add_signed(numbers.get()?);
        last.aged_rank = last.aged_rank.wrapping_add_signed(ranks.get()?);
        if let Some(text) = text_of(&mut value) {
            *text = put_numbers(&shapes.get::<Vec<u8>>()?, &mut figures)?;
        }
        let (is_sure, replaces): (bool, _) = rest.get()?;
        let (rank, at) = (last.aged_rank.wrapping_sub(age_ms), packed_at.minus(Duration::from_millis(age_ms)));
        let dated = (is_sure && age_ms <= packed_at.0).then_some(now);
        facts.push(Fact {
            key,
            value,
            writer: last.writer,
            number: last.number,
            rank,
            at,
            dated,
            replaces,
            prior_age_s: None,
            author: None,
            may_be_older: false,
            date_s: None,
        });
    }
    if !rest.is_empty() {
        facts.iter_mut().try_for_each(|fact| {
            rest.get().map(|origin| ((fact.prior_age_s, fact.may_be_older), fact.author) = origin)
        })?;
    }
    if !rest.is_empty() {
        let mut alerts = facts.iter_mut().filter(|fact| is_dated(fact));
        alerts.try_for_each(|fact| rest.get().map(|date_s| fact.date_s = date_s))?;
    }
    Ok((facts, unsure_before))
}

fn is_dated(fact: &Fact) -> bool {
    matches!(fact.key, Key::Alert(_))
}

fn text_of(value: &mut Value) -> Option<&mut String> {
    if let Value::Reading(said) = value { said.body.text.as_mut() } else { None }
}
