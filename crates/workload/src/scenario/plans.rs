//! Flight plans, written from what the carriers will really do and then made as wrong as the scenario asks.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{NodeId, Role};
use rand::Rng;

use super::fleet::Fleet;
use super::{Scenario, Stream};
use crate::span::{self, Span};
use crate::{Contact, Error, PlannedVisit};

/// An operator would write two spells with less than this between them as one.
const SHORTEST_ABSENCE_S: f64 = 60.0;

pub fn plans(scenario: &Scenario, fleet: &Fleet, contacts: &[Contact]) -> Result<Vec<PlannedVisit>, Error> {
    let mut rows = Vec::new();
    for (index, entry) in scenario.spec.plans.iter().enumerate() {
        let (spec, mut random) = (entry.get_ref(), scenario.random(Stream::Plans, index));
        let carriers: Vec<_> = fleet.select(&spec.nodes)?.into_iter().map(|one| &fleet.members[one].node).collect();
        if let Some(fixed) = carriers.iter().find(|node| !node.role.is_carrier()) {
            return Err(scenario.error(entry, format!("node {} is a {}; plans are for carriers", fixed.id, fixed.role)));
        }
        let posts = fleet.members.iter().filter(|member| member.node.role == Role::Post);
        let doorsteps: Vec<_> =
            posts.map(|post| (post.node.id, doorstep(post.node.id, contacts, scenario.duration_s))).collect();
        let window = [spec.at_s.0, spec.until_s.map_or(scenario.duration_s, |until| until.0)];
        let truths: Vec<_> = carriers.iter().map(|node| visits(node.id, &doorsteps, contacts, window)).collect();
        for (place, carrier) in carriers.iter().enumerate() {
            // The first post that it will really meet is the one that can hand it the plan.
            let Some(&(by, _)) = truths[place].first() else { continue };
            let offset = if spec.swapped { carriers.len().div_ceil(2) } else { 0 };
            for &(post, spell) in &truths[(place + offset) % carriers.len()] {
                let error_s = spec.error_s.draw(&mut random) * if random.random() { 1.0 } else { -1.0 };
                let [from_s, until_s] = spell.map(|at_s| span::to_millisecond(at_s + error_s));
                let row = PlannedVisit { at_s: window[0], by, carrier: carrier.id, post, from_s, until_s };
                row.check().map_err(|cause| scenario.error(entry, cause))?;
                rows.push(row);
            }
        }
    }
    Ok(rows)
}

/// A post, and the nodes that are linked to it for the whole run.
fn doorstep(post: NodeId, contacts: &[Contact], duration_s: f64) -> BTreeSet<NodeId> {
    let mut linked: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
    for contact in contacts.iter().filter(|contact| contact.start_s <= 0.0 && contact.end_s >= duration_s) {
        linked.entry(contact.a).or_default().push(contact.b);
        linked.entry(contact.b).or_default().push(contact.a);
    }
    let (mut found, mut frontier) = (BTreeSet::new(), vec![post]);
    while let Some(node) = frontier.pop() {
        found.insert(node);
        frontier.extend(linked.remove(&node).unwrap_or_default());
    }
    found
}

/// A carrier's spells on each post's doorstep, earliest first.
fn visits(
    carrier: NodeId,
    doorsteps: &[(NodeId, BTreeSet<NodeId>)],
    contacts: &[Contact],
    window: Span,
) -> Vec<(NodeId, Span)> {
    let own: Vec<_> = contacts.iter().filter(|contact| [contact.a, contact.b].contains(&carrier)).collect();
    let mut visits = Vec::new();
    for (post, doorstep) in doorsteps {
        let near = own.iter().filter(|contact| doorstep.contains(&contact.a) || doorstep.contains(&contact.b));
        let padded = span::merged(near.map(|contact| [contact.start_s, contact.end_s + SHORTEST_ABSENCE_S]).collect());
        let spells: Vec<Span> = padded.into_iter().map(|[start, end]| [start, end - SHORTEST_ABSENCE_S]).collect();
        visits.extend(span::clipped(&spells, window).filter(|[start, end]| end - start >= 1.0).map(|one| (*post, one)));
    }
    visits.sort_by(|(_, one), (_, other)| one[0].total_cmp(&other[0]));
    visits
}
