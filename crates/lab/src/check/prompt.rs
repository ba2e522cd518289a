//! Once a path has existed for 60 s, what is queued along it arrives within 30 s.
//!
//! The path may change, as long as at every moment there is one whose links each last 5 s or more. A link on which
//! a message takes seconds is no part of its path. A file, or a message that takes seconds on every link, also gets the time to carry it.

use std::cell::LazyCell;

use embermesh_bundle::{Class, NodeId, PIECE_BYTES};
use embermesh_trust::Roster;
use embermesh_workload::{Contact, Radio};
use rustc_hash::{FxHashMap, FxHashSet};

use super::delivery::lost_its_page;
use super::history::Story;
use super::limits::{fits_an_empty_store, out_of_room_s};
use super::load::Load;
use super::topology::{HOPELESS_LOSS, for_each_era, links};
use super::troubles::{Span, Troubles, without};
use super::{Case, Findings, Promise, SLACK_S};
use crate::{Msg, Script};

const PATH_AGE_S: f64 = 60.0;
pub const WITHIN_S: f64 = 30.0;
/// Links are shortened by this at both ends, so that a path which changes has an overlap in which to do it.
const HANDOVER_S: f64 = 2.0;
const LARGE_S: f64 = 3.0;
/// A post whose application is down is passed over within this.
const STALL_S: f64 = 90.0;
/// After a source's disk is lost, for the other holder to notice and take over.
const TAKEOVER_S: f64 = 120.0;
/// For a device to see that a task is held up, before its word sets out for the issuer.
const NOTICED_WITHIN_S: f64 = 10.0;

/// Something that must be done within 30 s once `from` has an old enough path to the message's destination.
struct Duty {
    what: &'static str,
    msg: Msg,
    /// `None` if the holder is unknown, so that the whole mesh must be connected.
    from: Option<NodeId>,
    /// When the 30 s may begin.
    begins: Span,
    done_s: f64,
    /// It lapses unless the 30 s are over by then.
    until_s: f64,
    needs_capacity: bool,
    is_large: bool,
}

/// From where, to where, and the rate of the slowest radio that counts.
type Route = (Option<NodeId>, NodeId, u64);

