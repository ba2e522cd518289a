//! ION contact plans, as `ionadmin` reads them.
//!
//! A plan's contacts are one-way, each with its own rate. A workload's are two-way, so a link is up
//! while both directions are, at the slower one's rate.

use std::collections::BTreeMap;

use embermesh_bundle::NodeId;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

use super::{Quality, Trace, each_line, quantity};
use crate::model::within;
use crate::source::Source;
use crate::span::Span;
use crate::{Error, limits};

/// A contact with its bytes a second, or a range with its light seconds.
struct Entry {
    span: Span,
    value: f64,
}

/// By sender and receiver.
type Entries = BTreeMap<[NodeId; 2], Vec<Entry>>;

#[derive(Default)]
struct Plan {
    /// What `+N` counts from. Each `@` line moves it.
    base_s: f64,
    base_is_a_date: bool,
    /// Whether times so far have been dates, or counted from an unknown start.
    dated: Option<bool>,
    contacts: Entries,
    ranges: Entries,
    other_lines: usize,
}

pub fn read(source: &Source, max_delay_ms: f64) -> Result<Trace, Error> {
    let in_file = |cause| Error::in_file(&source.path, cause);
    within("max_delay_ms", max_delay_ms, 0.0, 1e7).map_err(in_file)?;
    let mut plan = Plan::default();
    each_line(source, char::is_whitespace, |words| plan.read_line(words))?;

    let mut trace = Trace::default();
    let (mut one_way, mut uneven, mut capped, mut allowance) = (0, 0, 0, limits::CONTACTS);
    for (&[from, to], contacts) in &plan.contacts {
        let returns = plan.contacts.get(&[to, from]).map_or(&[][..], Vec::as_slice);
        for out in contacts {
            let mut answers = returns.iter().filter(|back| gap_s(out.span, back.span) < 0.0).peekable();
            one_way += usize::from(answers.peek().is_none());
            for back in answers.filter(|_| from < to) {
                allowance.spend(1).map_err(in_file)?;
                let span = [out.span[0].max(back.span[0]), out.span[1].min(back.span[1])];
                let delay_ms = plan.light_seconds([from, to], span) * 1e3;
                uneven += usize::from(out.value != back.value);
                capped += usize::from(delay_ms > max_delay_ms);
                let rate_bps = (out.value.min(back.value) * 8.0) as u64;
                trace.add([from, to], Some(Quality { rate_bps, delay_ms: delay_ms.min(max_delay_ms) as u64 }), span);
            }
        }
    }
    trace.note(uneven, "links faster one way than the other, given the slower rate");
    trace.note(capped, &format!("links whose light time was cut to {max_delay_ms} ms"));
    trace.note(one_way, "contacts with no way back, left out");
    trace.note(plan.other_lines, "lines that add no contact or range between two nodes, left out");
    Ok(trace)
}

impl Plan {
    fn read_line(&mut self, words: &[&str]) -> Result<(), String> {
        let lower: Vec<String> = words.iter().map(|word| word.to_lowercase()).collect();
        match lower.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            // ION's "now", which is the start of the run.
            ["@", "0"] => (self.base_s, self.base_is_a_date) = (0.0, false),
            ["@", time] => (self.base_s, self.base_is_a_date) = self.resolve(time)?,
            ["@", ..] => return Err("expected `@ +seconds` or `@ yyyy/mm/dd-hh:mm:ss`".to_owned()),
            // Registrations and hypothetical contacts have no times.
            ["a", "contact", "-1", ..] | ["a", "contact", "0", "0", ..] => self.other_lines += 1,
            ["a", kind @ ("contact" | "range"), start, end, from, to, value, ..] => {
                let (span, pair) = ([self.time(start)?, self.time(end)?], [node(from)?, node(to)?]);
                if span[1] < span[0] {
                    return Err(format!("this {kind} ends before it starts"));
                }
                let is_range = kind == "range";
                let value =
                    quantity(value, if is_range { "a distance in light seconds" } else { "a rate in bytes a second" })?;
                if pair[0] == pair[1] || (!is_range && value < 1.0) {
                    self.other_lines += 1;
                } else {
                    let entries = if is_range { &mut self.ranges } else { &mut self.contacts };
                    entries.entry(pair).or_default().push(Entry { span, value });
                }
            }
            ["a", "contact", ..] => return Err("expected `a contact start end from to bytes_per_second`".to_owned()),
            ["a", "range", ..] => return Err("expected `a range start end from to light_seconds`".to_owned()),
            ["c" | "d", "contact" | "range", ..] => {
                return Err(
                    "a plan that changes or deletes entries cannot be imported; list them as they end up".to_owned()
                );
            }
            _ => self.other_lines += 1,
        }
        Ok(())
    }

    fn time(&mut self, word: &str) -> Result<f64, String> {
        let (at_s, dated) = self.resolve(word)?;
        if *self.dated.get_or_insert(dated) != dated {
            return Err("dates and relative times are mixed; start the plan with `@ yyyy/mm/dd-hh:mm:ss`".to_owned());
        }
        Ok(at_s)
    }

    /// The time in seconds, and whether it is tied to a date.
    fn resolve(&self, word: &str) -> Result<(f64, bool), String> {
        const FORMS: &str = "a time like +3600 or 2026/08/01-14:30:00";
        if word.starts_with('+') || word == "0" {
            return Ok((self.base_s + quantity(word, FORMS)?, self.base_is_a_date));
        }
        let date = DateTime::strptime("%Y/%m/%d-%H:%M:%S", word).and_then(|date| TimeZone::UTC.to_timestamp(date));
        date.map(|date| (date.as_second() as f64, true)).map_err(|_| format!("{word:?} is not {FORMS}"))
    }

    /// From the range in force, in either direction, or else the one nearest in time.
    fn light_seconds(&self, [a, b]: [NodeId; 2], during: Span) -> f64 {
        let ranges = [[a, b], [b, a]].into_iter().filter_map(|pair| self.ranges.get(&pair)).flatten();
        ranges.min_by(|x, y| gap_s(x.span, during).total_cmp(&gap_s(y.span, during))).map_or(0.0, |range| range.value)
    }
}

/// Negative, by the length of the overlap, if the two overlap.
fn gap_s(a: Span, b: Span) -> f64 {
    a[0].max(b[0]) - a[1].min(b[1])
}

fn node(word: &str) -> Result<NodeId, String> {
    let number = word.parse().ok().filter(|&number| number > 0);
    number.map(NodeId).ok_or_else(|| format!("{word:?} is not a node number from 1 to {}", u32::MAX))
}
