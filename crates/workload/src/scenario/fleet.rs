//! The scenario's nodes: numbering them, placing them, and picking them out by name.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use embermesh_bundle::{NodeId, Role};
use rand::Rng;
use rand::seq::IndexedRandom;
use toml::Spanned;

use super::placement::places;
use super::spec::{Group, Pairing};
use super::values::Selector;
use super::{Scenario, Stream};
use crate::geometry::distance;
use crate::leaves::Kind;
use crate::{Area, Error, Fix, Node, Point, Track, limits};

pub struct Member {
    pub node: Node,
    pub is_leaf: bool,
    /// Empty if the node has no place, and so has only scheduled contacts.
    pub fixes: Vec<Fix>,
    /// For each radio of the scenario, how far this node reaches on it, if it has it and it has a range.
    pub range_m: Vec<Option<f64>>,
}

/// Other stages name a node by its index in `members`.
pub struct Fleet<'a> {
    scenario: &'a Scenario<'a>,
    pub members: Vec<Member>,
    /// The members of each `[[nodes]]` entry.
    pub groups: Vec<Range<usize>>,
    by_number: HashMap<u32, usize>,
}

impl Member {
    pub fn start(&self) -> Option<Point> {
        self.fixes.first().map(|fix| fix.place)
    }
}

impl<'a> Fleet<'a> {
    pub fn place(scenario: &'a Scenario) -> Result<Self, Error> {
        let mut fleet = Self { scenario, members: Vec::new(), groups: Vec::new(), by_number: HashMap::new() };
        let mut allowance = limits::NODES;
        for (index, entry) in scenario.spec.nodes.iter().enumerate() {
            let count = entry.get_ref().count.unwrap_or(1);
            allowance.spend(count).map_err(|cause| scenario.error(entry, cause))?;
            let places = places(scenario, entry, count, &mut scenario.random(Stream::Places, index))?;
            fleet.enlist(entry, count, &places)?;
        }
        if fleet.members.is_empty() {
            return Err(Error::in_file(&scenario.source.path, "has no nodes; add a [[nodes]] entry"));
        }
        Ok(fleet)
    }

    fn enlist(&mut self, entry: &Spanned<Group>, count: usize, places: &[Point]) -> Result<(), Error> {
        let (scenario, group) = (self.scenario, entry.get_ref());
        if let Some(name) = &group.name
            && (name.get_ref() == "all"
                || name.get_ref().parse::<Kind>().is_ok()
                || scenario.spec.areas.contains_key(name.get_ref()))
        {
            return Err(scenario.error(name, format!("{:?} already names a role, an area or everyone", name.get_ref())));
        }
        let radios = scenario.radios_or_all(&group.radios)?;
        if radios.is_empty() {
            return Err(scenario.error(entry, "these nodes have no radio"));
        }
        let usual = scenario.spec.radios.values().map(|radio| radio.get_ref().range_m.map(|range| range.0));
        let mut range_m: Vec<_> =
            usual.enumerate().map(|(radio, range)| range.filter(|_| radios.contains(&radio))).collect();
        for (name, range) in &group.range_m {
            let lacking = || scenario.error(name, "these nodes lack that radio, or it has no `range_m` of its own");
            *range_m[scenario.radio(name)?].as_mut().ok_or_else(lacking)? = range.0;
        }

        let Kind { role, is_leaf } = group.role.0;
        let storage_bytes = group.storage_bytes.unwrap_or(group.role.0.usual_storage_bytes());
        let after_last = self.members.last().map_or(1, |last| u64::from(last.node.id.0) + 1);
        let first = group.number.map_or(after_last, u64::from);
        self.groups.push(self.members.len()..self.members.len() + count);
        for index in 0..count {
            let number = u32::try_from(first + index as u64).ok().filter(|&number| number > 0);
            let number =
                number.ok_or_else(|| scenario.error(entry, format!("node numbers run from 1 to {}", u32::MAX)))?;
            if self.by_number.insert(number, self.members.len()).is_some() {
                return Err(scenario.error(entry, format!("node number {number} is already taken")));
            }
            let node = Node { id: NodeId(number), role, radios: radios.clone(), storage_bytes };
            let fixes = places.get(index).map(|&place| Fix { at_s: 0.0, place }).into_iter().collect();
            self.members.push(Member { node, is_leaf, fixes, range_m: range_m.clone() });
        }
        Ok(())
    }

