//! Thresholds on the fields of readings, such as `temp_c > 60`, and which nodes are beyond them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{MessageId, NodeId, pieces_in};
use serde::{Deserialize, Serialize};

use super::fields::{Fields, fields_in, is_name};
use super::nodes::Heard;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

pub const MOST_RULES: usize = 32;
/// A value that hovers at its threshold raises no new alert until it has stayed clear of it for this long.
const CLEAR_FOR: Duration = Duration::from_secs(600);
/// The longer signs come first.
const SIGNS: [&str; 4] = [">=", "<=", ">", "<"];

#[derive(Clone, Debug, PartialEq)]
pub struct Rule {
    field: String,
    sign: &'static str,
    limit: f64,
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = |sign| {
            let (field, limit) = text.split_once(sign)?;
            let limit = limit.trim().parse().ok().filter(|limit: &f64| limit.is_finite())?;
            let field = Some(field.trim()).filter(|field| is_name(field) && !field.contains(['<', '>', '=']))?;
            Some(Self { field: field.into(), sign, limit })
        };
        let advice =
            || format!("{text:.80?} is no rule; give a field, one of > >= < <=, and a number, as in temp_c > 60");
        SIGNS.into_iter().find_map(read).ok_or_else(advice)
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {}", self.field, self.sign, self.limit)
    }
}

impl Rule {
    fn value_in(&self, fields: &Fields) -> Option<f64> {
        fields.iter().find(|(name, _)| *name == self.field).map(|&(_, value)| value)
    }

    fn is_met_by(&self, value: f64) -> bool {
        let is_beyond = if self.sign.starts_with('>') { value > self.limit } else { value < self.limit };
        is_beyond || (self.sign.ends_with('=') && value == self.limit)
    }
}

pub struct Rules {
    /// A rule's text is its name.
    texts: Table<String, ()>,
    parsed: BTreeMap<String, Rule>,
    spells: Table<(String, NodeId), Spell>,
}

/// The last stretch of time in which a node met a rule, for which an alert has been raised.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Spell {
    from: Moment,
    to: Moment,
    /// The latest moment at which a reading may not have met the rule.
    clear_at: Moment,
    /// The reading that follows the last to be judged.
    next: Option<MessageId>,
}

impl Rules {
    pub fn load(saved: &[Row]) -> Result<Self> {
        let texts: Table<String, ()> = Table::load("rules", saved)?;
        let parsed = texts.keys().filter_map(|text| Some((text.clone(), text.parse().ok()?))).collect();
        Ok(Self { texts, parsed, spells: Table::load("spells", saved)? })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.texts.take_rows(which, out);
        self.spells.take_rows(which, out);
    }

    pub fn changed(&self) -> Vec<String> {
        self.texts.changed()
    }

    pub fn all(&self) -> Vec<String> {
        self.texts.keys().cloned().collect()
    }

    pub fn has(&self, text: &str) -> bool {
        self.texts.contains_key(text)
    }

    pub fn add(&mut self, rule: Rule) {
        self.texts.insert(rule.to_string(), ());
        self.parsed.insert(rule.to_string(), rule);
    }

    pub fn remove(&mut self, text: &String) -> Option<()> {
        let spells: Vec<_> = self.spells.keys().filter(|(rule, _)| rule == text).cloned().collect();
        spells.iter().for_each(|key| _ = self.spells.remove(key));
        self.parsed.remove(text);
        self.texts.remove(text)
    }