/// Returns the limits that it set on deliveries, whether they were met or not.
pub(super) fn check(case: &Case, findings: &mut Findings) -> Vec<(Msg, f64)> {
    let mut duties = Vec::new();
    let (held_up, out_of_room_s) = (held_up_tasks(case), out_of_room_s(case));
    let trouble_s = |story: &Story| {
        own_trouble_s(case, story).min(held_up.get(&story.msg).map_or(f64::INFINITY, |one| one.trouble_s))
    };
    for story in case.stories().filter(|story| slowest_fit_bps(case, story).is_some()) {
        let full_s = out_of_room_s.get(&story.msg).copied().unwrap_or(f64::INFINITY);
        source_duties(case, &story, trouble_s(&story).min(full_s), &mut duties);
        duties.extend(orphan_duty(case, &story));
        if let Some(held_up) = held_up.get(&story.msg).filter(|one| !one.is_unbounded) {
            duties.extend(duty_after_a_loss(case, &story, held_up.free_s, full_s));
            duties.extend(naming_duties(case, &story, held_up.free_s, full_s));
        }
    }
    for story in case.accepted().filter(|story| slowest_fit_bps(case, story).is_none() && has_a_place(case, story)) {
        let duty = delivery_duty(&story, trouble_s(&story));
        duties.push(Duty { what: "large message late on a connected path", is_large: true, ..duty });
    }
    for sighting in &case.inside.sightings {
        let story = case.story(sighting.msg);
        let its_turn = held_up.get(&story.msg).is_none_or(|one| one.turn_s <= sighting.t_s);
        if its_turn && slowest_fit_bps(case, &story).is_some() {
            duties.push(Duty {
                what: match story.sent.kind {
                    Class::Task => "task late from a holder",
                    Class::Alert => "alert late from a holder",
                    _ => "reading late from a holder",
                },
                from: Some(sighting.holder),
                begins: sighting.t_s..sighting.t_s,
                ..delivery_duty(&story, trouble_s(&story))
            });
        }
    }
    duties.retain(|duty| duty.done_s.min(duty.until_s) > duty.begins.start + WITHIN_S);

    // A path to any one of a message's destinations is enough.
    let routes_of = |duty: &Duty| {
        let (from, bps) = (duty.from, slowest_fit_bps(case, &case.story(duty.msg)).unwrap_or(0));
        let is_there = move |&&to: &&NodeId| from.is_some() || case.troubles.burnt_s(to).is_infinite();
        let (all, is_for_any_post) = (case.script.destinations_of(duty.msg), case.script.is_for_any_post(duty.msg));
        all.iter().filter(move |to| !is_for_any_post || is_there(to)).map(move |&to| (from, to, bps))
    };
    let routes: FxHashSet<Route> = duties.iter().flat_map(routes_of).collect();
    let rates: FxHashSet<u64> = routes.iter().map(|route| route.2).collect();
    let paths_at =
        |bps| lasting_paths(case.script, &case.troubles, routes.iter().copied().filter(|route| route.2 == bps), bps);
    let paths: FxHashMap<_, _> = rates.into_iter().flat_map(paths_at).collect();
    let (mut found, mut limits) = (FxHashSet::default(), Vec::new());
    let load = LazyCell::new(|| Load::new(case));
    for duty in &duties {
        let allowed_s = |begin_s| {
            if duty.is_large { load.put_off(begin_s..begin_s + WITHIN_S) } else { begin_s + WITHIN_S }
        };
        let limit_on = |route: Route| match case.script.is_for_any_post(duty.msg) {
            true => {
                let while_read_at = |posts| while_posts_are_read(case, posts, &paths[&route]);
                let by_any = duty.limit_s(&while_read_at(case.script.posts()), allowed_s);
                let by_this = duty
                    .limit_s(&while_read_at(std::slice::from_ref(&route.1)), |begin_s| allowed_s(begin_s + STALL_S));
                by_any.into_iter().chain(by_this).reduce(f64::min)
            }
            false => duty.limit_s(&paths[&route], allowed_s),
        };
        let Some(limit_s) = routes_of(duty).filter_map(limit_on).reduce(f64::min) else { continue };
        if !duty.is_large && duty.done_s == case.lives[duty.msg as usize].delivered_s && limit_s < duty.until_s {
            limits.push((duty.msg, limit_s));
        }
        // Several duties may bound one delivery, which is late only once. Its receipt is another matter.
        if duty.done_s.min(duty.until_s) > limit_s && found.insert((duty.msg, duty.done_s.to_bits())) {
            let from = duty.from.map_or("anywhere".to_owned(), |node| format!("node {node}"));
            let example = || format!("by {limit_s:.1} s from {from}, {}", case.story(duty.msg).describe());
            let over_capacity = duty.needs_capacity && case.script.workload.capacity_bound;
            findings.add_with(Promise::Prompt, duty.what, over_capacity, example);
        }
    }
    limits
}

/// A message for any post waits at the nearest that runs, though its application may be down. One that stops is given up on
/// within the time that a new path has.
fn while_posts_are_read(case: &Case, read: &[NodeId], paths: &[Span]) -> Vec<Span> {
    let pauses = || {
        case.script.posts().iter().flat_map(|&post| {
            let stops = case.troubles.outages(post).map(|outage| outage.start..outage.start);
            let pause = move |unread: Span| unread.start..if read.contains(&post) { unread.end } else { unread.start };
            case.troubles.unread(post).map(pause).chain(stops)
        })
    };
    paths.iter().flat_map(|path| without(path.clone(), pauses())).collect()
}

impl Duty {
    fn limit_s(&self, paths: &[Span], allowed_s: impl Fn(f64) -> f64) -> Option<f64> {
        let begin_s = |path: &Span| self.begins.start.max(path.start + PATH_AGE_S);
        let path = paths.iter().find(|path| begin_s(path) < path.end && allowed_s(begin_s(path)) <= path.end)?;
        (begin_s(path) <= self.begins.end).then(|| allowed_s(begin_s(path)))
    }
}

/// A destination must hold a message whole, beside its notes and what else arrives.
fn has_a_place(case: &Case, story: &Story) -> bool {
    let store_bytes = |&node| case.script.workload.nodes[case.script.index_of(node)].storage_bytes;
    case.script.destinations_of(story.msg).iter().all(|node| 3 * story.sent.bytes <= store_bytes(node))
}

