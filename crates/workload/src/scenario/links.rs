//! Who hears whom and when: range and schedules give contacts; ridges, jammers and partitions take them away.

use std::collections::HashSet;

use embermesh_bundle::Role;
use toml::Spanned;

use super::fleet::{Fleet, Member};
use super::spec::Schedule;
use super::{Scenario, Stream};
use crate::geometry::{Bounds, in_range, in_sight, near_pairs};
use crate::limits::{self, Allowance};
use crate::model::sort_contacts;
use crate::span::{self, Span};
use crate::{Contact, Error, Fix, Jammer, Point};

pub fn contacts(scenario: &Scenario, fleet: &Fleet) -> Result<(Vec<Contact>, Vec<Jammer>), Error> {
    let mut links = Links {
        scenario,
        fleet,
        exposures: fleet.members.iter().map(|_| Vec::new()).collect(),
        jamming: Vec::new(),
        cuts: Vec::new(),
        contacts: Vec::new(),
        bursts_allowed: limits::BURSTS,
        contacts_allowed: limits::CONTACTS,
    };
    links.place_jammers()?;
    links.draw_partitions()?;
    for (radio, entry) in scenario.spec.radios.values().enumerate() {
        links.add_by_range(radio, entry.get_ref().loss.0).map_err(|cause| scenario.error(entry, cause))?;
    }
    for (index, entry) in scenario.spec.contacts.iter().enumerate() {
        links.add_scheduled(index, entry)?;
    }
    sort_contacts(&mut links.contacts);
    Ok((links.contacts, links.jamming.into_iter().map(|jamming| jamming.jammer).collect()))
}

struct Links<'a> {
    scenario: &'a Scenario<'a>,
    fleet: &'a Fleet<'a>,
    jamming: Vec<Jamming>,
    /// For each node, the jammers that it comes within, and when.
    exposures: Vec<Vec<(usize, Vec<Span>)>>,
    cuts: Vec<Cut>,
    contacts: Vec<Contact>,
    bursts_allowed: Allowance,
    contacts_allowed: Allowance,
}

struct Jamming {
    jammer: Jammer,
    radios: Vec<usize>,
    loss: f64,
}

struct Cut {
    inside: HashSet<usize>,
    spans: Vec<Span>,
}

