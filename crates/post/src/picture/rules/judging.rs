//! Turns readings into alerts, one for each spell beyond a rule, and another each time that it grows far worse.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{Class, MessageId};

use super::rule::Verdict;
use super::spells::Joining;
use super::{Threshold, Unread};
use crate::clock::Moment;
use crate::picture::alerts::Alert;
use crate::picture::fields::{Contents, Fields};
use crate::picture::nodes::Heard;
use crate::picture::{Excerpt, Picture};

/// An alert's words are all that tells other posts which rules it is for.
const BEFORE_A_RULE: &str = "(rule: ";
pub const BETWEEN_RULES: &str = "; ";

/// What is known of a reading.
#[derive(Clone, Copy)]
pub enum Evidence<'a> {
    /// It is in this post's inbox.
    Own { contents: &'a Contents, in_doubt: bool },
    /// Another post has judged it.
    Hearsay(&'a Contents),
    /// It has raised an alert, whose words are given as its body.
    Alert,
    /// By this moment, another post had a clear reading of its source.
    Lull,
}

pub(super) fn words_for(finding: &str, rule: &str) -> String {
    format!("{finding} {BEFORE_A_RULE}{rule})")
}

fn names(alert: &Heard, rule: &str) -> bool {
    alert.body.text.as_ref().is_some_and(|words| words.contains(&format!("{BEFORE_A_RULE}{rule})")))
}

/// Every post puts the parts in the same order, and so gives the alert the same print.
pub fn words_of(parts: BTreeSet<String>) -> Excerpt {
    let words = Vec::from_iter(parts).join(BETWEEN_RULES);
    Excerpt { bytes: words.len() as u64, text: Some(words) }
}

/// Each rule that an alert's words name, with what met it.
pub(super) fn findings_in(words: &str) -> Option<Vec<(&str, &str)>> {
    let finding = |part| str::strip_suffix(part, ')')?.split_once(BEFORE_A_RULE).map(|(finding, rule)| (rule, finding));
    words.split(BETWEEN_RULES).map(finding).collect()
}

/// What met one rule, if this is an alert for that.
pub(super) fn finding_for<'a>(alert: &'a Heard, rule: &str) -> Option<&'a str> {
    let words = alert.body.text.as_deref().filter(|_| alert.id.flow.class == Class::Reading)?;
    findings_in(words)?.into_iter().find_map(|(its, finding)| (its == rule).then_some(finding))
}

/// Whether whoever has seen an alert for a rule needs none for this reading of the same spell.
pub(super) fn stands_for(
    alert: &Heard,
    (text, rule): (&str, &Threshold),
    reading: &Heard,
    values: impl IntoIterator<Item = f64>,
) -> Option<bool> {
    let may_be_an_earlier_fire = alert.may_be_older && !reading.may_be_older;
    Some(!rule.outgrows(values, finding_for(alert, text)?) && !may_be_an_earlier_fire)
}

/// The fields that an alert's words give as having met its rules.
pub fn values_in(words: &str) -> Fields {
    let of_one = |(rule, finding): (&str, &str)| rule.parse::<Threshold>().ok()?.values_in(finding);
    findings_in(words).into_iter().flatten().filter_map(of_one).flatten().collect()
}