fn takes_seconds(story: &Story, radio: &Radio) -> bool {
    story.sent.kind == Class::Bulk || 8.0 * story.sent.bytes as f64 >= LARGE_S * radio.rate_bps as f64
}

fn slowest_fit_bps(case: &Case, story: &Story) -> Option<u64> {
    case.script.workload.radios.iter().filter(|radio| !takes_seconds(story, radio)).map(|radio| radio.rate_bps).min()
}

fn delivery_duty(story: &Story, trouble_s: f64) -> Duty {
    Duty {
        what: match story.sent.kind {
            Class::Task => "task late on a connected path",
            Class::Alert => "alert late on a connected path",
            _ => "reading late on a connected path",
        },
        msg: story.msg,
        from: Some(story.sent.from),
        begins: story.life.accepted_s..f64::INFINITY,
        done_s: story.life.delivered_s,
        until_s: (story.earliest_end_s() - SLACK_S).min(trouble_s),
        needs_capacity: !story.sent.kind.is_urgent(),
        is_large: false,
    }
}

/// The source keeps its copy, so a path from it is always a path from a holder.
fn source_duties(case: &Case, story: &Story, trouble_s: f64, duties: &mut Vec<Duty>) {
    let life = story.life;
    let mut owe = |what, since_s: f64, done_s: f64| {
        let begins = since_s..f64::INFINITY;
        duties.push(Duty { what, begins, done_s, until_s: trouble_s, ..delivery_duty(story, trouble_s) });
    };
    if life.accepted_s.is_infinite() {
        if fits_an_empty_store(case, &story.sent) {
            owe("never accepted on a connected path", story.sent.at_s.max(0.0) + PATH_AGE_S, f64::INFINITY);
        }
        return;
    }
    if !story.delivered() && life.expired_s.is_infinite() && !(life.in_doubt && lost_its_page(case, story)) {
        let over_s = case.troubles.put_off(life.offered_s, story.latest_end_s() + WITHIN_S);
        owe("no final expiry report on a connected path", over_s, f64::INFINITY);
        if let Some(duty) = duties.last_mut().filter(|_| case.script.is_for_any_post(story.msg)) {
            // That takes the word of every post.
            let ends = || case.script.posts().iter().copied().chain([story.sent.from]);
            let back_s = ends().flat_map(|node| case.troubles.interruptions(node)).map(|span| span.end + PATH_AGE_S);
            (duty.from, duty.begins.start) = (None, back_s.fold(over_s, f64::max));
        }
    } else if story.delivered() && story.sent.kind == Class::Task {
        let what = if life.receipt_s.is_finite() {
            "receipt late on a connected path"
        } else {
            "no receipt on a connected path"
        };
        owe(what, life.delivered_s, life.receipt_s);
    }
    if life.delivered_s > life.accepted_s + WITHIN_S {
        duties.push(delivery_duty(story, trouble_s));
    }
}

/// A reading that outlived its source's disk is somewhere, but a record does not show where.
fn orphan_duty(case: &Case, story: &Story) -> Option<Duty> {
    // A record shows a message as held if its first piece is. The check on custody judges the loss of another.
    let is_one_piece = story.sent.bytes <= PIECE_BYTES as u64;
    let is_whole = || is_one_piece || case.inside.without_custodian.iter().all(|&(_, msg)| msg != story.msg);
    let survived = story.sent.kind == Class::Reading && (story.delivered() || (story.life.held && is_whole()));
    let &(last_loss_s, _) = case.troubles.disk_losses.last()?;
    (survived && case.troubles.source_lost_s(story).is_finite()).then(|| Duty {
        from: None,
        begins: last_loss_s + TAKEOVER_S..f64::INFINITY,
        ..delivery_duty(story, doubted_from_s(case, story))
    })
}

/// Whatever disks were lost, a task from after that runs within 30 s of the end of those before it.
fn duty_after_a_loss(case: &Case, task: &Story, free_s: f64, full_s: f64) -> Option<Duty> {
    let last_loss_s = last_loss_s(case, task)?;
    own_trouble_s(case, task).is_infinite().then(|| Duty {
        what: "task held up by a lost disk",
        begins: task.life.accepted_s.max(last_loss_s).max(free_s)..f64::INFINITY,
        ..delivery_duty(task, full_s)
    })
}

