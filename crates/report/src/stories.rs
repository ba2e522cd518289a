//! The slowest messages, each with its wait divided among its causes.

use embermesh_bundle::{Class, NodeId};
use embermesh_lab::{Cause, Delay, SlowMessage, slowest};
use maud::{Markup, html};

use crate::units::{bytes, moment, percent, seconds, wait};
use crate::{Played, Run};

const MOST_LISTED: usize = 5;
/// Shares of the whole wait.
const NOTABLE_DELAY: f64 = 0.01;
const NOTABLE_STAY: f64 = 0.05;

pub fn render(run: &Run) -> Markup {
    let seen = match run.played {
        Played::InSimulation(whereabouts) => Some(whereabouts),
        Played::OnRealProcesses => None,
    };
    html! {
        div.charts { @for message in slowest(run.script, run.record, &run.summary.lives, seen) { (story(run, &message)) } }
    }
}

fn story(run: &Run, SlowMessage { msg, sent, wait: whole, expired, delays, stays }: &SlowMessage) -> Markup {
    let total_s: f64 = delays.iter().map(|delay| delay.seconds).sum();
    let mut listed: Vec<&Delay> = delays.iter().collect();
    listed.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
    let notable = listed.partition_point(|delay| delay.seconds >= total_s * NOTABLE_DELAY).clamp(1, MOST_LISTED);
    let rest = listed.split_off(listed.len().min(notable));
    let rest_s: f64 = rest.iter().map(|delay| delay.seconds).sum();
    listed.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
    html! {
        article.card.story {
            h3 {
                span { @if sent.kind == Class::Bulk { "file" } @else { (sent.kind) } " from " (name(run, sent.from)) " to " (name(run, sent.to)) }
                b { @if *expired { "expired" } @else { (wait(*whole)) } }
            }
            p.note {
                "Message " (msg) ", " (bytes(sent.bytes as f64)) ", due at " (moment(sent.at_s.max(0.0))) "."
                @if whole.at_least && !expired { " It had not arrived when the run ended." }
            }
            div.bar { @for delay in delays { i.(label(delay.cause).0) style={ "flex-grow:" (1e3 * delay.seconds) } {} } }
            @for delay in listed {
                @let (style, label) = label(delay.cause);
                @let node = delay.node.map(|node| format!("&node={node}")).unwrap_or_default();
                a.delay href={ "#t=" (format!("{:.1}", delay.at_s)) (node) } {
                    b { (seconds(delay.seconds)) }
                    span { em.(style) { (label) } " " (detail(run, delay)) }
                }
            }
            @if rest_s > total_s * NOTABLE_DELAY {
                p.delay.note { b { (seconds(rest_s)) } "in shorter delays" }
            }
            @let stays: Vec<_> = stays.iter().filter(|(_, stay_s)| *stay_s >= total_s * NOTABLE_STAY).collect();
            @if !stays.is_empty() {
                @let stays = stays.iter().map(|&&(node, stay_s)| format!("{} ({})", name(run, node), seconds(stay_s)));
                p.note { "Its best placed copy lay mostly on " (stays.collect::<Vec<_>>().join(", then ")) "." }
            }
        }
    }
}

/// A class of the style sheet, and the cause in a few words.
fn label(cause: Cause) -> (&'static str, &'static str) {
    match cause {
        Cause::NoPath => ("floor", "No path."),
        Cause::NoCopy(_) => ("actual", "No copy given."),
        Cause::PathNotTaken => ("actual", "A path not taken."),
        Cause::LossyLink { .. } => ("poor", "A lossy link."),
        Cause::FullRadio { load: ..0.8, .. } => ("limit", "A busy radio."),
        Cause::FullRadio { .. } => ("limit", "A full radio."),
        Cause::Predecessor(_) => ("order", "A predecessor."),
        Cause::NotAccepted => ("order", "Not accepted."),
        Cause::Application => ("order", "The application."),
        Cause::Crossing => ("note", "On its way."),
        Cause::Unseen => ("note", "Not recorded."),
    }
}

fn detail(run: &Run, &Delay { at_s, node, cause, missed_a_contact, .. }: &Delay) -> String {
    let when = moment(at_s);
    let place = node
        .filter(|_| cause != Cause::NoPath)
        .map_or(format!("From {when}"), |node| format!("On {} at {when}", name(run, node)));
    let what = match cause {
        Cause::NoPath => "no chain of contacts could have taken it there sooner".to_owned(),
        Cause::NoCopy(via) => format!("{} had a quicker way, and went on without it", name(run, via)),
        Cause::PathNotTaken => "a quicker way was open".to_owned(),
        Cause::LossyLink { ends: [a, b], loss } => {
            format!("the way led between {a} and {b}, with {} loss", percent(loss))
        }
        Cause::FullRadio { node, radio, load } => {
            let radio = &run.script.workload.radios[radio].name;
            format!("the {radio} radio of {} was busy or silenced {} of the time", name(run, node), percent(load))
        }
        Cause::Predecessor(msg) => format!("an earlier task, message {msg}, had neither run nor been skipped"),
        Cause::NotAccepted => "the node or its application was down or behind, or the node refused it".to_owned(),
        Cause::Application => "the destination's application had yet to take it".to_owned(),
        Cause::Crossing => "it was crossing an open path".to_owned(),
        Cause::Unseen => "a real run does not show which carriers had copies; sim does".to_owned(),
    };
    let is_said = matches!(cause, Cause::NoCopy(_));
    format!("{place}: {what}{}.", if missed_a_contact && !is_said { ", and then that way closed" } else { "" })
}

pub fn name(run: &Run, node: NodeId) -> String {
    run.script.node(node).map_or(format!("node {node}"), |known| format!("{} {node}", known.role))
}
