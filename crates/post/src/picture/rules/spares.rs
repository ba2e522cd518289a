//! Withdraws a rule's alert that another has made needless.
//!
//! An alert gives way only to one that is at least as far beyond the rule, and that still waits for an operator. So whoever
//! acknowledges that one has been shown the worst.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embermesh_bundle::{Class, MessageId, NodeId};

use super::Rule;
use super::judging::verdicts_in;
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::alerts::Alert;

/// Every post orders alerts alike, so they never withdraw all those of one fire between them.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Gravity {
    excess: f64,
    earliness: Reverse<MessageId>,
}

/// For each of its rules. It is empty for an alert that may not give way.
fn gravities(alert: &Alert) -> Vec<(&str, Gravity)> {
    let (id, words) = (alert.heard.id, alert.heard.body.text.as_deref());
    let verdicts = words.filter(|_| id.flow.class == Class::Reading && !alert.acknowledged).and_then(verdicts_in);
    let gravity = |(text, value)| {
        let rule: Rule = str::parse(text).ok()?;
        Some((text, Gravity { excess: rule.excess_of(value), earliness: Reverse(id) }))
    };
    verdicts.and_then(|all| all.into_iter().map(gravity).collect()).unwrap_or_default()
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
                let best = gravest.entry(spell).or_insert((gravity, alert.heard.at));
                if gravity > best.0 {
                    *best = (gravity, alert.heard.at);
                }
            }
        }
        let is_spare = |alert: &&Alert| {
            let (own, heir_for) = (gravities(alert), |rule| gravest.get(&spell_of(rule, alert)?));
            !own.is_empty() && own.iter().all(|(rule, gravity)| heir_for(rule).is_some_and(|heir| heir.0 > *gravity))
        };
        let spares = Vec::from_iter(self.alerts.of_node(node).filter(is_spare).map(|alert| alert.print));
        spares.into_iter().for_each(|print| self.withdraw_alert(print, now));
        for ((rule, _), (Gravity { earliness: Reverse(id), .. }, at)) in gravest {
            self.rules.spells.edit(&(rule, node)).into_iter().for_each(|spells| spells.give_alert(id, at));
        }
    }

    /// Whether another post's withdrawal of an alert may stand. That post may not have known of an acknowledgement.
    pub(crate) fn has_heirs(&self, alert: &Alert) -> bool {
        let others = Vec::from_iter(self.alerts.of_node(alert.heard.id.flow.source).flat_map(gravities));
        let own = gravities(alert);
        !own.is_empty() && own.iter().all(|(rule, own)| others.iter().any(|(its, other)| its == rule && other > own))
    }
}
