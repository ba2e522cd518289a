//! Rules, such as `temp_c > 60` or `silent 45m`, and which nodes meet them.

mod judging;
mod rule;
mod silence;
mod spares;
mod spells;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::Result;
use embermesh_bundle::{MessageId, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub(super) use self::judging::{BETWEEN_RULES, words_of};
pub use self::judging::{Evidence, values_in};
pub use self::rule::{Rule, Threshold};
use self::silence::Silences;
use self::spares::GivenWay;
use self::spells::{Joining, Spells};
use super::alerts::Print;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

pub const MOST_RULES: usize = 32;

pub struct Rules {
    /// A rule's text is its name.
    texts: Table<String, ()>,
    thresholds: BTreeMap<String, Threshold>,
    silences: Silences,
    spells: Table<(String, NodeId), Spells>,
    former: Table<(String, NodeId), FormerSpell>,
    /// The rules that came from other posts, with when they were added, until the readings since then are judged.
    pub arrears: Table<String, Moment>,
    pub unread: Table<String, Unread>,
    given_way: Table<Print, GivenWay>,
}

/// The readings that a rule could not judge.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Unread {
    pub count: u64,
    /// The last of them.
    #[schema(value_type = String)]
    pub last: MessageId,
    /// What was wrong with that one.
    pub cause: String,
}

/// A node's last spell, as 0.5.0 saved it. Its beginning is of no use, since it may span peaks that raised no alert.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FormerSpell {
    to: Moment,
    /// The latest moment at which a reading may not have met the rule.
    clear_at: Moment,
    /// The reading that follows the last to be judged.
    next: Option<MessageId>,
}

impl Rules {
    pub fn load(saved: &[Row]) -> Result<Self> {
        let texts: Table<String, ()> = Table::load("rules", saved)?;
        let mut spells: Table<_, Spells> = Table::load("bursts", saved)?;
        let mut former: Table<(String, NodeId), FormerSpell> = Table::load("spells", saved)?;
        for key in Vec::from_iter(former.keys().cloned()) {
            if let Some(FormerSpell { to, clear_at, next: Some(next) }) = former.remove(&key) {
                let spells = spells.edit_or_default(key);
                spells.note_met(next, to, None, Some(next), to);
                spells.note_clear(clear_at, Joining::ByNumber);
            }
        }
        let (arrears, unread) = (Table::load("arrears", saved)?, Table::load("unread", saved)?);
        let given_way = Table::load("given_way", saved)?;
        let (thresholds, silences) = (BTreeMap::new(), Silences::load(saved)?);
        let mut rules = Self { texts, thresholds, silences, spells, former, arrears, unread, given_way };
        rules
            .all()
            .into_iter()
            .filter_map(|text| Some((text.parse().ok()?, text)))
            .for_each(|(rule, text)| rules.obey(text, rule));
        Ok(rules)
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.texts.take_rows(which, out);
        self.spells.take_rows(which, out);
        self.silences.take_rows(which, out);
        self.former.take_rows(which, out);
        self.arrears.take_rows(which, out);
        self.unread.take_rows(which, out);
        self.given_way.take_rows(which, out);
    }

    pub fn changed(&self) -> Vec<String> {
        self.texts.changed()
    }

    pub fn all(&self) -> Vec<String> {
        self.texts.keys().cloned().collect()
    }

    /// Whether no rule looks at readings.
    pub fn is_empty(&self) -> bool {
        self.thresholds.is_empty()
    }

    pub fn thresholds(&self) -> &BTreeMap<String, Threshold> {
        &self.thresholds
    }

    pub fn has(&self, text: &str) -> bool {
        self.texts.contains_key(text)
    }

    pub fn add(&mut self, rule: Rule) {
        self.texts.insert(rule.to_string(), ());
        self.obey(rule.to_string(), rule);
    }

    fn obey(&mut self, text: String, rule: Rule) {
        match rule {
            Rule::Threshold(threshold) => _ = self.thresholds.insert(text, threshold),
            Rule::Silence(span) => self.silences.add(text, span),
        }
    }

    /// The next reading that meets one of these rules raises an alert.
    pub fn forget_spells(&mut self, is_meant: impl Fn(&String) -> bool) {
        let spells: Vec<_> = self.spells.keys().filter(|(rule, _)| is_meant(rule)).cloned().collect();
        spells.iter().for_each(|key| _ = self.spells.remove(key));
    }

    pub fn remove(&mut self, text: &String) -> Option<()> {
        self.forget_spells(|rule| rule == text);
        self.thresholds.remove(text);
        self.silences.remove(text);
        self.arrears.remove(text);
        self.unread.remove(text);
        self.texts.remove(text)
    }
}