impl Links<'_> {
    fn place_jammers(&mut self) -> Result<(), Error> {
        let scenario = self.scenario;
        for (index, entry) in scenario.spec.jammers.iter().enumerate() {
            let (spec, at_entry) = (entry.get_ref(), |cause| scenario.error(entry, cause));
            let mut random = scenario.random(Stream::Jammers, index);
            let bursts =
                spec.when.spans(scenario.duration_s, &mut random, &mut self.bursts_allowed).map_err(at_entry)?;
            let jammer = Jammer { centre: spec.centre.0, radius_m: spec.radius_m.0, bursts };
            let site = [Fix { at_s: 0.0, place: jammer.centre }];
            for (member, exposures) in self.fleet.members.iter().zip(&mut self.exposures) {
                if Bounds::of_track(&member.fixes).is_near(&Bounds::of_track(&site), jammer.radius_m) {
                    let inside = in_range(&member.fixes, &site, jammer.radius_m, scenario.duration_s);
                    self.bursts_allowed.spend(inside.len() + 1).map_err(at_entry)?;
                    exposures.push((index, inside));
                }
            }
            let (radios, loss) = (scenario.radios_or_all(&spec.radios)?, spec.loss.map_or(1.0, |loss| loss.0));
            self.jamming.push(Jamming { jammer, radios, loss });
        }
        Ok(())
    }

    fn draw_partitions(&mut self) -> Result<(), Error> {
        let scenario = self.scenario;
        for (index, entry) in scenario.spec.partitions.iter().enumerate() {
            let (spec, at_entry) = (entry.get_ref(), |cause| scenario.error(entry, cause));
            let inside: HashSet<usize> = self.fleet.select(&spec.nodes)?.into_iter().collect();
            self.bursts_allowed.spend(inside.len()).map_err(at_entry)?;
            let mut random = scenario.random(Stream::Partitions, index);
            let spans =
                spec.when.spans(scenario.duration_s, &mut random, &mut self.bursts_allowed).map_err(at_entry)?;
            self.cuts.push(Cut { inside, spans });
        }
        Ok(())
    }

    /// A pair hears each other within the longer of their two ranges. Drones fly above the ridges.
    fn add_by_range(&mut self, radio: usize, loss: f64) -> Result<(), String> {
        let members = &self.fleet.members;
        let reach =
            |(index, member): (usize, &Member)| member.start().and(member.range_m[radio]).map(|range| (index, range));
        let equipped: Vec<(usize, f64)> = members.iter().enumerate().filter_map(reach).collect();
        let boxes: Vec<Bounds> = equipped.iter().map(|&(index, _)| Bounds::of_track(&members[index].fixes)).collect();
        let lines = self.scenario.spec.ridges.iter().flat_map(|ridge| ridge.line.0.windows(2));
        let ridges: Vec<[Point; 2]> = lines.map(|leg| [leg[0], leg[1]]).collect();

        for (i, j) in near_pairs(&boxes, equipped.iter().map(|&(_, range)| range).fold(0.0, f64::max)) {
            let (pair, range_m) = ([equipped[i].0, equipped[j].0], equipped[i].1.max(equipped[j].1));
            if !boxes[i].is_near(&boxes[j], range_m) {
                continue;
            }
            let [a, b] = pair.map(|index| &members[index]);
            let mut spans = in_range(&a.fixes, &b.fixes, range_m, self.scenario.duration_s);
            if !spans.is_empty() && a.node.role != Role::Drone && b.node.role != Role::Drone {
                let near_both =
                    |ridge: &[Point; 2]| [i, j].iter().all(|&k| boxes[k].is_near(&Bounds::around(*ridge), range_m));
                let ridges: Vec<_> = ridges.iter().copied().filter(near_both).collect();
                spans = in_sight(&a.fixes, &b.fixes, &ridges, spans);
            }
            spans.into_iter().try_for_each(|span| self.add(pair, radio, loss, span))?;
        }
        Ok(())
    }

    fn add_scheduled(&mut self, index: usize, entry: &Spanned<Schedule>) -> Result<(), Error> {
        let (scenario, fleet, spec) = (self.scenario, self.fleet, entry.get_ref());
        let at_entry = |cause| scenario.error(entry, cause);
        let mut random = scenario.random(Stream::Contacts, index);
        let mut pairs = match (&spec.a, &spec.b, &spec.chain) {
            (Some(a), Some(b), None) => {
                fleet.pairs(&fleet.select(a)?, &fleet.select(b)?, spec.pairs, &mut random).map_err(at_entry)?
            }
            (None, None, Some(chain)) => fleet.select(chain)?.windows(2).map(|link| [link[0], link[1]]).collect(),
            _ => return Err(at_entry("give either `a` and `b`, or `chain`".to_owned())),
        };
        pairs.iter_mut().for_each(|pair| pair.sort_unstable());
        pairs.sort_unstable();
        pairs.dedup();

        let radio = scenario.radio(&spec.radio)?;
        let loss = spec.loss.unwrap_or(scenario.spec.radios[&scenario.radios[radio].name].get_ref().loss).0;
        for pair in pairs {
            if let Some(deaf) =
                pair.map(|index| &fleet.members[index].node).iter().find(|node| !node.radios.contains(&radio))
            {
                return Err(scenario.error(&spec.radio, format!("node {} lacks this radio", deaf.id)));
            }
            let spans =
                spec.when.spans(scenario.duration_s, &mut random, &mut self.bursts_allowed).map_err(at_entry)?;
            spans.into_iter().try_for_each(|span| self.add(pair, radio, loss, span)).map_err(at_entry)?;
        }
        Ok(())
    }

    /// Adds what is left of a contact, with the worst loss that applies at each moment.
    fn add(&mut self, pair: [usize; 2], radio: usize, own_loss: f64, whole: Span) -> Result<(), String> {
        let layers = self.interference(pair, radio, whole);
        let mut edges: Vec<f64> =
            layers.iter().flat_map(|(_, spans)| spans.as_flattened()).copied().chain(whole).collect();
        edges.sort_by(f64::total_cmp);
        edges.dedup();

        let [a, b] = pair.map(|index| self.fleet.members[index].node.id);
        let first = self.contacts.len();
        for piece in edges.windows(2) {
            let (start_s, end_s) = (piece[0], piece[1]);
            let active = layers.iter().filter(|(_, spans)| span::clipped(spans, [start_s, end_s]).next().is_some());
            let loss = active.fold(own_loss, |worst, &(loss, _)| worst.max(loss));
            match self.contacts[first..].last_mut() {
                _ if loss >= 1.0 => {}
                Some(last) if last.end_s == start_s && last.loss == loss => last.end_s = end_s,
                _ => {
                    self.contacts_allowed.spend(1)?;
                    self.contacts.push(Contact { start_s, end_s, a, b, radio, loss });
                }
            }
        }
        Ok(())
    }

    /// Each thing that harms the pair during the span: the loss that it causes, and when.
    fn interference(&self, [a, b]: [usize; 2], radio: usize, during: Span) -> Vec<(f64, Vec<Span>)> {
        let cuts = self.cuts.iter().filter(|cut| cut.inside.contains(&a) != cut.inside.contains(&b));
        let cuts = cuts.map(|cut| (1.0, span::clipped(&cut.spans, during).collect()));
        let jams = self.exposures[a].iter().chain(&self.exposures[b]).filter_map(|(jammer, inside)| {
            let Jamming { jammer, radios, loss } = &self.jamming[*jammer];
            let jammed = span::clipped(inside, during).flat_map(|inside| span::clipped(&jammer.bursts, inside));
            radios.contains(&radio).then(|| (*loss, jammed.collect()))
        });
        cuts.chain(jams).collect()
    }
}
