//! The files that a survey leaves.

mod gis;
mod page;
mod scenario;

use std::fmt;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use embermesh_bundle::Role;

use crate::Plan;

impl Plan {
    /// It replaces an earlier plan, but never `input`, which has more than the plan keeps.
    pub fn save(&self, folder: &Path, input: &Path) -> Result<()> {
        fs::create_dir_all(folder).with_context(|| format!("{} cannot be created", folder.display()))?;
        let files = [
            ("sensors.geojson", gis::sensors(self).to_string().into_bytes()),
            ("hubs.geojson", gis::hubs(self).to_string().into_bytes()),
            ("routes.gpx", gis::routes(self).into_bytes()),
            ("nodes.csv", gis::nodes(self)?),
            ("scenario.toml", scenario::render(self)?.into_bytes()),
            ("survey.html", page::render(self)?.into_string().into_bytes()),
        ];
        let is_input = |name| folder.join(name).canonicalize().is_ok_and(|it| input.canonicalize().ok() == Some(it));
        ensure!(
            !files.iter().any(|(name, _)| is_input(name)),
            "the plan would replace {}; give another folder to `--out`",
            input.display()
        );
        for (name, bytes) in files {
            let path = folder.join(name);
            fs::write(&path, bytes).with_context(|| format!("{} cannot be written", path.display()))?;
        }
        Ok(())
    }

    /// What the plan comes to, as labels and their figures.
    fn totals(&self) -> Vec<(&'static str, usize)> {
        let sensors = |test: fn(&crate::Sensor) -> bool| self.sensors.iter().filter(|sensor| test(sensor)).count();
        let hubs = |test: fn(&crate::Hub) -> bool| self.hubs.iter().filter(|hub| test(hub)).count();
        let mut channels = Vec::from_iter(self.sensors.iter().filter_map(|sensor| self.channel_of(sensor)));
        channels.sort_unstable();
        channels.dedup();
        vec![
            ("sensors that hear a hub", sensors(|it| it.service.is_some_and(|service| service.hops == 1))),
            ("sensors that are relayed", sensors(|it| it.service.is_some_and(|service| service.hops > 1))),
            ("sensors that a drone visits", sensors(|it| it.flight.is_some())),
            ("sensors that nothing reaches", sensors(|it| it.service.is_none() && it.flight.is_none())),
            ("posts", hubs(|it| it.site.role == Role::Post)),
            ("masts that exist", hubs(|it| it.site.role != Role::Post && !it.is_new)),
            ("masts to add", hubs(|it| it.is_new)),
            ("drones", self.flights.len()),
            ("channels", channels.len()),
            ("hubs that share a channel in earshot", hubs(|it| it.shares_channel)),
        ]
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.totals().into_iter().try_for_each(|(label, count)| writeln!(f, "{count:>6}  {label}"))
    }
}
