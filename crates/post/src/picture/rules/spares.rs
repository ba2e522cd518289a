//! Withdraws a rule's alert that another has made needless.
//!
//! An alert gives way only to one that is at least as far beyond the rule, and that still waits for an operator. So whoever
//! acknowledges that one has been shown the worst. If another post had acknowledged it already, the alert comes back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embermesh_bundle::{Class, MessageId, NodeId};
use serde::{Deserialize, Serialize};

use super::judging::{Evidence, finding_for, findings_in, stands_for};
use super::{Rules, Threshold};
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::alerts::{Alert, MOST_ALERTS, Print};
use crate::picture::nodes::Heard;

/// An alert that this post has withdrawn. No other post may have it.
#[derive(Serialize, Deserialize)]
pub(super) struct GivenWay {
    heard: Heard,
    possible_repeat: bool,
    is_hearsay: bool,
    at: Moment,
    heirs: Vec<Print>,
}

/// Every post orders alerts alike, so they never withdraw all those of one fire between them.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Gravity {
    excess: f64,
    earliness: Reverse<MessageId>,
}

/// For each of its rules. It is empty for an alert that may not give way.
fn gravities(alert: &Alert) -> Vec<(&str, Gravity)> {
    let (id, words) = (alert.heard.id, alert.heard.body.text.as_deref());
    let verdicts = words.filter(|_| id.flow.class == Class::Reading && !alert.acknowledged).and_then(findings_in);
    let gravity = |(text, finding)| {
        let rule: Threshold = str::parse(text).ok()?;
        Some((text, Gravity { excess: rule.excess_in(finding)?, earliness: Reverse(id) }))
    };
    verdicts.and_then(|all| all.into_iter().map(gravity).collect()).unwrap_or_default()
}

/// Gravity goes only by a rule's first condition.
fn may_give_way(alert: &Alert, heir: &Alert, text: &str) -> Option<bool> {
    let rule: Threshold = text.parse().ok()?;
    let values = rule.values_in(finding_for(&alert.heard, text)?)?.into_iter().map(|(_, value)| value);
    stands_for(&heir.heard, (text, &rule), &alert.heard, values)
}

impl Rules {
    fn note_given_way(&mut self, print: Print, spare: GivenWay) {
        self.given_way.insert(print, spare);
        if self.given_way.len() > MOST_ALERTS {
            let oldest = self.given_way.iter().min_by_key(|(_, spare)| spare.at).map(|(&print, _)| print);
            oldest.and_then(|print| self.given_way.remove(&print));
        }
    }
}

impl Picture {
    pub(super) fn withdraw_spares(&mut self, node: NodeId, now: Moment) {
        let spell_of = |rule: &str, alert: &Alert| {
            Some((rule.to_owned(), self.rules.spells.get(&(rule.to_owned(), node))?.spell_at(alert.heard.at)?))
        };
        let mut gravest = BTreeMap::new();
        for alert in self.alerts.of_node(node) {
            for (rule, gravity) in gravities(alert) {
                let Some(spell) = spell_of(rule, alert) else { continue };
                let best = gravest.entry(spell).or_insert((gravity, alert.heard.at, alert.print));
                if gravity > best.0 {
                    *best = (gravity, alert.heard.at, alert.print);
                }
            }
        }
        let has_a_gap = |(rule, _): &(&str, _)| self.rules.thresholds.get(*rule).is_some_and(|it| it.gap.is_some());
        let as_spare = |alert: &Alert| {
            // A clear reading may yet part the spell, and only the post that judged an alert can raise it again.
            if alert.is_hearsay && gravities(alert).iter().any(has_a_gap) {
                return None;
            }
            let heir_for = |(rule, own)| {
                let heir = gravest.get(&spell_of(rule, alert)?).filter(|heir| heir.0 > own)?.2;
                may_give_way(alert, self.alerts.with_print(heir)?.1, rule)?.then_some(heir)
            };
            let heirs = gravities(alert).into_iter().map(heir_for).collect::<Option<Vec<_>>>()?;
            let (heard, &Alert { possible_repeat, is_hearsay, .. }) = (alert.heard.clone(), alert);
            (!heirs.is_empty())
                .then_some((alert.print, GivenWay { heard, possible_repeat, is_hearsay, at: now, heirs }))
        };
        for (print, spare) in Vec::from_iter(self.alerts.of_node(node).filter_map(as_spare)) {
            self.withdraw_alert(print, now);
            self.rules.note_given_way(print, spare);
        }
        for ((rule, _), (Gravity { earliness: Reverse(id), .. }, at, _)) in gravest {
            self.rules.spells.edit(&(rule, node)).into_iter().for_each(|spells| spells.give_alert(id, at));
        }
    }

    /// Brings back the alerts that gave way to `heir` after another post had acknowledged it.
    pub(crate) fn undo_withdrawals(&mut self, heir: Print, acknowledged: Moment, now: Moment) {
        let its_spares = self.rules.given_way.iter().filter(|(_, spare)| spare.heirs.contains(&heir));
        let too_late = its_spares.filter(|(_, spare)| acknowledged <= spare.at);
        for print in Vec::from_iter(too_late.map(|(&print, _)| print)) {
            let Some(spare) = self.rules.given_way.remove(&print) else { continue };
            if spare.is_hearsay {
                self.alerts.adopt(print, spare.heard.clone(), now);
            } else {
                self.alerts.raise(spare.heard.clone(), None, spare.possible_repeat, now);
            }
            self.judge(&spare.heard, Evidence::Alert, None, now);
        }
    }

    /// Whether another post's withdrawal of an alert may stand. That post may not have known of an acknowledgement.
    pub(crate) fn has_heirs(&self, alert: &Alert) -> bool {
        self.has_graver(alert, |_, _| true)
    }

    /// A post of 0.7.0 goes by gravity alone, and so withdraws an alert that the next reading would raise again here.
    pub(crate) fn is_spare(&self, alert: &Alert) -> bool {
        self.has_graver(alert, |heir, rule| may_give_way(alert, heir, rule) == Some(true))
    }

    /// Whether there is a graver alert that `will_do`, for each of this one's rules.
    fn has_graver(&self, alert: &Alert, will_do: impl Fn(&Alert, &str) -> bool) -> bool {
        let has_one = |&(rule, own): &(&str, Gravity)| {
            let is_graver = |heir: &&Alert| gravities(heir).iter().any(|&(its, other)| its == rule && other > own);
            self.alerts.of_node(alert.heard.id.flow.source).filter(is_graver).any(|heir| will_do(heir, rule))
        };
        let own = gravities(alert);
        !own.is_empty() && own.iter().all(has_one)
    }
}
