//! The page itself. The templates escape all text, so names from a workload stay text.

use embermesh_lab::{FLOOR, RealWaits, Summary, Verdict};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::figures::{self, plural};
use crate::places::Places;
use crate::units::{bytes, count, percent, seconds, short, wait};
use crate::{Played, Run, awake, power, replay, stories};

const WORST_NODES: usize = 5;
const STYLE: &str = include_str!("../assets/report.css");
const SCRIPT: &str = concat!(
    include_str!("../assets/map.js"),
    include_str!("../assets/pointers.js"),
    include_str!("../assets/replay.js")
);
const NO_NETWORK: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'";

pub fn render(run: &Run) -> Markup {
    let summary = run.summary;
    let title = run.source.file_name().unwrap_or_default().to_string_lossy();
    let mut places: Vec<_> = summary.kinds.keys().map(|&kind| Places::of(run, kind)).collect();
    places.sort_by_key(|places| std::cmp::Reverse(summary.kinds[&places.kind].due));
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
                p.note.key {
                    "A wait runs from when a message was due until it was delivered; ≥ marks a figure that depends on some that expired or had not arrived. "
                    (FLOOR)
                }
                @if let Some(lateness) = &summary.lateness { p #capacity .card { (lateness) } }
                section.overview { (player(run, &places)) (verdicts(summary)) }
                section { h2 { "Waits by place" } div.charts { @for places in &places { (places_table(run, places)) } } }
                section {
                    h2 { "The slowest messages" }
                    p.note { "Of each kind, the longest waits and those furthest over the floor. A chance let pass is charged with all the time that it cost. Choose a delay to see that moment on the map." }
                    (stories::render(run))
                }
                section {
                    h2 { "Waits against the floor" }
                    (waits_table(summary))
                    p.note { "* Only of the messages that the links allowed to arrive in time." }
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
                (power_section(run))
                script #replay type="application/octet-stream" { (replay::packed(run, &places)) }
                script type="module" { (PreEscaped(SCRIPT)) }
            }
        }
    }
}

fn heading(&Run { played, summary, .. }: &Run, title: &str) -> Markup {
    let broken = summary.verdicts.iter().filter(|verdict| !verdict.kept).count();
    let how = match played {
        Played::InSimulation(_) => "simulated",
        Played::OnRealProcesses => "as real processes",
    };
    html! {
        header {
            div {
                h1 { span.brand { "embermesh" } " " (title) }
                p.note { (count(summary.nodes as u64)) " nodes for " (seconds(summary.duration_s)) ", " (how) }
            }
            div.verdicts {
                @match summary.targets.iter().filter(|target| !target.met).count() {
                    0 if summary.targets.is_empty() => {},
                    0 => p.kept { "Every target was met" },
                    missed => p.broken { (missed) " of " (summary.targets.len()) " targets missed" },
                }
                @if broken == 0 {
                    p.kept { "Every promise was kept" }
                } @else {
                    p.broken { (broken) " of " (summary.verdicts.len()) " promises broken" }
                }
            }
        }
        @if let Some(caveat) = &summary.caveat { p { strong { (caveat) } } }
    }
}

fn headlines(summary: &Summary) -> Markup {
    let tile = |label: &str, figure: String, more: String| html! { div.card { dt { (label) } dd { (figure) } dd.note { (more) } } };
    let (delivered, due) =
        summary.kinds.values().fold((0, 0), |sums, kind| (sums.0 + kind.delivered, sums.1 + kind.due));
    html! {
        dl.headlines {
            @for (&kind, waits) in &summary.kinds {
                @let more = format!("p50 {} · floor p99 {}", wait(waits.real.p50), seconds(waits.floor_s.p99));
                (tile(&format!("{}: p99 wait", plural(kind)), wait(waits.real.p99), more))
            }
            @if let Some(first) = summary.first_post {
                @let more = format!("p50 {} · {} of {} arrived", wait(first.p50), count(first.delivered as u64), count(first.due as u64));
                (tile("Alerts: p99 to the first post", wait(first.p99), more))
            }
            (tile("Delivered", count(delivered as u64), format!("of {}", count(due as u64))))
            @if let Some(drain_s) = summary.backlog_drain_s { (tile("The backlog drained in", seconds(drain_s), "once it had a path".to_owned())) }
            (tile("Busiest channel", percent(summary.air.busiest_channel), format!("busiest radio {}", percent(summary.air.busiest_radio))))
        }
    }
}

fn places_table(run: &Run, places: &Places) -> Markup {
    let cells = |waits: &RealWaits| {
        html! {
            td { (count(waits.delivered as u64)) " of " (count(waits.due as u64)) } td { (wait(waits.p50)) } td { (wait(waits.p99)) }
        }
    };
    table(
        &[plural(places.kind), "delivered", "p50 wait", "p99 wait"],
        html! {
            @for (area, waits) in &places.areas { tr { th { (area.name) } (cells(waits)) } }
            @for (node, waits) in places.worst_nodes().iter().take(WORST_NODES) {
                tr { th { a href={ "#kind=" (places.kind) "&node=" (node) } { (stories::name(run, *node)) } } (cells(waits)) }
            }
        },
    )
}

