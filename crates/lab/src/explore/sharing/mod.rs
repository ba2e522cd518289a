//! Cases in which several posts share their picture through partitions, lost folders and wrong clocks.

mod check;
mod draw;

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::{Envelope, Request, Submission};
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_post::picture::alerts::Acknowledger;
use embermesh_post::share::Drawing;
use embermesh_radio::Mischief;
use embermesh_workload::{Traffic, Workload};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::check::{Truth, View};
pub(super) use self::draw::draw;
use super::case::Case;
use crate::check::Findings;
use crate::faults::{self, Step};
use crate::sim::{Harness, Mesh, Posts};

const CLOCK_ERRORS_S: [f64; 7] = [0.0, 0.0, 40.0, -3600.0, 3.0e6, -6.0e8, 6.0e8];

enum Turn<'a> {
    Fault(Step),
    Send(&'a Traffic),
    Operator(NodeId),
}

pub(super) fn play(case: &Case) -> (Mesh, Findings) {
    let (workload, mut dice) = (&case.workload, ChaCha8Rng::seed_from_u64(!case.workload.seed));
    // The faults are applied here, since they strike the posts' folders too.
    let mut harness = Harness::packing(Workload { faults: Vec::new(), ..workload.clone() }, case.options);
    case.spoil_air(harness.mesh());
    let mut posts = Posts::new(harness, workload, |_| *CLOCK_ERRORS_S.choose(&mut dice).expect("not empty"));
    posts.forget_time_off = dice.random_bool(0.25);
    let ids: Vec<_> = workload.nodes.iter().filter(|node| node.role == Role::Post).map(|node| node.id).collect();
    let is_on_a_trunk = workload.nodes[0].radios.len() > 1;
    let mut truth = Truth::new(if is_on_a_trunk { 300_000 } else { 2000 });
    for (at_s, turn) in agenda(case, &ids, &mut dice) {
        let wait_s = at_s - posts.now_s();
        posts.run_for(wait_s);
        match turn {
            Turn::Fault(step) => posts.act(step.node, step.action),
            Turn::Send(row) => {
                let number = truth.number(at_s);
                truth.owed_alerts.extend(is_an_owed_alert(row, at_s, &ids, workload).then(|| number.to_string()));
                posts.request(row.from, submission(row, &ids, number));
            }
            Turn::Operator(post) => operate(&mut posts, post, &mut truth, &mut dice),
        }
    }
    let wait_s = case.heal_s - posts.now_s();
    posts.run_for(wait_s);
    posts.harness.mesh().airspace().set_mischief(Mischief::default());

    let look = |posts: &mut Posts| Vec::from_iter(ids.iter().filter_map(|&post| posts.with(post, View::of)));
    let (at_the_heal, mut findings) = (look(&mut posts), Findings::default());
    while posts.now_s() < workload.duration_s {
        posts.run_for(1.0);
        let quiet_s = posts.now_s() - posts.last_news_s().max(case.heal_s);
        check::agreement(&look(&mut posts), quiet_s, &mut findings);
    }
    truth.check(&at_the_heal, &look(&mut posts), !posts.forget_time_off, &mut findings);
    (posts.harness.into_mesh(), findings)
}

fn agenda<'a>(case: &'a Case, posts: &[NodeId], dice: &mut ChaCha8Rng) -> Vec<(f64, Turn<'a>)> {
    let steps = faults::steps(&case.workload.faults);
    let mut agenda: Vec<_> = steps.into_iter().map(|step| (step.at_s, Turn::Fault(step))).collect();
    for row in &case.workload.traffic {
        agenda.extend((0..row.count).map(|index| (row.at_s + index as f64 * row.every_s, Turn::Send(row))));
    }
    for _ in 0..dice.random_range(0..40) {
        agenda.push((dice.random_range(0.0..case.heal_s), Turn::Operator(*posts.choose(dice).expect("not empty"))));
    }
    agenda.sort_by(|one, other| one.0.total_cmp(&other.0));
    agenda
}

/// Whether it outlives the case, and no fault strikes its source or one of its posts.
fn is_an_owed_alert(row: &Traffic, at_s: f64, posts: &[NodeId], workload: &Workload) -> bool {
    let is_spared = |node: &NodeId| workload.faults.iter().all(|fault| fault.node != *node);
    let has_a_post = if row.to == Traffic::BEST_POST { posts.iter().any(is_spared) } else { is_spared(&row.to) };
    row.kind == Class::Alert && at_s + row.lifetime_s > workload.duration_s && is_spared(&row.from) && has_a_post
}

/// A row for the best post stands for a message to each post.
fn submission(row: &Traffic, posts: &[NodeId], number: u32) -> Request {
    let body = match row.kind {
        Class::Reading => format!(r#"{{"n": {number}, "lat": 1.{number:04}, "lon": 5}}"#),
        _ => number.to_string(),
    };
    let (class, lifetime) = (row.kind, Duration::from_secs_f64(row.lifetime_s));
    let to = |&to: &NodeId| {
        let envelope = Envelope {
            to: to.into(),
            class,
            lifetime,
            key: None,
            booking: None,
            receipt: class == Class::Task,
            age: Duration::ZERO,
            may_be_older: false,
        };
        Submission { envelope, body: body.clone().into() }
    };
    Request::Submit(if row.to == Traffic::BEST_POST { posts.iter().map(to).collect() } else { vec![to(&row.to)] })
}

/// There are few names, so that operators at different posts often change the same thing.
fn operate(posts: &mut Posts, post: NodeId, truth: &mut Truth, dice: &mut ChaCha8Rng) {
    let (now_s, name) = (posts.now_s(), ["north", "south"][dice.random_range(0..2)].to_owned());
    let number = truth.number(now_s);
    posts.with(post, |picture, now| {
        let before = View::of(picture, now);
        match dice.random_range(0..12) {
            0..3 => {
                let many = if dice.random_bool(0.1) { 3000 } else { 1 };
                picture.groups.members.insert(name, BTreeSet::from_iter((number..number + many).map(NodeId)));
            }
            3 => _ = picture.groups.members.remove(&name),
            4 | 5 => {
                let len = *[40, 40, truth.largest_layer].choose(dice).expect("not empty");
                let content: Vec<u8> = dice.random_iter().take(len).collect();
                picture.set_layer(name, Some(Drawing::of(&content)), now);
            }
            6 if picture.layers.contains_key(&name) => picture.set_layer(name, None, now),
            7 if picture.rules.remove(&format!("{name} > 60")).is_some() => {}
            7 => picture.rules.add(format!("{name} > 60").parse().expect("it is a rule")),
            _ => {
                let seen = picture.alerts.newest_first().map(|(number, _)| number).choose(dice);
                seen.inspect(|&seen| picture.alerts.acknowledge_one(seen, &Acknowledger { post, name: None }));
            }
        }
        truth.note_edits(&before, &View::of(picture, now), now_s);
    });
}
