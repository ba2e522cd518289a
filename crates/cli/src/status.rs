//! `embermesh status`

use std::net::SocketAddr;
use std::process::ExitCode;

use bytesize::ByteSize;
use embermesh_api::reader_called;
use embermesh_api::status::{LinkStatus, NeighbourStatus, RadioStatus, RoundsStatus, Status};
use embermesh_bundle::{NodeId, Role};

use crate::target::Target;
use crate::words::{list, span};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        let status = client.status().await?;
        target.print(&status, || describe(&status))
    })
}

fn describe(status: &Status) -> String {
    let mut lines = vec![format!("node {} ({}), up {}", status.node, status.role, span(status.uptime_s))];
    let mut row = |name: &str, value: String| lines.push(format!("{name:<12}{value}"));
    let (free, capacity, counters) = (status.store_free_bytes, status.store_capacity_bytes, &status.counters);
    row("store", format!("{} free of {}", ByteSize(free), ByteSize(capacity)));
    let mut parts = status.store_use.parts().to_vec();
    parts.retain(|&(_, bytes)| bytes > capacity / 100);
    parts.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    if !parts.is_empty() {
        row("filled by", list(parts.iter().map(|(what, bytes)| format!("{what} ({})", ByteSize(*bytes)))));
    }

    let owed = status.owed.iter().filter(|it| it.messages > 0);
    let owed = list(owed.map(|it| format!("{} {} ({})", it.messages, it.class, ByteSize(it.bytes))));
    row("owed", owed + &status.oldest_owed_s.map_or(String::new(), |age| format!("; the oldest is {} old", span(age))));
    row("unread", format!("{} in the inbox, {} in the reports", status.inbox_unread, status.reports_unread));
    for (log, owner) in [("inbox", &status.inbox_owner), ("reports", &status.reports_owner)] {
        owner.iter().for_each(|name| row("owner", format!("of the {log}: {}", reader_called(name))));
    }
    row(
        "totals",
        format!("{} accepted, {} delivered, {} expired", counters.accepted, counters.delivered, counters.expired),
    );
    if counters.bytes_before_packing > 0 {
        let (before, after) = (counters.bytes_before_packing, counters.bytes_after_packing);
        let percent = 100 * before.saturating_sub(after) / before;
        row("packing", format!("{} sent as {}, which saves {percent}%", ByteSize(before), ByteSize(after)));
    }
    let (submissions, custody) = (counters.submissions_refused, counters.custody_refused);
    let by_neighbours = counters.custody_refused_by_neighbours;
    row("refusals", format!("{submissions} of submissions, {custody} of custody, {by_neighbours} by neighbours"));
    let posts = if status.role == Role::Post { "other posts" } else { "posts" };
    row("in reach", format!("{posts}: {}", list(&status.reachable_posts)));

    if let Some(percent) = counters.awake_percent(status.uptime_s) {
        let state = status.sleeps_for_s.map_or(String::new(), |left| format!("; now asleep for {} more", span(left)));
        row("sleep", format!("awake for {percent}% of the time{state}"));
    }
    if status.saves_power {
        row("power", "saving: it relays and mirrors only where no other node will do".into());
    }
    status.radios.iter().for_each(|radio| row("radio", describe_radio(radio)));
    if status.neighbours.is_empty() {
        row("neighbours", "none".into());
    }
    status.neighbours.iter().for_each(|neighbour| row("neighbour", describe_neighbour(neighbour)));
    if status.in_earshot > status.neighbours.len() as u64 {
        row("in earshot", format!("{} nodes", status.in_earshot));
    }
    warnings(status).for_each(|warning| row("warning", warning));
    for stranger in &status.strangers {
        let address = stranger.address.parse::<SocketAddr>().ok().filter(|address| !address.ip().is_unspecified());
        let place = address.map_or(String::new(), |address| format!(" at {address},"));
        row("warning", format!("{}; heard{place} {} ago", stranger.problem, span(stranger.heard_s_ago)));
    }
    lines.join("\n")
}

