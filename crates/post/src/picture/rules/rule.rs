//! What a rule says, and whether a reading meets it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use super::spells::CLEAR_FOR;
use crate::picture::fields::{Contents, Fields, is_name};

pub const MOST_CONDITIONS: usize = 4;
/// The longer signs come first.
const SIGNS: [&str; 4] = [">=", "<=", ">", "<"];
const AND: &str = " and ";
const BEFORE_THE_GAP: &str = " gap ";
const SILENT: &str = "silent ";
const LONGEST_STATED_GAP: Duration = Duration::from_secs(24 * 3600);
const SHORTEST_SILENCE: Duration = Duration::from_secs(10);
const LONGEST_SILENCE: Duration = Duration::from_secs(30 * 86_400);

/// One for each condition, in their order.
pub type Values = [f64; MOST_CONDITIONS];

#[derive(Clone, Debug, PartialEq)]
pub enum Rule {
    Threshold(Threshold),
    /// A sensor has sent no reading for so long.
    Silence(Duration),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Threshold {
    /// One reading must meet them all. There is at least one.
    conditions: Vec<Condition>,
    /// By an operator's word, readings that meet the rule this far apart are one fire, unless a clear one parts them.
    pub(super) gap: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Condition {
    field: String,
    sign: &'static str,
    limit: f64,
}

pub enum Verdict {
    Met(Values),
    Clear,
    /// The reading lacks a field, and those that it has meet their conditions.
    Lacking,
    Unread(&'static str),
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().strip_prefix(SILENT).filter(|_| !text.contains(['<', '>'])) {
            Some(span) => {
                let read = humantime::parse_duration(span.trim()).ok();
                let read = read.filter(|span| (SHORTEST_SILENCE..=LONGEST_SILENCE).contains(span));
                read.map(Self::Silence)
                    .ok_or_else(|| format!("{span:.80?} is no time from 10s to 30d, as in silent 45m"))
            }
            None => text.parse().map(Self::Threshold),
        }
    }
}

impl FromStr for Threshold {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let advice = || {
            format!(
                "{text:.80?} is no rule; give a field, one of > >= < <=, and a number, as in temp_c > 60 or in \
                 temp_c > 50 and rh < 15, or a time, as in silent 45m"
            )
        };
        // A field's name may have these words too, so they count only after a sign.
        let after_a_sign =
            |text: &str, word, sign: Option<usize>| sign.and_then(|at| Some(at + text[at..].find(word)?));
        let gap_at = after_a_sign(text, BEFORE_THE_GAP, text.rfind(['<', '>']));
        let (mut rest, mut conditions) = (&text[..gap_at.unwrap_or(text.len())], Vec::new());
        while let Some(at) = after_a_sign(rest, AND, rest.find(['<', '>'])) {
            conditions.push(Condition::read(&rest[..at]).ok_or_else(advice)?);
            rest = &rest[at + AND.len()..];
        }
        conditions.push(Condition::read(rest).ok_or_else(advice)?);
        if conditions.len() > MOST_CONDITIONS {
            return Err(format!("a rule can have at most {MOST_CONDITIONS} conditions"));
        }
        let read_gap = |gap: &str| {
            let read = humantime::parse_duration(gap.trim()).ok();
            let read = read.filter(|&gap| CLEAR_FOR < gap && gap <= LONGEST_STATED_GAP);
            read.ok_or_else(|| {
                format!("{gap:.80?} is no gap; give over 10m and at most 24h, as in temp_c > 60 gap 45m")
            })
        };
        Ok(Self { conditions, gap: gap_at.map(|at| read_gap(&text[at + BEFORE_THE_GAP.len()..])).transpose()? })
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Threshold { conditions, gap } = match self {
            Self::Threshold(threshold) => threshold,
            &Self::Silence(span) => return write!(f, "{SILENT}{}", humantime::format_duration(span)),
        };
        let each = conditions.iter().map(|Condition { field, sign, limit }| format!("{field} {sign} {limit}"));
        f.write_str(&Vec::from_iter(each).join(AND))?;
        gap.map_or(Ok(()), |gap| write!(f, "{BEFORE_THE_GAP}{}", humantime::format_duration(gap)))
    }
}

impl Threshold {
    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.conditions.iter().map(|condition| condition.field.as_str())
    }

    /// One condition that surely fails settles it, whatever is wrong with the other fields.
    pub(super) fn verdict_on(&self, contents: &Contents) -> Verdict {
        let (mut values, mut doubt) = (Values::default(), None);
        for (condition, kept) in self.conditions.iter().zip(&mut values) {
            match condition.value_in(contents) {
                Ok(Some(value)) if condition.is_met_by(value) => *kept = value,
                Ok(Some(_)) => return Verdict::Clear,
                Ok(None) => doubt = doubt.or(Some(Verdict::Lacking)),
                Err(cause) => doubt = Some(Verdict::Unread(cause)),
            }
        }
        doubt.unwrap_or(Verdict::Met(values))
    }

    pub(super) fn finding(&self, values: Values) -> String {
        Vec::from_iter(self.fields().zip(values).map(|(field, value)| format!("{field} is {value}"))).join(AND)
    }

    /// Reads a [finding](Self::finding) back.
    pub(super) fn values_in(&self, mut finding: &str) -> Option<Fields> {
        let read = |field: &str| {
            let rest = finding.strip_prefix(field)?.strip_prefix(" is ")?;
            let value;
            (value, finding) = rest.split_once(AND).unwrap_or((rest, ""));
            Some((field.to_owned(), value.trim().parse().ok()?))
        };
        self.fields().map(read).collect()
    }

    /// How far beyond its first condition a finding is.
    pub(super) fn excess_in(&self, finding: &str) -> Option<f64> {
        Some(self.conditions.first()?.excess_of(self.values_in(finding)?.first()?.1))
    }

    /// Whether these values are so much worse than a finding, by any condition, that whoever was shown that must be told.
    pub(super) fn outgrows(&self, values: impl IntoIterator<Item = f64>, finding: &str) -> bool {
        let shown = self.values_in(finding).into_iter().flatten().map(|(_, value)| value);
        self.conditions.iter().zip(values).zip(shown).any(|((condition, value), shown)| {
            let (excess, shown) = (condition.excess_of(value), condition.excess_of(shown));
            // What falls towards zero has only the limit's own size to fall by.
            let least_step = condition.limit.abs() / if condition.sign.starts_with('>') { 1.0 } else { 2.0 };
            excess > shown && excess - shown >= shown.max(least_step)
        })
    }
}

impl Condition {
    pub(super) fn read(text: &str) -> Option<Self> {
        SIGNS.into_iter().find_map(|sign| {
            let (field, limit) = text.split_once(sign)?;
            let limit = limit.trim().parse().ok().filter(|limit: &f64| limit.is_finite())?;
            let field = Some(field.trim()).filter(|field| is_name(field) && !field.contains(['<', '>', '=']))?;
            Some(Self { field: field.into(), sign, limit })
        })
    }

    /// The first value that meets it, or else any. A doubt about a comma matters only if it changes the verdict.
    pub(super) fn value_in(&self, contents: &Contents) -> Result<Option<f64>, &'static str> {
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
