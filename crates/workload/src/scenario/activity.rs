//! What the applications send, and what breaks.

use embermesh_bundle::{Class, NodeId, Role};
use rand::Rng;
use rand::seq::SliceRandom;

use super::fleet::Fleet;
use super::samples::Samples;
use super::spec::{FaultSpec, TrafficSpec};
use super::values::Selector;
use super::{Scenario, Stream};
use crate::groups::Grouping;
use crate::limits::{self, Allowance};
use crate::span::to_millisecond;
use crate::unnamed::Unnamed;
use crate::{Bodies, Error, Fault, FaultKind, Traffic};

/// Some messages between one pair of nodes.
struct Series {
    pair: [usize; 2],
    at_s: f64,
    count: u64,
    every_s: f64,
}

pub fn traffic(scenario: &Scenario, fleet: &Fleet, unnamed: &mut Unnamed) -> Result<(Vec<Traffic>, Bodies), Error> {
    let mut bodies = Bodies::default();
    let (mut rows, mut rows_allowed, mut messages_allowed) = (Vec::new(), limits::ROWS, limits::MESSAGES);
    for (index, entry) in scenario.spec.traffic.iter().enumerate() {
        let (spec, at_entry) = (entry.get_ref(), |cause| scenario.error(entry, cause));
        let mut random = scenario.random(Stream::Traffic, index);
        if spec.bytes.is_some() == spec.samples.is_some() {
            return Err(at_entry("give either `bytes` or `samples`".to_owned()));
        }
        if spec.group && (spec.at_s.is_none() || spec.count.is_some() || spec.samples.is_some()) {
            return Err(at_entry("traffic with `group` takes `at_s` and `bytes`, and no `count`".to_owned()));
        }
        let bytes_of_group = spec.bytes.filter(|_| spec.group).map(|bytes| bytes.draw(&mut random));
        let mut samples = spec.samples.as_ref().map(|file| Samples::read(scenario, file, &mut bodies)).transpose()?;
        let senders = fleet.select(&spec.from)?;
        let posts = unnamed_posts(spec, fleet, &senders, unnamed).map_err(at_entry)?;
        let pairs = match posts {
            Some(_) => senders.iter().map(|&sender| [sender; 2]).collect(),
            None => fleet.pairs(&senders, &fleet.select(&spec.to)?, spec.pairs, &mut random).map_err(at_entry)?,
        };
        let timetable =
            timetable(spec, pairs, scenario.duration_s, &mut random, &mut rows_allowed).map_err(at_entry)?;
        for Series { pair, at_s, count, every_s } in timetable {
            let [from, to] = pair.map(|index| fleet.members[index].node.id);
            let deal = samples.as_mut().map(|samples| samples.deal(from, count, &mut random));
            let bytes = match &deal {
                Some(deal) => bodies.sample(deal.sample(0)).len() as u64,
                None => {
                    bytes_of_group.unwrap_or_else(|| spec.bytes.unwrap_or_default().draw(&mut random)).round() as u64
                }
            };
            let (kind, lifetime_s) = (spec.kind.0, spec.lifetime_s.0);
            let receivers = posts.as_deref().unwrap_or(std::slice::from_ref(&to));
            rows_allowed.spend(receivers.len() - 1).map_err(at_entry)?;
            for &to in receivers.iter().filter(|&&to| to != from) {
                let row = Traffic { at_s, from, to, kind, bytes, lifetime_s, count, every_s, group: None };
                row.check().and_then(|()| messages_allowed.spend(count as usize)).map_err(at_entry)?;
                rows.push((row, deal.clone(), spec.group.then_some(index)));
            }
        }
    }
    rows.sort_by(|(a, ..), (b, ..)| a.at_s.total_cmp(&b.at_s));
    let mut first = 0;
    for (row, deal, _) in &rows {
        if let Some(deal) = deal {
            (0..row.count).for_each(|index| bodies.assign((first + index) as usize, deal.sample(index)));
        }
        first += row.count;
    }
    let mut grouping = Grouping::default();
    let place = |(row, _, entry): (Traffic, _, Option<usize>)| {
        let name = entry.map(|index| format!("{} of node {}", index + 1, row.from));
        let at_entry = |cause| scenario.error(&scenario.spec.traffic[entry.unwrap_or_default()], cause);
        grouping.place(row, name.as_deref()).map_err(at_entry)
    };
    Ok((rows.into_iter().map(place).collect::<Result<_, _>>()?, bodies))
}

