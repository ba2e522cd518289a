//! Thresholds on the fields of readings, such as `temp_c > 60`, and which nodes are beyond them.

mod judging;
mod spares;
mod spells;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{MessageId, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::judging::Evidence;
pub(super) use self::judging::{BETWEEN_RULES, words_of};
use self::spares::GivenWay;
use self::spells::{CLEAR_FOR, Joining, Spells};
use super::alerts::Print;
use super::fields::{Contents, is_name};
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

pub const MOST_RULES: usize = 32;
/// The longer signs come first.
const SIGNS: [&str; 4] = [">=", "<=", ">", "<"];
const BEFORE_THE_GAP: &str = " gap ";
const LONGEST_STATED_GAP: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, PartialEq)]
pub struct Rule {
    field: String,
    sign: &'static str,
    limit: f64,
    /// By an operator's word, readings that meet the rule this far apart are one fire, unless a clear one parts them.
    gap: Option<Duration>,
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = |sign| {
            let (field, limit) = text.split_once(sign)?;
            let (limit, gap) =
                limit.split_once(BEFORE_THE_GAP).map_or((limit, None), |(limit, gap)| (limit, Some(gap)));
            let limit = limit.trim().parse().ok().filter(|limit: &f64| limit.is_finite())?;
            let field = Some(field.trim()).filter(|field| is_name(field) && !field.contains(['<', '>', '=']))?;
            Some((Self { field: field.into(), sign, limit, gap: None }, gap))
        };
        let advice =
            || format!("{text:.80?} is no rule; give a field, one of > >= < <=, and a number, as in temp_c > 60");
        let (rule, gap) = SIGNS.into_iter().find_map(read).ok_or_else(advice)?;
        let read_gap = |gap: &str| {
            let read = humantime::parse_duration(gap.trim()).ok();
            let read = read.filter(|&gap| CLEAR_FOR < gap && gap <= LONGEST_STATED_GAP);
            read.ok_or_else(|| {
                format!("{gap:.80?} is no gap; give over 10m and at most 24h, as in temp_c > 60 gap 45m")
            })
        };
        Ok(Self { gap: gap.map(read_gap).transpose()?, ..rule })
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {}", self.field, self.sign, self.limit)?;
        self.gap.map_or(Ok(()), |gap| write!(f, "{BEFORE_THE_GAP}{}", humantime::format_duration(gap)))
    }
}

impl Rule {
    /// The first value that meets the rule, or else any. A doubt about a comma matters only if it changes the verdict.
    fn value_in(&self, contents: &Contents) -> Result<Option<f64>, &'static str> {
        let all = contents.meanings_of(&self.field);
        let is_met = |&value: &f64| self.is_met_by(value);
        let met = all.iter().find(|meanings| meanings.iter().all(is_met));
        if met.is_none() {
            contents.check_all_read(&self.field)?;
            if all.iter().flatten().any(is_met) {
                return Err("its comma can be read in two ways, of which only one meets the rule");
            }
        }
        Ok(met.or(all.first()).map(|&[decimal, _]| decimal))
    }

    fn excess_of(&self, value: f64) -> f64 {
        if self.sign.starts_with('>') { value - self.limit } else { self.limit - value }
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
        let parsed = texts.keys().filter_map(|text| Some((text.clone(), text.parse().ok()?))).collect();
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
        Ok(Self { texts, parsed, spells, former, arrears, unread, given_way })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.texts.take_rows(which, out);
        self.spells.take_rows(which, out);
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

    pub fn is_empty(&self) -> bool {
        self.parsed.is_empty()
    }

    pub fn has(&self, text: &str) -> bool {
        self.texts.contains_key(text)
    }

    pub fn add(&mut self, rule: Rule) {
        self.texts.insert(rule.to_string(), ());
        self.parsed.insert(rule.to_string(), rule);
    }

    /// The next reading that meets one of these rules raises an alert.
    pub fn forget_spells(&mut self, is_meant: impl Fn(&String) -> bool) {
        let spells: Vec<_> = self.spells.keys().filter(|(rule, _)| is_meant(rule)).cloned().collect();
        spells.iter().for_each(|key| _ = self.spells.remove(key));
    }

    pub fn remove(&mut self, text: &String) -> Option<()> {
        self.forget_spells(|rule| rule == text);
        self.parsed.remove(text);
        self.arrears.remove(text);
        self.unread.remove(text);
        self.texts.remove(text)
    }
}