/// Until those before it have ended, its issuer names some task that holds up that device.
fn naming_duties(case: &Case, task: &Story, free_s: f64, full_s: f64) -> Vec<Duty> {
    let (Some(namings), Some(duty)) = (&case.inside.namings, duty_after_a_loss(case, task, 0.0, full_s)) else {
        return Vec::new();
    };
    let named = namings.iter().filter(|one| (one.issuer, one.device) == (task.sent.from, task.sent.to));
    let silences = without(duty.begins.start..free_s.min(duty.done_s), named.map(|one| one.during.clone()));
    let owed = |silence: Span| Duty {
        what: "task held up, and no blocker named",
        // It takes one crossing for the task to arrive, and another for the word to come back.
        begins: silence.start + WITHIN_S + NOTICED_WITHIN_S..f64::INFINITY,
        done_s: silence.end,
        ..duty
    };
    silences.into_iter().map(owed).collect()
}

fn last_loss_s(case: &Case, task: &Story) -> Option<f64> {
    let ends = [task.sent.from, task.sent.to];
    case.troubles.disk_losses.iter().rfind(|(_, node)| ends.contains(node)).map(|&(at_s, _)| at_s)
}

/// When a task ran, ended or was cancelled, counting only what no later loss can have undone.
fn stops_blocking_s(case: &Case, task: &Story) -> f64 {
    let (life, last_loss_s) = (task.life, last_loss_s(case, task).unwrap_or(f64::NEG_INFINITY));
    let lasting = [life.delivered_s, life.skipped_s, life.cancelled_s].into_iter().filter(|&at_s| at_s > last_loss_s);
    lasting.fold(case.troubles.put_off(task.life.offered_s, task.latest_end_s()), f64::min)
}

/// From when a lost disk at either end may hold the message up.
fn own_trouble_s(case: &Case, story: &Story) -> f64 {
    let is_still_there =
        story.sent.kind != Class::Task && story.life.accepted_s.is_finite() && case.troubles.source_keeps(story);
    let source_lost_s = if is_still_there { f64::INFINITY } else { case.troubles.source_lost_s(story) };
    source_lost_s.min(doubted_from_s(case, story))
}

/// A post that has burnt holds up nothing that is for any post.
fn doubted_from_s(case: &Case, story: &Story) -> f64 {
    let counts = |at_s, node| !case.script.is_for_any_post(story.msg) || at_s < case.troubles.burnt_s(node);
    let losses = case.at_each_destination(story).map(|one| (case.troubles.doubted_from_s(&one), one.sent.to));
    losses.filter(|&(at_s, node)| counts(at_s, node)).map(|(at_s, _)| at_s).fold(f64::INFINITY, f64::min)
}

/// What the earlier tasks of its issuer may rightly do to one.
struct HeldUp {
    /// From when they may hold it up.
    trouble_s: f64,
    /// When each has run, ended or been cancelled, with no disk lost since.
    free_s: f64,
    /// One is so large that it may take any time.
    is_unbounded: bool,
    /// When the device was done with them all.
    turn_s: f64,
}

fn held_up_tasks(case: &Case) -> FxHashMap<Msg, HeldUp> {
    let mut held_up = FxHashMap::default();
    let radios_in_use: FxHashSet<_> = case.script.workload.contacts.iter().map(|contact| contact.radio).collect();
    for queue in case.task_queues() {
        let (mut trouble_s, mut turn_s, mut free_s) = (f64::INFINITY, f64::NEG_INFINITY, f64::NEG_INFINITY);
        for task in queue {
            held_up
                .insert(task.msg, HeldUp { trouble_s, free_s, is_unbounded: trouble_s == f64::NEG_INFINITY, turn_s });
            let life = task.life;
            turn_s = turn_s.max(life.delivered_s.min(life.skipped_s));
            if life.receipt_s.min(life.expired_s) >= own_trouble_s(case, &task) {
                trouble_s = trouble_s.min(own_trouble_s(case, &task));
                free_s = free_s.max(stops_blocking_s(case, &task));
            }
            if radios_in_use.iter().any(|&radio| takes_seconds(&task, &case.script.workload.radios[radio])) {
                trouble_s = f64::NEG_INFINITY;
            }
        }
    }
    held_up
}

