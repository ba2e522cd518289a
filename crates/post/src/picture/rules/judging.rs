//! Turns readings into alerts, one for each spell beyond a rule.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, MessageId};

use super::Unread;
use crate::clock::Moment;
use crate::picture::fields::Contents;
use crate::picture::nodes::Heard;
use crate::picture::{Excerpt, Picture};

/// An alert's words are all that tells other posts which rules it is for.
const BEFORE_A_RULE: &str = "(rule: ";

/// What is known of a reading.
#[derive(Clone, Copy)]
pub enum Evidence<'a> {
    /// It is in this post's inbox.
    Own { contents: &'a Contents, in_doubt: bool },
    /// Another post has judged it.
    Hearsay(&'a Contents),
    /// It has raised an alert, whose words are given as its body.
    Alert,
}

fn names(alert: &Heard, rule: &str) -> bool {
    alert.body.text.as_ref().is_some_and(|words| words.contains(&format!("{BEFORE_A_RULE}{rule})")))
}

impl Picture {
    /// Judges a reading by every rule, or `only` by one.
    pub fn judge(&mut self, reading: &Heard, evidence: Evidence, only: Option<&str>, now: Moment) {
        let (&Heard { id, at, .. }, node) = (reading, reading.id.flow.source);
        if id.flow.class != Class::Reading {
            return;
        }
        let (mut due, mut has_spare) = (BTreeMap::<MessageId, (Moment, Vec<String>)>::new(), false);
        for (text, rule) in self.rules.parsed.iter().filter(|(text, _)| only.is_none_or(|only| only == *text)) {
            let key = (text.clone(), node);
            let spells = self.rules.spells.edit_unsaved_or_default(key.clone());
            let mut matters = true;
            match evidence {
                Evidence::Alert if names(reading, text) => spells.note_met(id, at, None, Some(id), now),
                Evidence::Alert => continue,
                Evidence::Own { contents, .. } | Evidence::Hearsay(contents) => {
                    let is_own = matches!(evidence, Evidence::Own { .. });
                    if is_own {
                        spells.note_arrival(at, now);
                    } else if !id.flow.is_for_any_post() {
                        spells.note_for_another_post(at);
                    }
                    match rule.value_in(contents) {
                        Ok(Some(value)) if rule.is_met_by(value) => {
                            if is_own || id.flow.is_for_any_post() {
                                spells.note_in_run(id, reading.body.bytes);
                            }
                            spells.note_met(id, at, is_own.then_some(value), None, now);
                        }
                        Err(cause) if is_own => {
                            let before = self.rules.unread.get(text);
                            let count = before.map_or(1, |before| before.count + u64::from(before.last != id));
                            self.rules.unread.insert(text.clone(), Unread { count, last: id, cause: cause.into() });
                        }
                        // Another post tells only the beginning of a text. A doubt must not hide the next fire.
                        Ok(Some(_)) | Err(_) => matters = spells.note_clear(at),
                        Ok(None) => {
                            if is_own {
                                spells.note_in_run(id, reading.body.bytes);
                            }
                            matters = spells.note_silent(at);
                        }
                    }
                }
            }
            for peak in spells.settle(now, &self.reach, &mut has_spare) {
                let words = format!("{} is {} {BEFORE_A_RULE}{text})", rule.field, peak.value);
                due.entry(peak.id).or_insert((peak.at, Vec::new())).1.push(words);
            }
            // Most readings are clear and long after any fire, and are not worth a write for each rule.
            if matters && !spells.is_empty() {
                self.rules.spells.edit(&key);
            }
        }
        for (its_id, (at, words)) in due {
            let place = reading.place.filter(|_| its_id == id).or_else(|| self.nodes.place_at(node, at));
            let earlier = self.alerts.number_of(&its_id).and_then(|it| self.alerts.get(it)?.heard.body.text.clone());
            let is_new = |part: &&String| earlier.as_ref().is_none_or(|earlier| !earlier.contains(*part));
            let words = Vec::from_iter(earlier.iter().chain(words.iter().filter(is_new)).cloned()).join("; ");
            let body = Excerpt { bytes: words.len() as u64, text: Some(words) };
            let in_doubt = matches!(evidence, Evidence::Own { in_doubt: true, .. });
            self.alerts.raise(Heard { id: its_id, at, hops: reading.hops, body, place }, None, in_doubt, now);
        }
        if has_spare {
            let raised = self.alerts.ids_from(node).filter(|id| id.flow.class == Class::Reading);
            Vec::from_iter(raised).into_iter().for_each(|id| self.withdraw_if_spare(id, now));
        }
    }

    /// An alert goes only if each of its rules has another for the same spell. One that was acknowledged stays on record.
    fn withdraw_if_spare(&mut self, id: MessageId, now: Moment) {
        let Some(alert) = self.alerts.number_of(&id).and_then(|number| self.alerts.get(number)) else { return };
        let has_another = |rule: &&String| {
            let spells = self.rules.spells.get(&((*rule).clone(), id.flow.source));
            let other = spells.and_then(|spells| spells.alert_at(alert.heard.at)).filter(|other| *other < id);
            let other = other.and_then(|other| self.alerts.get(self.alerts.number_of(&other)?));
            names(&alert.heard, rule) && other.is_some_and(|other| names(&other.heard, rule))
        };
        let named = alert.heard.body.text.as_ref().map(|words| words.matches(BEFORE_A_RULE).count());
        if !alert.acknowledged && named == Some(self.rules.parsed.keys().filter(has_another).count()) {
            self.withdraw_alert(alert.print, now);
        }
    }

    /// Takes in a rule that another post added at `added`. The readings since then have yet to be judged by it.
    pub fn adopt_rule(&mut self, text: &str, added: Moment, now: Moment) {
        let Some(rule) = text.parse().ok().filter(|_| !self.rules.has(text)) else { return };
        self.rules.add(rule);
        self.rules.arrears.insert(text.into(), added);
        let raised = self.alerts.newest_first().map(|(_, alert)| &alert.heard).filter(|alert| names(alert, text));
        for alert in Vec::from_iter(raised.cloned()).iter().rev() {
            self.judge(alert, Evidence::Alert, Some(text), now);
        }
    }
}
