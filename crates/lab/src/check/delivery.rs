//! A message is handed over at most once, within its lifetime, and its source is told the truth about it.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, NodeId};
use embermesh_workload::Message;
use rustc_hash::FxHashSet;

use super::history::{Life, Story};
use super::{Case, Findings, Promise, SLACK_S};
use crate::{EventKind, Msg};

/// `overdue` needs no path, only a source that runs and an application that reads for this long.
const OVERDUE_WITHIN_S: f64 = 60.0;
/// The floor counts only the whole seconds of a link.
const FLOOR_GRAIN_S: f64 = 2.0;

pub(super) fn check(case: &Case, findings: &mut Findings) {
    let (mut handed_over, mut at_further_posts) = (vec![false; case.lives.len()], FxHashSet::default());
    for event in case.record.events.iter().filter(|event| event.kind == EventKind::Delivered) {
        let place = || format!("on node {} at {:.2} s", event.node, event.t_s);
        let Some(story) = event.msg.map(|msg| case.story(msg)) else {
            findings.add(Promise::AtMostOnce, "delivered bytes that nobody sent", place);
            continue;
        };
        let example = || format!("{}, {}", place(), story.describe());
        if !case.script.destinations_of(story.msg).contains(&event.node) {
            findings.add(Promise::AtMostOnce, "delivered to the wrong node", example);
        }
        let is_repeat = match case.script.is_for_any_post(story.msg) && event.node != story.sent.to {
            true => !at_further_posts.insert((story.msg, event.node)),
            false => std::mem::replace(&mut handed_over[story.msg as usize], true),
        };
        if is_repeat {
            findings.add(Promise::AtMostOnce, "delivered twice", example);
        }
    }
    check_warnings(case, findings);
    let mut check_truth = |story: &Story, untruths: &[(&'static str, bool)]| {
        for &(what, _) in untruths.iter().filter(|&&(_, happened)| happened) {
            findings.add(Promise::TrueReports, what, || story.describe());
        }
    };
    for story in case.stories() {
        if !case.script.is_for_any_post(story.msg) {
            check_truth(&story, &untruths_at_destination(case, &story));
        }
        check_truth(&story, &untruths(case, &story));
    }
    for ((msg, to), life) in &lives_at_posts(case) {
        let story = Story { msg: *msg, sent: Message { to: *to, ..case.script.message(*msg) }, life };
        check_truth(&story, &untruths_at_destination(case, &story));
    }
}

/// For each message for any post, when each post first delivered it and first skipped it.
fn lives_at_posts(case: &Case) -> BTreeMap<(Msg, NodeId), Life> {
    let mut lives = BTreeMap::new();
    for event in case.record.events.iter().filter(|one| matches!(one.kind, EventKind::Delivered | EventKind::Skipped)) {
        let Some(msg) = event.msg.filter(|&msg| case.script.is_for_any_post(msg)) else { continue };
        let unseen = Life { delivered_s: f64::INFINITY, skipped_s: f64::INFINITY, ..case.lives[msg as usize] };
        let life = lives.entry((msg, event.node)).or_insert(unseen);
        let at_s = if event.kind == EventKind::Delivered { &mut life.delivered_s } else { &mut life.skipped_s };
        *at_s = at_s.min(event.t_s);
    }
    lives
}

/// It was in a page that the application never kept, and it was served again too late to start. From outside, that takes
/// a crash within its lifetime, once a copy could have come.
pub(super) fn lost_its_page(case: &Case, story: &Story) -> bool {
    let exposed = story.life.floor_s - FLOOR_GRAIN_S..=story.latest_end_s().min(story.life.skipped_s);
    let crashes = || case.script.destinations_of(story.msg).iter().flat_map(|&node| case.troubles.crashes(node));
    let from_outside = || crashes().any(|at_s| exposed.contains(&at_s));
    let was_served = case.inside.served.as_ref().map_or_else(from_outside, |served| served[story.msg as usize]);
    story.life.skipped_s.is_finite() && was_served
}

/// `in_doubt` needs a disk or a page that the destination has lost by then, and no warning takes back a final report.
fn check_warnings(case: &Case, findings: &mut Findings) {
    let mut final_s = vec![f64::INFINITY; case.lives.len()];
    for (event, msg) in case.record.events.iter().filter_map(|event| Some((event, event.msg?))) {
        let has_lost = |node| case.troubles.disk_losses.iter().any(|&(at_s, one)| one == node && at_s <= event.t_s);
        let everywhere =
            |holds: &dyn Fn(&Story) -> bool| case.at_each_destination(&case.story(msg)).all(|one| holds(&one));
        let final_s = &mut final_s[msg as usize];
        let what = match event.kind {
            EventKind::ReportDelivered | EventKind::ReportExpired
                if final_s.is_finite() && !case.troubles.crashes(event.node).any(|at_s| at_s <= event.t_s) =>
            {
                "a second final report with no restart"
            }
            EventKind::ReportDelivered | EventKind::ReportExpired => {
                *final_s = event.t_s;
                continue;
            }
            EventKind::ReportOverdue if final_s.is_finite() => "overdue after a final report",
            EventKind::ReportInDoubt
                if everywhere(&|story| !(has_lost(story.sent.to) || lost_its_page(case, story))) =>
            {
                "in doubt with no disk lost"
            }
            EventKind::ReportInDoubt if final_s.is_finite() => "in doubt after a final report",
            EventKind::ReportInDoubt if everywhere(&|story| stays_in_needless_doubt(case, story)) => {
                "stays in doubt though newer than the loss"
            }
            EventKind::ReportInDoubt if everywhere(&|story| is_plainly_newer(case, story, event.t_s)) => {
                "in doubt for a while though newer than the loss"
            }
            _ => continue,
        };
        // A destination that has never stopped can always tell.
        let may_be_true = event.kind == EventKind::ReportInDoubt
            && final_s.is_infinite()
            && !everywhere(&|story| case.troubles.restarts(story.sent.to).all(|at_s| at_s > event.t_s));
        let example = || format!("at {:.2} s, {}", event.t_s, case.story(msg).describe());
        findings.add_with(Promise::TrueReports, what, may_be_true, example);
    }
}

/// A doubt that comes of a guessed age may be reported, but it must be cleared once the age is known.
fn stays_in_needless_doubt(case: &Case, story: &Story) -> bool {
    let is_cleared = story.delivered() || story.life.expired_s.is_finite();
    !(is_cleared || case.troubles.doubted_from_s(story).is_finite() || lost_its_page(case, story))
}

/// Its age, and the time since the loss, are guesses only once some node has restarted.
fn is_plainly_newer(case: &Case, story: &Story, at_s: f64) -> bool {
    let troubles = &case.troubles;
    let may_be_older = troubles.doubted_from_s(story).is_finite() || troubles.restarts_since_loss(story.sent.to, at_s);
    !(may_be_older || lost_its_page(case, story))
}

fn untruths_at_destination(case: &Case, story: &Story) -> [(&'static str, bool); 2] {
    let (life, delivered) = (story.life, story.delivered());
    let ran_on_a_lost_disk =
        || case.troubles.destination_lost_s(story).is_finite() && life.delivered_s < life.skipped_s;
    [
        ("delivered after its lifetime", delivered && delivered_late(case, story)),
        ("both skipped and delivered", delivered && life.skipped_s.is_finite() && !ran_on_a_lost_disk()),
    ]
}

fn untruths(case: &Case, story: &Story) -> [(&'static str, bool); 4] {
    let (life, troubles, delivered) = (story.life, &case.troubles, story.delivered());
    // An application that was handed a message as its node lost its disk may have taken it or not.
    let destination_forgot =
        || case.at_each_destination(story).any(|one| troubles.destination_lost_s(&one).is_finite());
    let was_passed = || {
        story.sent.kind == Class::Task
            && life.skipped_s.is_finite()
            && life.skipped_s > troubles.destination_lost_s(story)
    };
    let reply_was_lost = || destination_forgot() && !was_passed();
    [
        ("expired early", life.accepted_s.is_finite() && expired_early(case, story)),
        ("reported expired but delivered", delivered && life.expired_s.is_finite()),
        ("reported delivered but not", !delivered && life.receipt_s.is_finite() && !reply_was_lost()),
        ("no expiry report", !delivered && expiry_unreported(case, story)),
    ]
}

fn delivered_late(case: &Case, story: &Story) -> bool {
    let (alive, workload) = (story.life.offered_s..story.life.delivered_s, &case.script.workload);
    let without_battery = &Vec::from_iter(workload.without_battery.iter().chain(&workload.leaves).copied());
    // A board with no battery knows that its clock has stood still, and must hold back its tasks.
    let is_excused =
        story.sent.kind != Class::Task || case.troubles.has_misleading_outage(alive.clone(), without_battery);
    let unmeasured_s = if is_excused { case.troubles.unmeasured_within(alive) } else { 0.0 };
    let limit_s = story.latest_end_s() + SLACK_S + unmeasured_s;
    story.life.delivered_s > limit_s
        && case.troubles.written_as_early_as(story.sent.to, story.life.delivered_s) > limit_s
}

fn expired_early(case: &Case, story: &Story) -> bool {
    let early = |at_s: f64| at_s < story.earliest_end_s() - SLACK_S;
    let until_overdue = story.life.offered_s..story.life.overdue_s;
    let was_off = || case.troubles.unmeasured_outages(story.sent.from, until_overdue).next().is_some();
    let gave_up = early(story.life.expired_s)
        || early(story.life.skipped_s)
        // A source that cannot tell how long it was off must warn as soon as the lifetime may be over.
        || (early(story.life.overdue_s) && !was_off());
    gave_up && !case.superseded(story)
}

fn expiry_unreported(case: &Case, story: &Story) -> bool {
    let troubles = &case.troubles;
    // `overdue` needs no other node, so no other's time off can excuse it.
    let outages = troubles.unmeasured_outages(story.sent.from, story.life.offered_s..f64::INFINITY);
    let end_s = outages
        .fold(story.latest_end_s(), |end_s, off| if off.start <= end_s { end_s + off.end - off.start } else { end_s });
    let limit_s = troubles.after_peace(story.sent.from, end_s, OVERDUE_WITHIN_S);
    let source_remembers = limit_s < troubles.source_lost_s(story).min(case.script.workload.duration_s);
    source_remembers && story.life.overdue_s.min(story.life.expired_s) > limit_s
}