/// Whether two nodes were connected, with their applications up, for 30 s on end `during` this time.
pub(crate) fn had_a_path(script: &Script, from: NodeId, to: NodeId, during: Span) -> bool {
    let (route, troubles) = ((Some(from), to, 0), Troubles::new(&script.workload.faults));
    let paths = lasting_paths(script, &troubles, [route].into_iter(), 0);
    paths[&route].iter().any(|path| path.start.max(during.start) + WITHIN_S <= path.end.min(during.end))
}

/// When a source must have the keys that it needs to accept a message. A group is accepted whole, so it needs every member's.
pub(super) fn keys_due_s(case: &Case, story: &Story) -> f64 {
    let members = case.script.group_of(story.msg).iter().map(|&msg| key_due_s(case, &case.story(msg)));
    members.reduce(f64::max).unwrap_or_else(|| key_due_s(case, story))
}

/// When a source must have its destination's key. If it has to ask, that takes a lasting path to that destination or to a post.
fn key_due_s(case: &Case, story: &Story) -> f64 {
    let (from, to, script) = (story.sent.from, story.sent.to, case.script);
    let has_roster = script.node(from).is_some_and(|node| Roster::is_given_to(node.role, script.is_issuer(from)));
    if !case.inside.lacks_identity_keys || has_roster || to == NodeId::ANY_POST || script.posts().contains(&to) {
        return 0.0;
    }
    let losses = case.troubles.disk_losses.iter().filter(|&&(at_s, node)| node == from && at_s < story.life.accepted_s);
    let lost_s = losses.map(|&(at_s, _)| at_s).fold(f64::NEG_INFINITY, f64::max);
    let since_s = lost_s.max(story.sent.at_s);
    // A disk that has taken one secret for that destination has its key.
    let secrets = case.accepted().filter(|it| (it.sent.from, it.sent.to) == (from, to) && it.sent.kind != Class::Alert);
    let had_key_s = secrets.map(|it| it.life.accepted_s).filter(|&at_s| at_s > lost_s).fold(f64::INFINITY, f64::min);
    let routes = script.posts().iter().chain([&to]).map(|&node| (Some(from), node, 0));
    let paths = lasting_paths(script, &case.troubles, routes, 0).into_values().flatten();
    let due_s = |path: Span| Some(since_s.max(path.start + PATH_AGE_S) + WITHIN_S).filter(|&due_s| due_s <= path.end);
    paths.filter_map(due_s).fold(had_key_s, f64::min)
}

/// For each route, the spans in which it was connected, with its applications up, for long enough to matter.
fn lasting_paths(
    script: &Script,
    troubles: &Troubles,
    routes: impl Iterator<Item = Route>,
    least_bps: u64,
) -> FxHashMap<Route, Vec<Span>> {
    let mut paths: FxHashMap<Route, Vec<Span>> = routes.map(|route| (route, Vec::new())).collect();
    let counts = |it: &Contact| it.loss <= HOPELESS_LOSS && script.workload.radios[it.radio].rate_bps >= least_bps;
    let nodes = &script.workload.nodes;
    let survives = |&index: &usize| troubles.outages(nodes[index].id).all(|outage| outage.end.is_finite());
    let survivors: Vec<usize> = (0..nodes.len()).filter(survives).collect();

    let index = |&(from, to, _): &Route| (from.map(|from| script.index_of(from)), script.index_of(to));
    let mut watched: Vec<_> = paths.keys().map(|route| (index(route), None, *route)).collect();
    // One era past the last link ends every path that is still up.
    let seconds = 0..script.workload.duration_s as i64 + 1;
    for_each_era(nodes.len(), links(script, troubles, counts, HANDOVER_S), seconds, |era, islands| {
        let whole = survivors.windows(2).all(|pair| islands[pair[0]] == islands[pair[1]]);
        for ((from, to), since, route) in &mut watched {
            if from.map_or(whole, |from| islands[from] == islands[*to]) {
                since.get_or_insert(era.start);
            } else if let Some(since) = since.take() {
                let span = since as f64 - HANDOVER_S..era.start as f64 + HANDOVER_S;
                let gaps = route.0.into_iter().chain([route.1]).flat_map(|node| troubles.interruptions(node));
                let lasting = without(span, gaps).into_iter().filter(|span| span.end - span.start >= WITHIN_S);
                paths.entry(*route).or_default().extend(lasting);
            }
        }
    });
    paths
}
