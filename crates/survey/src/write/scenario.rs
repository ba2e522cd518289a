//! The plan as a scenario, with every link that the terrain allows between nodes on one channel.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

use embermesh_bundle::{NodeId, Role};
use rayon::prelude::*;
use serde_json::json;

use crate::flights::{HOVER_S, SPEED_MPS, STOP_RADIUS_M};
use crate::map::{Place, distance};
use crate::radio::End;
use crate::{Options, Plan};

/// The share of full frames that a link loses, by the least margin that it has.
const LOSSES: [(f64, f64); 3] = [(10.0, 0.02), (5.0, 0.1), (0.0, 0.5)];
/// Traffic begins once the nodes, which all start together here, have met.
const SETTLED_S: u32 = 600;
/// The brief's rate for tasks, and enough alerts to judge.
const TASKS_AN_HOUR_A_SENSOR: f64 = 0.5;
const ALERTS_AN_HOUR: u32 = 60;

/// A node that stands still, and its channel.
type Station = (NodeId, (End, Place), usize);

pub fn render(plan: &Plan) -> Result<String, fmt::Error> {
    let hubs = plan.hubs.iter().map(|hub| (hub.site.node, (End::Hub, hub.place), hub.channel));
    let sensors =
        plan.sensors.iter().filter_map(|it| Some((it.site.node, (End::Sensor, it.place), plan.channel_of(it)?)));
    let stations = Vec::from_iter(hubs.chain(sensors));
    let mut out = String::new();
    settings(plan, &mut out)?;
    radios(plan, &stations, &mut out)?;
    nodes(plan, &mut out)?;
    contacts(plan, &stations, &mut out)?;
    Ok(out)
}

fn settings(plan: &Plan, out: &mut String) -> fmt::Result {
    let (Options { reading_bytes, every_s, .. }, origin) = (&plan.options, plan.terrain.map.origin);
    let served = plan.sensors.iter().filter(|sensor| sensor.service.is_some()).count();
    let reached = [("served", served > 0), ("visited", !plan.flights.is_empty())];
    let reached = Vec::from_iter(reached.into_iter().filter_map(|(name, is_used)| is_used.then_some(name)));
    // A reading that just misses a drone waits one round for it, and rides for up to another.
    let rounds_s = plan.flights.iter().map(|it| it.length_m / SPEED_MPS + (it.stops.len() + 1) as f64 * HOVER_S);
    let duration_s = 1800.0 + (2.0 * rounds_s.fold(0.0, f64::max)).ceil();
    // A leaf cannot send to any post, and one scenario cannot have both.
    let posts = if plan.sensors.iter().any(|sensor| sensor.site.is_leaf) { "best_post" } else { "any_post" };
    writeln!(out, "# Written by `embermesh survey`.")?;
    plan.left_out().into_iter().try_for_each(|caveat| writeln!(out, "caveat = {caveat:?}"))?;
    writeln!(
        out,
        "duration_s = {duration_s}\norigin = [{:.7}, {:.7}]\n\n\
         # Replace these with your sensors' own figures.\n\
         [power]\nvolts = 5\nsleep_ma = 100\nawake_ma = 130\nsending_ma = 250\nsun_hours = 3\ndark_days = 5",
        origin.latitude, origin.longitude
    )?;
    if !reached.is_empty() {
        writeln!(
            out,
            "\n[[traffic]]\nkind = \"reading\"\nfrom = {reached:?}\nto = {posts:?}\nbytes = {reading_bytes}\n\
             lifetime_s = 86400\nevery_s = {every_s}\nfrom_s = {SETTLED_S}\nuntil_s = 1700"
        )?;
    }
    let tasks_an_hour = (served as f64 * TASKS_AN_HOUR_A_SENSOR).max(ALERTS_AN_HOUR.into());
    let urgent = [
        ("alert", "served", "post", "nearest", ALERTS_AN_HOUR.into()),
        ("task", "post", "served", "all", tasks_an_hour),
    ];
    for (kind, from, to, pairs, per_hour) in urgent.into_iter().filter(|_| served > 0) {
        writeln!(
            out,
            "\n[[traffic]]\nkind = {kind:?}\nfrom = {from:?}\nto = {to:?}\npairs = {pairs:?}\nbytes = 60\n\
             lifetime_s = 3600\nper_hour = {per_hour}\nfrom_s = {SETTLED_S}\nuntil_s = 1700\n\n\
             [[targets]]\nkind = {kind:?}\npercent = 99\nwithin_s = 30"
        )?;
    }
    Ok(())
}

