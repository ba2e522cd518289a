use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use embermesh_bundle::NodeId;

use super::{BODIES, CONTACTS, FAULTS, NODES, PLANS, SCENE, SETTINGS, Sheet, TARGETS, TRAFFIC, TRAFFIC_WITH_GROUPS};
use crate::{Contact, Error, Fault, Node, PlannedVisit, Power, Radio, Target, Traffic, Workload};

type Out = BufWriter<File>;

impl Workload {
    /// Writes the workload's files into the folder, which is made if need be. Loading it gives the same workload.
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        fs::create_dir_all(folder).map_err(|cause| Error::in_file(folder, format!("cannot be created: {cause}")))?;
        write_file(&folder.join(SETTINGS), |out| self.write_settings(out))?;
        write_sheet(folder, NODES, &self.nodes, |out, node @ Node { id, radios, storage_bytes, .. }| {
            let role = self.kind_of(node);
            let names: Vec<&str> = radios.iter().map(|&radio| self.radios[radio].name.as_str()).collect();
            writeln!(out, "{id},{role},{},{storage_bytes}", names.join(" "))
        })?;
        write_sheet(folder, CONTACTS, &self.contacts, |out, Contact { start_s, end_s, a, b, radio, loss }| {
            writeln!(out, "{start_s},{end_s},{a},{b},{},{loss}", self.radios[*radio].name)
        })?;
        let has_groups = self.traffic.iter().any(|row| row.group.is_some());
        write_sheet(folder, if has_groups { TRAFFIC_WITH_GROUPS } else { TRAFFIC }, &self.traffic, |out, row| {
            let Traffic { at_s, from, to, kind, bytes, lifetime_s, count, every_s, group } = row;
            let unnamed = if self.is_for_any_post { Traffic::ANY_POST_NAME } else { Traffic::BEST_POST_NAME };
            let to: &dyn std::fmt::Display = if *to == Traffic::BEST_POST { &unnamed } else { to };
            write!(out, "{at_s},{from},{to},{kind},{bytes},{lifetime_s},{count},{every_s}")?;
            match group.filter(|_| *count > 0) {
                Some(group) => writeln!(out, ",g{group}"),
                None => writeln!(out, "{}", if has_groups { "," } else { "" }),
            }
        })?;
        write_sheet(folder, FAULTS, &self.faults, |out, Fault { at_s, node, kind, for_s, value }| {
            writeln!(out, "{at_s},{node},{kind},{for_s},{value}")
        })?;
        if !self.bodies.is_empty() || folder.join(BODIES).exists() {
            write_file(&folder.join(BODIES), |out| self.bodies.write(out))?;
        }
        if !self.plans.is_empty() || folder.join(PLANS.file).exists() {
            write_sheet(
                folder,
                PLANS,
                &self.plans,
                |out, PlannedVisit { at_s, by, carrier, post, from_s, until_s }| {
                    writeln!(out, "{at_s},{by},{carrier},{post},{from_s},{until_s}")
                },
            )?;
        }
        if !self.targets.is_empty() || folder.join(TARGETS.file).exists() {
            let list = |nodes: &[NodeId]| nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ");
            write_sheet(folder, TARGETS, &self.targets, |out, Target { name, kind, from, to, percent, within_s }| {
                let name = name.replace('"', "\"\"");
                writeln!(out, "{kind},{percent},{within_s},{},{},\"{name}\"", list(from), list(to))
            })?;
        }
        let path = folder.join(SCENE);
        match &self.scene {
            Some(scene) => write_file(&path, |out| Ok(serde_json::to_writer(out, scene)?)),
            // An earlier workload's scene would be replayed as this one's.
            None if path.exists() => fs::remove_file(&path).map_err(|cause| Error::in_file(&path, cause)),
            None => Ok(()),
        }
    }

    fn write_settings(&self, out: &mut Out) -> io::Result<()> {
        writeln!(out, "duration_s = {}\nseed = {}", self.duration_s, self.seed)?;
        writeln!(out, "capacity_bound = {}", self.capacity_bound)?;
        self.caveat.iter().try_for_each(|text| writeln!(out, "caveat = {}", toml::Value::from(text.as_str())))?;
        self.wake_every_s.iter().try_for_each(|period_s| writeln!(out, "wake_every_s = {period_s}"))?;
        if let Some(Power { volts, sleep_ma, awake_ma, sending_ma, sun_hours, dark_days }) = self.power {
            writeln!(out, "\n[power]\nvolts = {volts}\nsleep_ma = {sleep_ma}\nawake_ma = {awake_ma}")?;
            writeln!(out, "sending_ma = {sending_ma}\nsun_hours = {sun_hours}\ndark_days = {dark_days}")?;
        }
        self.radios.iter().try_for_each(
            |Radio {
                 name,
                 rate_bps,
                 delay_ms,
                 mtu,
                 shared,
                 overhead_us,
                 loss_by_length,
                 queue_ms,
                 told_bps,
                 collisions,
                 duty_cycle,
                 metered,
                 jitter_ms,
             }| {
                writeln!(out, "\n[radios.\"{name}\"]\nrate_bps = {rate_bps}\ndelay_ms = {delay_ms}\nmtu = {mtu}")?;
                writeln!(out, "shared = {shared}\noverhead_us = {overhead_us}")?;
                writeln!(out, "loss_by_length = {loss_by_length}\nqueue_ms = {queue_ms}\njitter_ms = {jitter_ms}")?;
                writeln!(out, "collisions = {collisions}\nduty_cycle = {duty_cycle}\nmetered = {metered}")?;
                told_bps.map_or(Ok(()), |told_bps| writeln!(out, "told_bps = {told_bps}"))
            },
        )
    }
}

fn write_sheet<T>(
    folder: &Path,
    sheet: Sheet,
    rows: &[T],
    write_row: impl Fn(&mut Out, &T) -> io::Result<()>,
) -> Result<(), Error> {
    write_file(&folder.join(sheet.file), |out| {
        writeln!(out, "{}", sheet.columns.join(","))?;
        rows.iter().try_for_each(|row| write_row(out, row))
    })
}

fn write_file(path: &Path, fill: impl FnOnce(&mut Out) -> io::Result<()>) -> Result<(), Error> {
    let written = File::create(path).map(BufWriter::new).and_then(|mut out| fill(&mut out).and_then(|()| out.flush()));
    written.map_err(|cause| Error::in_file(path, format!("cannot be written: {cause}")))
}