impl Picture {
    /// Judges a reading by every rule, or `only` by one.
    pub fn judge(&mut self, reading: &Heard, evidence: Evidence, only: Option<&str>, now: Moment) {
        let (&Heard { id, at, .. }, node) = (reading, reading.id.flow.source);
        // Yesterday's fire may look like this morning's, if the post that tells of it has left out the night.
        let may_be_older = reading.may_be_older || Some(at) < self.ledger.unsure_before;
        if id.flow.class != Class::Reading
            || (may_be_older && matches!(evidence, Evidence::Alert | Evidence::Hearsay(_)))
        {
            return;
        }
        let (mut due, mut has_spare) = (BTreeMap::<MessageId, (Moment, BTreeSet<String>)>::new(), false);
        let mut lulls = Vec::new();
        for (text, rule) in self.rules.thresholds.iter().filter(|(text, _)| only.is_none_or(|only| only == *text)) {
            let key = (text.clone(), node);
            let spells = self.rules.spells.edit_unsaved_or_default(key.clone());
            let is_shared = rule.gap.is_some() && self.nodes.has_several_posts();
            let joining = match rule.gap {
                Some(gap) if is_shared => Joining::WithinUnlessMissing(gap),
                Some(gap) => Joining::Within(gap),
                None if self.nodes.has_several_posts() => Joining::Never,
                None => Joining::ByNumber,
            };
            let (mut matters, mut is_worth_keeping, mut own_values) = (true, false, None);
            match evidence {
                Evidence::Alert if names(reading, text) => spells.note_met(id, at, None, Some(id), now),
                Evidence::Alert => continue,
                Evidence::Lull => _ = spells.note_clear(at, joining),
                Evidence::Own { contents, .. } | Evidence::Hearsay(contents) => {
                    let is_own = matches!(evidence, Evidence::Own { .. });
                    match rule.verdict_on(contents) {
                        Verdict::Met(values) => {
                            if is_own || rule.gap.is_some() {
                                spells.note_in_run(id, reading.body.bytes);
                            }
                            own_values = is_own.then_some(values);
                            spells.note_met(id, at, own_values, None, now);
                        }
                        Verdict::Unread(cause) if is_own => {
                            let before = self.rules.unread.get(text);
                            let count = before.map_or(1, |before| before.count + u64::from(before.last != id));
                            self.rules.unread.insert(text.clone(), Unread { count, last: id, cause: cause.into() });
                        }
                        Verdict::Lacking if rule.gap.is_some() => {
                            spells.note_in_run(id, reading.body.bytes);
                            matters = is_shared && spells.may_go_on_to(at, joining);
                        }
                        // A sensor may leave the field out when all is well, and another post tells only the beginning
                        // of a text. A doubt must not hide the next fire.
                        _ => {
                            matters = spells.note_clear(at, joining);
                            is_worth_keeping = is_own && is_shared && spells.note_own_clear(at);
                        }
                    }
                }
            }
            for peak in spells.settle(now, joining, &mut has_spare) {
                let words = words_for(&rule.finding(peak.values()), text);
                due.entry(peak.id).or_insert((peak.at, BTreeSet::new())).1.insert(words);
            }
            if let Some((values, span)) = own_values.and_then(|values| Some((values, spells.span_at(at)?))) {
                let of_its_spell = self.alerts.of_node(node).filter(|alert| span.contains(&alert.heard.at));
                let stand_for_it = |alert: &Alert| stands_for(&alert.heard, (text, rule), reading, values);
                let mut verdicts = of_its_spell.filter_map(stand_for_it).peekable();
                if verdicts.peek().is_some() && !verdicts.any(|stands| stands) {
                    due.entry(id).or_insert((at, BTreeSet::new())).1.insert(words_for(&rule.finding(values), text));
                    has_spare = true;
                }
            }
            if is_shared {
                lulls.extend(spells.lulls_to_tell().map(|(beside, at)| (text.clone(), beside, at)));
            }
            // Most readings are clear and long after any fire, and are not worth a write for each rule.
            if is_worth_keeping || (matters && !spells.is_empty()) {
                self.rules.spells.edit(&key);
            }
        }
        lulls.into_iter().for_each(|(rule, beside, at)| self.publish_lull(rule, beside, at));
        for (its_id, (at, words)) in due {
            let place = reading.place.filter(|_| its_id == id).or_else(|| self.nodes.place_at(node, at));
            let (prior_age_s, body) = (reading.prior_age_s.filter(|_| its_id == id), words_of(words));
            let in_doubt = matches!(evidence, Evidence::Own { in_doubt: true, .. });
            self.alerts.raise(Heard { id: its_id, at, prior_age_s, body, place, ..*reading }, None, in_doubt, now);
        }
        if has_spare {
            self.withdraw_spares(node, now);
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