/// To whom each message goes, if this traffic is for all posts, for any or for the best.
fn unnamed_posts(
    spec: &TrafficSpec,
    fleet: &Fleet,
    senders: &[usize],
    unnamed: &mut Unnamed,
) -> Result<Option<Vec<NodeId>>, String> {
    let to = match spec.to.get_ref() {
        Selector::Name(name)
            if ["all_posts", Traffic::ANY_POST_NAME, Traffic::BEST_POST_NAME].contains(&name.as_str()) =>
        {
            name
        }
        _ => return Ok(None),
    };
    let posts = fleet.members.iter().filter(|member| member.node.role == Role::Post);
    let mut posts: Vec<NodeId> = posts.map(|member| member.node.id).collect();
    posts.sort_unstable();
    match spec.kind.0 {
        _ if posts.is_empty() => Err(format!("`to` is {to}, but there is no post")),
        kind if to != "all_posts" => {
            senders.iter().try_for_each(|&sender| unnamed.check(to, kind, fleet.members[sender].node.role))?;
            let is_alone = |&sender: &usize| posts == [fleet.members[sender].node.id];
            match senders.iter().any(is_alone) {
                true => Err("`to` is best_post, but `from` includes the only post".to_owned()),
                false => Ok(Some(vec![Traffic::BEST_POST])),
            }
        }
        Class::Alert => Ok(Some(posts)),
        kind => Err(format!("only an alert can go to all_posts, and `kind` is {kind}")),
    }
}

fn timetable(
    spec: &TrafficSpec,
    mut pairs: Vec<[usize; 2]>,
    duration_s: f64,
    random: &mut impl Rng,
    allowance: &mut Allowance,
) -> Result<Vec<Series>, String> {
    let from_s = spec.at_s.or(spec.from_s).map_or(0.0, |time| time.0);
    let until_s = spec.until_s.map_or(duration_s, |time| time.0.min(duration_s));
    if from_s >= until_s {
        return Err(format!("this traffic starts at {from_s} s, but it or the run ends at {until_s} s"));
    }
    let single = |pair, at_s| Series { pair, at_s, count: 1, every_s: 0.0 };
    let has_window = spec.from_s.is_some() || spec.until_s.is_some();
    match (spec.every_s, spec.per_hour, spec.at_s, spec.count) {
        (Some(every), None, None, None) => {
            allowance.spend(pairs.len())?;
            let periodic = |pair| {
                let at_s = to_millisecond(from_s + random.random_range(0.0..every.0));
                Series { pair, at_s, count: ((until_s - at_s) / every.0).ceil() as u64, every_s: every.0 }
            };
            Ok(pairs.into_iter().map(periodic).filter(|series| series.count > 0).collect())
        }
        (None, Some(rate), None, None) => {
            let count = (rate.0 * (until_s - from_s) / 3600.0).round() as usize;
            allowance.spend(count)?;
            let mut draw = || {
                single(pairs[random.random_range(0..pairs.len())], to_millisecond(random.random_range(from_s..until_s)))
            };
            Ok((0..count).map(|_| draw()).collect())
        }
        (None, None, Some(at), count) if !has_window => {
            let count = count.unwrap_or(pairs.len());
            allowance.spend(count)?;
            pairs.shuffle(random);
            Ok(pairs.into_iter().cycle().take(count).map(|pair| single(pair, at.0)).collect())
        }
        _ => Err("give `every_s` or `per_hour` (with `from_s` and `until_s`, if need be), or `at_s` (with `count`)"
            .to_owned()),
    }
}

pub fn faults(scenario: &Scenario, fleet: &Fleet) -> Result<Vec<Fault>, Error> {
    let (mut faults, mut allowance) = (Vec::new(), limits::ROWS);
    for (index, entry) in scenario.spec.faults.iter().enumerate() {
        let (spec, at_entry) = (entry.get_ref(), |cause| scenario.error(entry, cause));
        let mut random = scenario.random(Stream::Faults, index);
        let mut victims = fleet.select(&spec.nodes)?;
        let count = spec.count.unwrap_or(victims.len());
        check_keys(spec, count, victims.len()).and_then(|()| allowance.spend(count)).map_err(at_entry)?;
        victims.shuffle(&mut random);
        for &victim in &victims[..count] {
            let [at_s, for_s] =
                [spec.at_s, spec.for_s.unwrap_or_default()].map(|time| to_millisecond(time.draw(&mut random)));
            let node = fleet.members[victim].node.id;
            let fault = Fault { at_s, node, kind: spec.fault.0, for_s, value: spec.value.unwrap_or(0.0) };
            fault.check().map_err(at_entry)?;
            if at_s >= scenario.duration_s {
                return Err(at_entry(format!("a fault at {at_s} s comes after the run has ended")));
            }
            faults.push(fault);
        }
    }
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(faults)
}

fn check_keys(spec: &FaultSpec, count: usize, candidates: usize) -> Result<(), String> {
    let kind: FaultKind = spec.fault.0;
    for (key, needed, given) in
        [("for_s", kind.ends(), spec.for_s.is_some()), ("value", kind.has_value(), spec.value.is_some())]
    {
        if needed != given {
            return Err(format!("a {kind} fault {} `{key}`", if needed { "needs" } else { "takes no" }));
        }
    }
    if count > candidates {
        return Err(format!("`count` is {count}, but `nodes` matches only {candidates}"));
    }
    Ok(())
}