    /// Returns the words of an alert, if this reading begins a spell beyond any rule.
    pub fn judge(&mut self, id: MessageId, at: Moment, body: &[u8]) -> Option<String> {
        let next = Some(MessageId { seq: id.seq.saturating_add(pieces_in(body.len() as _)), ..id });
        let (fields, mut words) = (if self.parsed.is_empty() { Vec::new() } else { fields_in(body) }, Vec::new());
        for (text, rule) in &self.parsed {
            let key = (text.clone(), id.flow.source);
            // The readings between may be late, lost or at another post, and may not have met the rule.
            if let Some(spell) = self.spells.edit(&key)
                && std::mem::replace(&mut spell.next, next) != Some(id)
            {
                spell.clear(at);
            }
            let Some(value) = rule.value_in(&fields) else { continue };
            let is_new = match (self.spells.edit(&key), rule.is_met_by(value)) {
                (Some(spell), true) => spell.stretch(at),
                (Some(spell), false) => {
                    spell.clear(at);
                    false
                }
                (None, is_met) => is_met.then(|| self.spells.insert(key, Spell { next, ..Spell::at(at) })).is_some(),
            };
            is_new.then(|| words.push(format!("{} is {value} (rule: {text})", rule.field)));
        }
        (!words.is_empty()).then(|| words.join("; "))
    }

    /// Takes in a reading that another post has judged, and that may end a spell here.
    pub fn overhear(&mut self, reading: &Heard) {
        for (text, rule) in &self.parsed {
            if let Some(spell) = self.spells.edit(&(text.clone(), reading.id.flow.source))
                && !rule.value_in(&reading.body.fields()).is_some_and(|value| rule.is_met_by(value))
            {
                spell.clear(reading.at);
            }
        }
    }
}

impl Spell {
    fn at(at: Moment) -> Self {
        Self { from: at, to: at, clear_at: Moment(0), next: None }
    }

    fn clear(&mut self, at: Moment) {
        self.clear_at = self.clear_at.max(at);
    }

    /// Takes in a reading that meets the rule. Returns whether it deserves an alert, as an earlier peak in a backlog does.
    fn stretch(&mut self, at: Moment) -> bool {
        if self.clear_at > self.to && at.since(self.to) > CLEAR_FOR {
            (self.from, self.to) = (at, at);
            return true;
        }
        let is_earlier = self.from.since(at) > CLEAR_FOR;
        (self.from, self.to) = (self.from.min(at), self.to.max(at));
        is_earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minutes of those readings that raise an alert.
    fn alerts(readings: &[(u64, f64)]) -> Vec<u64> {
        let mut rules = Rules::load(&[]).unwrap();
        rules.add("t>60".parse().unwrap());
        let mut raises = |minute, value| {
            let seq = readings.iter().filter(|reading| reading.0 < minute).count();
            let id = format!("2-1-reading-00c0ffee1234-{seq}").parse().unwrap();
            rules.judge(id, Moment(minute * 60_000), format!("t={value}").as_bytes())
        };
        readings.iter().filter_map(|&(minute, value)| raises(minute, value).and(Some(minute))).collect()
    }

    #[test]
    fn a_node_raises_one_alert_for_each_spell_beyond_a_rule() {
        assert_eq!(alerts(&[(1, 60.0), (2, 61.0), (3, 99.0), (90, 99.0)]), [2]);
        assert_eq!(alerts(&[(1, 61.0), (2, 59.0), (3, 61.0), (4, 59.0), (20, 61.0), (40, 61.0)]), [1, 20]);
    }

    #[test]
    fn a_peak_in_a_backlog_raises_an_alert_though_the_node_is_cool_by_now() {
        assert_eq!(alerts(&[(90, 20.0), (30, 70.0), (31, 70.0), (32, 20.0), (120, 70.0), (5, 70.0)]), [30, 120, 5]);
    }

    #[test]
    fn a_rule_has_one_spelling_and_nonsense_is_refused() {
        assert_eq!(" wind.mps>=1.50e1 ".parse::<Rule>().unwrap().to_string(), "wind.mps >= 15");
        for text in ["", "t", "> 6", "t > hot", "t > nan", "t => 6", "t = 6", "5 < t < 6", "t > 6,5"] {
            assert!(text.parse::<Rule>().is_err(), "{text}");
        }
    }
}
