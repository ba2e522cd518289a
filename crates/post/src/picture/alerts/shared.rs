//! What makes an alert the same one at every post.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use embermesh_bundle::{Class, MessageId, NodeId, Wire, wire_struct};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Alert, Alerts, MOST_ALERTS};
use crate::clock::Moment;
use crate::picture::nodes::Heard;
use crate::picture::rules::{BETWEEN_RULES, words_of};

/// A source's date that is further than this from the post's reckoning comes of a wrong clock.
const DATES_AGREE_WITHIN_S: u64 = 3600;

/// Names an alert among posts. Its id cannot, since an alert for all posts has another id at each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Print([u8; 12]);
wire_struct!(Print { 0 });

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledger {
    pub post: NodeId,
    /// The operator's, if it was given.
    pub name: Option<String>,
}

impl fmt::Display for Print {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl FromStr for Print {
    type Err = ParseIntError;

    fn from_str(hex: &str) -> Result<Self, ParseIntError> {
        let [_, _, _, _, bytes @ ..] = u128::from_str_radix(hex, 16)?.to_be_bytes();
        Ok(Self(bytes))
    }
}

impl Print {
    pub(crate) fn of(what: impl Wire) -> Self {
        let digest = blake3::hash(&what.to_bytes());
        Self(std::array::from_fn(|index| digest.as_bytes()[index]))
    }

    /// A rule's alert has its words in its print, so no acknowledgement covers a rule that it did not name.
    fn of_words(heard: &Heard) -> Self {
        Self::of((heard.id, heard.body.text.clone()))
    }

    /// For an alert that an earlier release saved, without its date. Copies that were acknowledged are matched by their
    /// numbers. One that still waits for an operator is never taken for another.
    pub(super) fn of_old(Alert { heard, acknowledged, .. }: &Alert) -> Self {
        let MessageId { flow, seq } = heard.id;
        match &heard.body.text {
            Some(text) if *acknowledged => Self::of(((flow.source, flow.epoch), (text.clone(), seq))),
            _ => Self::of(heard.id),
        }
    }
}

impl Alerts {
    pub fn changed(&self) -> Vec<u64> {
        self.table.changed()
    }

    /// Copies have the same source, start, date and body. Two such alerts in one flow are told apart by counting them.
    pub(super) fn print_for(&self, heard: &Heard, sealed: Option<(u32, &[u8])>) -> Print {
        let id = heard.id;
        if id.flow.class == Class::Reading {
            return Print::of_words(heard);
        }
        let Some((date_s, body)) = sealed else { return Print::of(id) };
        let likeness = Print::of(((id.flow.source, id.flow.epoch), (date_s, body.to_vec())));
        let is_free = |print: &Print| self.prints.get(print).is_none_or(|it| self.table[it].heard.id.flow != id.flow);
        (0u64..).map(|count| Print::of((likeness, count))).find(is_free).expect("there are not so many alerts")
    }

    /// Its source's date, or else the minute by this post's clock, since posts that raise one alert do so seconds apart.
    pub(super) fn date_for(&self, Alert { heard, date_s, .. }: &Alert) -> u32 {
        let sent_s = heard.at.0.saturating_add_signed(self.wall_lead_ms) / 1000 + heard.prior_age_s.unwrap_or(0);
        date_s
            .filter(|&date_s| sent_s.abs_diff(date_s.into()) < DATES_AGREE_WITHIN_S)
            .unwrap_or((sent_s / 60 * 60) as u32)
    }

    pub fn adopt_date(&mut self, print: Print, date_s: Option<u32>) {
        if let Some(alert) = self.prints.get(&print).and_then(|number| self.table.edit(number)) {
            alert.date_s = date_s.or(alert.date_s);
        }
    }

    /// An alert that another post has told of comes here too.
    pub(super) fn confirm(&mut self, number: u64, heard: Heard) {
        let Some(alert) = self.table.edit(&number) else { return };
        alert.heard.place = alert.heard.place.or(heard.place);
        if alert.heard.id != heard.id {
            // The application knows it by the id in this post's inbox.
            alert.other_ids.push(std::mem::replace(&mut alert.heard.id, heard.id));
            self.numbers.insert(heard.id, number);
        }
        alert.is_hearsay = false;
    }

    /// A full table may have forgotten it on purpose.
    pub fn has_or_is_full(&self, print: Print) -> bool {
        self.prints.contains_key(&print) || self.is_full()
    }

    /// A reading has one alert. If `heard` names a rule that the known one does not, that gives up its place and its words.
    ///
    /// Returns whether `heard` has gained any.
    pub(super) fn join_words(&mut self, heard: &mut Heard) -> bool {
        let Some(&number) = self.numbers.get(&heard.id).filter(|_| heard.id.flow.class == Class::Reading) else {
            return false;
        };
        let [known, new] = [&self.table[&number].heard, heard].map(|it| {
            BTreeSet::from_iter(it.body.text.iter().flat_map(|words| words.split(BETWEEN_RULES)).map(String::from))
        });
        if known.is_superset(&new) {
            return false;
        }
        self.remove(number);
        let has_gained = !new.is_superset(&known);
        if has_gained {
            heard.body = words_of(&known | &new);
        }
        has_gained
    }

    pub fn adopt(&mut self, print: Print, mut heard: Heard, now: Moment) {
        if self.join_words(&mut heard) {
            return self.raise(heard, None, false, now);
        }
        let known = self.prints.get(&print).or(self.numbers.get(&heard.id));
        match known.and_then(|number| self.table.edit(number)) {
            Some(alert) => alert.heard.place = heard.place.or(alert.heard.place),
            None => self.add(Alert { is_hearsay: true, ..Alert::new(heard, print, now) }),
        }
    }

    pub fn with_print(&self, print: Print) -> Option<(u64, &Alert)> {
        self.prints.get(&print).map(|number| (*number, &self.table[number]))
    }

    pub fn withdraw(&mut self, print: Print) {
        let Some(&number) = self.prints.get(&print) else { return };
        let node = self.table[&number].heard.id.flow.source;
        self.remove(number);
        let may_be_heir =
            |it: &&u64| self.table[it].heard.id.flow.class == Class::Reading && !self.table[it].acknowledged;
        self.heirs.extend(self.by_node.get(&node).into_iter().flatten().filter(may_be_heir));
        if self.withdrawn.len() >= MOST_ALERTS {
            self.withdrawn.pop_first();
        }
        self.withdrawn.insert(number);
    }

    /// One that a full table has forgotten is still true.
    pub fn was_withdrawn(&self, number: u64) -> bool {
        self.withdrawn.contains(&number)
    }

    /// Some post had it by then, so it is no news to one that is told of it later.
    pub fn note_seen_by(&mut self, print: Print, at: Moment) {
        if let Some(alert) = self.prints.get(&print).and_then(|number| self.table.edit(number)) {
            alert.arrived = alert.arrived.min(Some(at));
        }
    }

    pub fn adopt_acknowledgement(&mut self, print: Print, by: Option<Acknowledger>) {
        self.prints.get(&print).copied().into_iter().for_each(|number| self.set_acknowledged(number, by.clone()));
    }
}