    /// At least one node, in the order named, and none twice.
    pub fn select(&self, selector: &Spanned<Selector>) -> Result<Vec<usize>, Error> {
        match self.matching(selector.get_ref()) {
            Ok(chosen) if chosen.is_empty() => Err(self.scenario.error(selector, "this matches no node")),
            outcome => outcome.map_err(|cause| self.scenario.error(selector, cause)),
        }
    }

    fn matching(&self, selector: &Selector) -> Result<Vec<usize>, String> {
        match selector {
            Selector::Number(number) => {
                self.by_number.get(number).map(|&index| vec![index]).ok_or_else(|| format!("there is no node {number}"))
            }
            Selector::Name(name) => self.named(name),
            Selector::List(parts) => {
                let (mut chosen, mut seen) = (Vec::new(), HashSet::new());
                for part in parts {
                    chosen.extend(self.matching(part)?.into_iter().filter(|&index| seen.insert(index)));
                }
                Ok(chosen)
            }
        }
    }

    fn named(&self, name: &str) -> Result<Vec<usize>, String> {
        let spec = &self.scenario.spec;
        let those =
            |test: &dyn Fn(&Member) -> bool| Ok((0..self.members.len()).filter(|&i| test(&self.members[i])).collect());
        if name == "all" {
            return those(&|_| true);
        }
        if let Ok(Kind { role, is_leaf }) = name.parse() {
            return those(&|member| (member.node.role, member.is_leaf) == (role, is_leaf));
        }
        if let Some(area) = spec.areas.get(name) {
            return those(&|member| member.start().is_some_and(|place| area.contains(place)));
        }
        let groups = spec.nodes.iter().zip(&self.groups);
        let named: Vec<_> =
            groups.filter_map(|(group, members)| Some((group.get_ref().name.as_ref()?.get_ref(), members))).collect();
        if named.iter().all(|(other, _)| *other != name) {
            let known = named.iter().map(|(name, _)| *name).chain(spec.areas.keys());
            let known: Vec<&str> = known.map(String::as_str).chain(Role::ALL.iter().map(|role| role.name())).collect();
            return Err(format!("nothing is named {name:?}; the names are: {}, all", known.join(", ")));
        }
        Ok(named.into_iter().filter(|(other, _)| *other == name).flat_map(|(_, members)| members.clone()).collect())
    }

    /// Pairs every node of one side with every node of the other, or each of the larger side with one partner.
    pub fn pairs(
        &self,
        a: &[usize],
        b: &[usize],
        pairing: Pairing,
        random: &mut impl Rng,
    ) -> Result<Vec<[usize; 2]>, String> {
        let pairs: Vec<[usize; 2]> = match pairing {
            Pairing::All => {
                let mut allowance = limits::PAIRS;
                allowance.spend(a.len() * b.len())?;
                a.iter().flat_map(|&a| b.iter().map(move |&b| [a, b])).filter(|[a, b]| a != b).collect()
            }
            _ if a.len() >= b.len() => {
                a.iter().filter_map(|&one| Some([one, self.partner(one, b, pairing, random)?])).collect()
            }
            _ => b.iter().filter_map(|&one| Some([self.partner(one, a, pairing, random)?, one])).collect(),
        };
        if pairs.is_empty() {
            return Err("both sides are the same node".to_owned());
        }
        Ok(pairs)
    }

    /// Where nodes have no places, none is nearest, and the choice is random.
    fn partner(&self, one: usize, among: &[usize], pairing: Pairing, random: &mut impl Rng) -> Option<usize> {
        let apart = |other: usize| Some((distance(self.members[one].start()?, self.members[other].start()?), other));
        let others = among.iter().copied().filter(|&other| other != one);
        if matches!(pairing, Pairing::Nearest)
            && let Some((_, nearest)) = others.filter_map(apart).min_by(|a, b| a.0.total_cmp(&b.0))
        {
            return Some(nearest);
        }
        among.choose_multiple(random, 2).copied().find(|&other| other != one)
    }

    pub fn areas(&self) -> Vec<Area> {
        let areas = self.scenario.spec.areas.iter().map(|(name, area)| {
            let inside = self.members.iter().filter(|member| member.start().is_some_and(|place| area.contains(place)));
            Area { name: name.clone(), outline: area.outline(), nodes: inside.map(|member| member.node.id).collect() }
        });
        areas.collect()
    }

    pub fn into_nodes_and_tracks(self) -> (Vec<Node>, Vec<Track>) {
        let split = |Member { node, fixes, .. }| (Track { node: node.id, fixes }, node);
        let (mut tracks, nodes): (Vec<_>, _) = self.members.into_iter().map(split).unzip();
        tracks.retain(|track| !track.fixes.is_empty());
        (nodes, tracks)
    }
}