fn describe_radio(radio: &RadioStatus) -> String {
    let RadioStatus { name, configured_bps, frame_price_ms, .. } = radio;
    let carries = radio.measured_bps.map_or("not yet measured".into(), |bps| {
        format!("carries {} kbit/s and takes {frame_price_ms:.1} ms more a frame", bps / 1000)
    });
    let held =
        if radio.pace < 1.0 { format!("; held to {:.0}% by a full channel", 100.0 * radio.pace) } else { "".into() };
    let left = radio.airtime_left_s.map(|left_s| format!("; its duty cycle leaves {left_s:.1} s")).unwrap_or_default();
    let allowance = radio.allowance.as_ref().map_or(String::new(), |it| {
        let (left, whole) = (ByteSize(it.left_bytes).display().si(), ByteSize(it.bytes_a_day).display().si());
        format!("; {left} of {whole} left for the next {}", span(it.renewed_in_s))
    });
    let barred = if radio.barred.is_empty() { String::new() } else { format!("; closed to {}", list(&radio.barred)) };
    let noise = radio.noise_dbm.map(|dbm| format!("; noise {dbm:.0} dBm")).unwrap_or_default();
    let heard = radio.heard_s_ago.map(|ago| format!("; last frame {} ago", span(ago))).unwrap_or_default();
    let rounds = radio.rounds.as_ref().map_or(String::new(), |it| {
        let RoundsStatus { children, parents, turn_wait_s, tries, failed_tries } = it;
        format!("; parent of {children}, child of {parents}; turns within {turn_wait_s:.1} s; {failed_tries} of {tries} tries failed")
    });
    format!(
        "{name}: set to {} kbit/s, {carries}; {:.0}% busy{noise}{heard}{rounds}{held}{left}{allowance}{barred}",
        configured_bps / 1000,
        100.0 * radio.load
    )
}

fn describe_neighbour(neighbour: &NeighbourStatus) -> String {
    let progress = neighbour.last_progress_s_ago.map_or("none".into(), |ago| span(ago) + " ago");
    let suspect = if neighbour.suspect { "; SUSPECT: nothing that it takes is delivered" } else { "" };
    let saving = if neighbour.saves_power { "; saves power" } else { "" };
    let NeighbourStatus { node, role, met_s_ago, .. } = *neighbour;
    let LinkStatus { loss, round_trip_ms, .. } = neighbour.link;
    let signal = neighbour.link.signal.as_ref().map_or(String::new(), |signal| {
        let snr = signal.snr_db.map(|db| format!(", SNR {db:.1} dB")).unwrap_or_default();
        format!("signal {:.0} dBm{snr}, ", signal.rssi_dbm)
    });
    let link = format!("{signal}round trip {round_trip_ms:.0} ms, loss {:.0}%", 100.0 * loss);
    format!("{node} ({role}), met {} ago, {link}, last progress {progress}{saving}{suspect}", span(met_s_ago))
}

fn warnings(status: &Status) -> impl Iterator<Item = String> {
    let counted = [
        (status.on_one_disk, "messages on this disk only"),
        (status.in_doubt, "messages in doubt (see `embermesh doubt`)"),
        (status.quarantined, "messages whose keys are revoked (see `embermesh quarantine`)"),
        (status.tasks_behind_a_gap, "tasks held behind a missing one"),
        (status.damaged_records, "damaged records on disk"),
        (status.counters.rejected, "malformed or forged items heard"),
    ];
    let flagged = [
        (status.over_capacity, "over capacity: the links cannot carry the queue in time"),
        (status.time_is_guessed, "no neighbour has yet confirmed how long this node was off"),
    ];
    let counted = counted.into_iter().filter(|&(count, _)| count > 0).map(|(count, what)| format!("{what}: {count}"));
    let faults =
        status.faults.iter().map(|it| format!("{} has been failing for {}: {}", it.part, span(it.for_s), it.cause));
    let limits = status.neighbours.iter().filter_map(|it| {
        let (node, bytes) = (it.node, it.link.frame_limit_bytes?);
        Some(format!(
            "large frames to {node} are lost, so they are cut to {bytes} bytes: a weak signal, or `mtu` is too large"
        ))
    });
    let blocking = status.blocking_tasks.iter().map(|task| {
        format!(
            "task {task} holds up the tasks for node {} until it runs or ends; it may only be slow (see `embermesh trace` and `cancel`)",
            task.flow.destination
        )
    });
    let turned_away = Some(&status.quarantine_turned_away).filter(|sources| !sources.is_empty()).map(|sources| {
        format!("the quarantine has turned away messages from {}; empty it before their lifetimes end", list(sources))
    });
    let unannounced = status
        .unannounced
        .iter()
        .map(|node| format!("node {node} is not announced here, so its messages wait (see `embermesh publish`)"));
    let refused = status.seals_refused_by.iter().map(|node| {
        let who = if *node == NodeId::ANY_POST { "a post".into() } else { format!("node {node}") };
        format!(
            "{who} refuses this node's messages: most likely this node is not announced there (see `embermesh publish`)"
        )
    });
    faults
        .chain(unannounced)
        .chain(refused)
        .chain(turned_away)
        .chain(limits)
        .chain(blocking)
        .chain(counted)
        .chain(flagged.into_iter().filter(|&(raised, _)| raised).map(|(_, what)| what.to_owned()))
}