fn radios(plan: &Plan, stations: &[Station], out: &mut String) -> fmt::Result {
    let Options { waveform, region, .. } = plan.options;
    writeln!(out, "\n# Each mast's line to its nearest post, and the posts' lines to each other.")?;
    writeln!(out, "[radios.line]\nrate_bps = 1_000_000\ndelay_ms = 50\nmtu = 1200\nloss = 0.01")?;
    if !plan.flights.is_empty() {
        writeln!(out, "\n[radios.wifi]\nrate_bps = 10_000_000\ndelay_ms = 2\nmtu = 1400\nloss = 0.02\nrange_m = 300")?;
    }
    for channel in BTreeSet::from_iter(stations.iter().map(|&(.., channel)| channel)) {
        writeln!(
            out,
            "\n[radios.ch{channel}]\ndriver = \"{}\"\npreset = \"{}\"\nregion = {}\nfrequency = {}\nloss = 0.02\nrange_m = 0",
            waveform.driver(),
            waveform.preset(),
            json!(region),
            plan.radio.channels[channel],
        )?;
    }
    Ok(())
}

fn nodes(plan: &Plan, out: &mut String) -> fmt::Result {
    let at = |[east, north]: Place| format!("[{east:.1}, {north:.1}]");
    for hub in &plan.hubs {
        let (role, node, channel) = (hub.site.role, hub.site.node, hub.channel);
        let wifi = if role == Role::Post && !plan.flights.is_empty() { ", \"wifi\"" } else { "" };
        writeln!(out, "\n[[nodes]]\nrole = \"{role}\"\nnumber = {node}\nat = {}", at(hub.place))?;
        writeln!(out, "radios = [\"ch{channel}\", \"line\"{wifi}]")?;
    }
    for flight in &plan.flights {
        let (channel, round) = (flight.channel, flight.round(plan));
        let patrol = Vec::from_iter(round[..round.len() - 1].iter().copied().map(at)).join(", ");
        writeln!(
            out,
            "\n[[nodes]]\nrole = \"drone\"\nnumber = {}\nradios = [\"ch{channel}\", \"wifi\"]",
            flight.drone
        )?;
        writeln!(out, "range_m = {{ ch{channel} = {} }}", 1.2 * STOP_RADIUS_M)?;
        writeln!(out, "moves = [{{ patrol = [{patrol}], speed_mps = {SPEED_MPS}, pause_s = {HOVER_S} }}]")?;
    }
    for sensor in &plan.sensors {
        let Some(channel) = plan.channel_of(sensor) else { continue };
        let (name, node) = (if sensor.service.is_some() { "served" } else { "visited" }, sensor.site.node);
        let role = sensor.site.kind();
        writeln!(out, "\n[[nodes]]\nrole = \"{role}\"\nname = {name:?}\nnumber = {node}\nat = {}", at(sensor.place))?;
        writeln!(out, "radios = [\"ch{channel}\"]")?;
    }
    Ok(())
}

fn contacts(plan: &Plan, stations: &[Station], out: &mut String) -> fmt::Result {
    let mut link = |a: NodeId, b: &[u32], radio: &str, loss: f64| {
        writeln!(out, "\n[[contacts]]\na = {a}\nb = {b:?}\npairs = \"all\"\nradio = {radio:?}\nloss = {loss}")
    };
    let posts = Vec::from_iter(plan.hubs.iter().filter(|hub| hub.site.role == Role::Post));
    for (index, hub) in plan.hubs.iter().enumerate().skip(1) {
        let nearest = posts.iter().min_by_key(|post| distance(post.place, hub.place) as u32);
        let ends =
            if hub.site.role == Role::Post { &posts[..index] } else { nearest.map_or(&[][..], std::slice::from_ref) };
        link(hub.site.node, &Vec::from_iter(ends.iter().map(|post| post.site.node.0)), "line", 0.01)?;
    }
    let heard_by = |(index, &(_, end, channel)): (usize, &Station)| {
        let mut by_loss = BTreeMap::<usize, Vec<u32>>::new();
        for &(other, other_end, _) in stations[index + 1..].iter().filter(|station| station.2 == channel) {
            let margin_db = plan.radio.margin_db(&plan.terrain, [end, other_end]);
            let grade = margin_db.and_then(|db| LOSSES.iter().position(|&(least_db, _)| db >= least_db));
            grade.into_iter().for_each(|grade| by_loss.entry(grade).or_default().push(other.0));
        }
        by_loss
    };
    let heard = Vec::from_par_iter(stations.par_iter().enumerate().map(heard_by));
    for (&(node, _, channel), by_loss) in stations.iter().zip(heard) {
        by_loss
            .into_iter()
            .try_for_each(|(grade, others)| link(node, &others, &format!("ch{channel}"), LOSSES[grade].1))?;
    }
    Ok(())
}
