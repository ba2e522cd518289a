//! The page itself. The templates escape all text, so names from a workload stay text.

use embermesh_bundle::Class;
use embermesh_lab::{Summary, Verdict};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::figures::{self, plural};
use crate::units::{bytes, count, percent, seconds, short};
use crate::{Played, Run, replay};

const STYLE: &str = include_str!("../assets/report.css");
const SCRIPT: &str = concat!(include_str!("../assets/map.js"), include_str!("../assets/replay.js"));
const NO_NETWORK: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'";

pub fn render(run: &Run) -> Markup {
    let summary = run.summary;
    let title = run.source.file_name().unwrap_or_default().to_string_lossy();
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(NO_NETWORK);
                title { (title) " · embermesh" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                (heading(run, &title))
                (headlines(summary))
                section.overview { (player(run)) (verdicts(summary)) }
                section {
                    h2 { "Waits against the floor" }
                    p.note { "The floor is what the links physically allow: flooding with foresight and endless bandwidth, to the second." }
                    (waits_table(summary))
                    div.charts {
                        @for &kind in summary.kinds.keys() { (figures::waits(run, kind).render()) }
                        (figures::backlog(run).render())
                    }
                }
                section {
                    h2 { "Airtime" }
                    p.note { (summary.air) }
                    div.charts { @for chart in figures::airtime(run) { (chart.render()) } }
                }
                section { h2 { "Storage" } (storage_table(run)) }
                script #replay type="application/octet-stream" { (replay::packed(run)) }
                script type="module" { (PreEscaped(SCRIPT)) }
            }
        }
    }
}

fn heading(&Run { played, summary, .. }: &Run, title: &str) -> Markup {
    let broken = summary.verdicts.iter().filter(|verdict| !verdict.kept).count();
    let how = match played {
        Played::InSimulation => "simulated",
        Played::OnRealProcesses => "as real processes",
    };
    html! {
        header {
            div {
                h1 { span.brand { "embermesh" } " " (title) }
                p.note { (count(summary.nodes as u64)) " nodes for " (seconds(summary.duration_s)) ", " (how) }
            }
            @if broken == 0 {
                p #verdict .kept { "Every promise was kept" }
            } @else {
                p #verdict .broken { (broken) " of " (summary.verdicts.len()) " promises broken" }
            }
        }
    }
}

fn headlines(summary: &Summary) -> Markup {
    let tile = |figure: String, label: &str| html! { div.card { dt { (label) } dd { (figure) } } };
    let (delivered, due) =
        summary.kinds.values().fold((0, 0), |sums, kind| (sums.0 + kind.delivered, sums.1 + kind.due));
    html! {
        dl.headlines {
            (tile(count(delivered as u64), &format!("delivered, of {}", count(due as u64))))
            @for (&kind, waits) in summary.kinds.iter().filter(|(kind, _)| **kind != Class::Bulk) {
                (tile(seconds(waits.over_floor_s.p99), &format!("{}: p99 over the floor", plural(kind).to_lowercase())))
            }
            @if let Some(drain_s) = summary.backlog_drain_s { (tile(seconds(drain_s), "to drain the backlog")) }
            (tile(short(summary.air.per_delivered_byte_and_link) + "×", "on air, per byte and link"))
            (tile(percent(summary.air.busiest_radio), "busiest radio"))
        }
    }
}

fn player(run: &Run) -> Markup {
    let workload = &run.script.workload;
    html! {
        div.card.player {
            div.stage {
                canvas #map role="img" aria-label="A replay of the nodes, their links and the jamming" {}
                noscript { "The replay needs JavaScript." }
                p #tip hidden {}
                div.zoom {
                    button #zoom-in aria-label="Zoom in" { "+" }
                    button #zoom-out aria-label="Zoom out" { "−" }
                }
                @if workload.scene.is_none() { p.caveat { "Drawn from who meets whom; the workload has no places." } }
            }
            div.controls {
                button #play { "Play" }
                input #time type="range" min="0" value="0" aria-label="Time";
                output #moment for="time" {}
            }
            ul.legend {
                li { "◆ post" } li { "▲ drone" } li { "■ truck" } li { "● sensor" }
                li { "its messages waiting: 0" i.ramp {} "256+" }
                li { i.ring {} "task on its way" }
                li { i.dash.poor {} "lossy link" }
                @if workload.scene.as_ref().is_some_and(|scene| !scene.jammers.is_empty()) { li { i.jam {} "jamming" } }
                @if !workload.faults.is_empty() { li { b.broken { "×" } "fault" } }
            }
        }
    }
}

fn verdicts(summary: &Summary) -> Markup {
    html! {
        div.card.promises {
            h2 { "Promises" }
            ul { @for promise in &summary.verdicts { (verdict(promise)) } }
        }
    }
}

fn verdict(Verdict { statement, kept, findings, .. }: &Verdict) -> Markup {
    let word = if *kept { "kept" } else { "broken" };
    html! {
        li {
            b.(word) { (word) }
            div {
                (statement)
                @for finding in findings {
                    details {
                        summary {
                            (finding.what) ": " (count(finding.count))
                            @if finding.over_capacity { ", excused as over capacity" }
                        }
                        @for example in &finding.examples { p { (example) } }
                    }
                }
            }
        }
    }
}

fn waits_table(summary: &Summary) -> Markup {
    let headings = [
        "",
        "due",
        "accepted",
        "delivered",
        "missed",
        "mean wait",
        "mean floor",
        "p99 wait",
        "p99 floor",
        "p99 over the floor",
    ];
    table(
        &headings,
        html! {
            @for (&kind, waits) in &summary.kinds {
                tr {
                    th { (plural(kind)) }
                    @for number in [waits.due, waits.accepted, waits.delivered, waits.missed] { td { (count(number as u64)) } }
                    @for wait_s in [waits.wait_s.mean, waits.floor_s.mean, waits.wait_s.p99, waits.floor_s.p99, waits.over_floor_s.p99] {
                        td { (seconds(wait_s)) }
                    }
                }
            }
        },
    )
}

fn storage_table(run: &Run) -> Markup {
    table(
        &["", "nodes", "median peak", "largest peak", "the fullest, against its cap"],
        html! {
            @for stores in figures::stores(run) {
                tr {
                    th { (stores.role) "s" }
                    td { (count(stores.nodes as u64)) }
                    td { (bytes(stores.median_bytes)) }
                    td { (bytes(stores.largest_bytes)) }
                    td { (percent(stores.fullest)) span.gauge { i style={ "width:" (percent(stores.fullest.min(1.0))) } {} } }
                }
            }
        },
    )
}

fn table(headings: &[&str], rows: Markup) -> Markup {
    html! {
        div.card.scrolls {
            table {
                thead { tr { @for heading in headings { th { (heading) } } } }
                tbody { (rows) }
            }
        }
    }
}