fn player(run: &Run, places: &[Places]) -> Markup {
    let workload = &run.script.workload;
    html! {
        div #player .card.player {
            div.views {
                @for places in places { button data-view=(places.kind) { (plural(places.kind)) } }
                @if workload.wake_every_s.is_some() { button data-view=(awake::VIEW) { "Time awake" } }
                button data-view="replay" { "Replay" }
            }
            div.stage {
                canvas #map role="img" aria-label="A map of the nodes: their waits, or a replay of their links and the jamming" {}
                noscript { "The map needs JavaScript." }
                p #tip hidden {}
                div.zoom {
                    button #zoom-in aria-label="Zoom in" { "+" }
                    button #zoom-out aria-label="Zoom out" { "−" }
                }
                @if workload.scene.is_none() { p.caveat { "Drawn from who meets whom; the workload has no places." } }
            }
            @for places in places {
                ul.legend data-for=(places.kind) hidden {
                    li { "p99 wait" }
                    @let scale_s = places.scale_s();
                    @for (level, &mark_s) in scale_s.iter().enumerate() { li { (swatch(level)) "to " (seconds(mark_s)) } }
                    li { (swatch(scale_s.len())) "longer" }
                    li { b.broken { "×" } "none arrived" }
                }
            }
            @if workload.wake_every_s.is_some() {
                ul.legend data-for=(awake::VIEW) hidden {
                    li { "share of the time awake" }
                    @for (level, &mark) in awake::SCALE.iter().enumerate() { li { (swatch(level)) "to " (percent(mark)) } }
                    li { (swatch(awake::SCALE.len())) "more" }
                }
            }
            div.controls data-for="replay" {
                button #play { "Play" }
                input #time type="range" min="0" value="0" aria-label="Time";
                output #moment for="time" {}
            }
            ul.legend data-for="replay" {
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

fn swatch(level: usize) -> Markup {
    html! { i.swatch style={ "background:var(--level-" (level) ")" } {} }
}

fn verdicts(summary: &Summary) -> Markup {
    html! {
        div.card.promises {
            @if !summary.targets.is_empty() {
                h2 { "Targets" }
                ul #targets {
                    @for target in &summary.targets {
                        li {
                            @if target.met { b.kept { "met" } } @else { b.broken { "missed" } }
                            div { (target.statement) p.note { (target.evidence()) } }
                        }
                    }
                }
            }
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
                            @if finding.needless_doubt { ", which is needless doubt and no false answer" }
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
        "missed*",
        "p50 wait",
        "p99 wait",
        "longest",
        "p99 floor*",
        "p99 over the floor*",
    ];
    table(
        &headings,
        html! {
            @for (&kind, waits) in &summary.kinds {
                tr {
                    th { (plural(kind)) }
                    @for number in [waits.due, waits.accepted, waits.delivered, waits.missed] { td { (count(number as u64)) } }
                    @for real in [waits.real.p50, waits.real.p99, waits.real.max] { td { (wait(real)) } }
                    @for wait_s in [waits.floor_s.p99, waits.over_floor_s.p99] { td { (seconds(wait_s)) } }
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
                    th.role { (stores.role) "s" }
                    td { (count(stores.nodes as u64)) }
                    td { (bytes(stores.median_bytes)) }
                    td { (bytes(stores.largest_bytes)) }
                    td { (percent(stores.fullest)) span.gauge { i style={ "width:" (percent(stores.fullest.min(1.0))) } {} } }
                }
            }
        },
    )
}

fn power_section(run: &Run) -> Markup {
    let supplies = power::supplies(run);
    let (Some(median), Some(board)) = (supplies.get(supplies.len() / 2), run.script.workload.power) else {
        return html! {};
    };
    let hungriest = supplies.iter().take(WORST_NODES).map(|(node, supply)| (stories::name(run, *node), supply));
    let rows = html! {
        @for (name, supply) in hungriest.chain([("the median sensor".into(), &median.1)]) {
            tr { th { (name) } td { (short(supply.wh_a_day)) " Wh" } td { (short(supply.battery_wh)) " Wh" } td { (short(supply.panel_w)) " W" } }
        }
    };
    html! {
        section #power {
            h2 { "Power" }
            p.note { "The sensors that would draw most in a day like this run. power.csv lists every sensor." }
            (table(&["", "a day", "battery", "panel"], rows))
            p.note {
                "The board draws " (board.sleep_ma) " mA asleep, " (board.awake_ma) " mA awake and " (board.sending_ma) " mA sending, at "
                (board.volts) " V. The battery lasts " (board.dark_days) " dark days, and the panel has " (board.sun_hours) " hours of sun a day."
            }
        }
    }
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
