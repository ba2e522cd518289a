//! Gives each node what a real one is installed with: credentials, settings and a marked data folder.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::Role;
use embermesh_daemon::enrol::mark_data_folder;
use embermesh_daemon::settings::{Api, Emulator, Faults, Power, Radio, Settings};
use embermesh_lab::{Script, data_sheet};
use embermesh_trust::{Authority, Roster};
use embermesh_workload::{FaultKind, Node};

use super::Site;
use super::host::{Host, SETTINGS_FILE};
use crate::Options;
use crate::seat::Welcome;

pub struct Enroller<'a> {
    script: &'a Script,
    site: &'a Site,
    authority: Authority,
    roster: Roster,
    emulator: SocketAddr,
    options: &'a Options,
}

impl<'a> Enroller<'a> {
    pub fn new(script: &'a Script, site: &'a Site, welcome: &Welcome, options: &'a Options) -> Self {
        let authority = Authority::from_seed(welcome.authority_seed);
        let certify = |node: &Node| authority.certify(node.id, node.role, script.is_issuer(node.id), 0);
        let roster = script.workload.nodes.iter().map(certify).collect();
        Self { script, site, authority, roster, emulator: welcome.emulator, options }
    }

    pub fn enrol(&self, node: &Node) -> Result<Host> {
        let Self { script, site, .. } = self;
        let home = site.homes.join(node.id.to_string());
        let settings = self.settings(node, &home);
        fs::create_dir(&home)?;
        let text = match self.options.console.as_ref().filter(|console| console.post == node.id) {
            Some(console) => console.install(&script.workload, &home, settings.clone())?,
            None => settings.to_toml()?,
        };
        fs::write(home.join(SETTINGS_FILE), text)?;
        let credentials = self.authority.enrol(node.id, node.role, script.is_issuer(node.id), 0, &self.roster);
        credentials.save(&settings.credentials)?;
        mark_data_folder(&settings.data)?;
        Ok(Host::new(node.id, home, settings, site.program.clone(), site.brood.nest().clone(), script.workload.seed))
    }

    fn settings(&self, node: &Node, home: &Path) -> Settings {
        let workload = &self.script.workload;
        let radio = |&channel: &usize| {
            let radio = &workload.radios[channel];
            let spec = data_sheet(radio);
            (radio.name.clone(), Radio::emulated(spec, Emulator { address: self.emulator, channel: channel as u16 }))
        };
        // Only a node that will suffer the fault pays for its hook.
        let hook = |kind, name| {
            workload.faults.iter().any(|fault| (fault.node, fault.kind) == (node.id, kind)).then(|| home.join(name))
        };
        let wake_every = workload.wake_every_s.filter(|_| node.role == Role::Sensor).map(Duration::from_secs_f64);
        Settings {
            credentials: home.join("credentials"),
            data: home.join("data"),
            storage_bytes: node.storage_bytes,
            // The machine's clock runs through a faked power cut.
            battery_clock: Some(true),
            api: Api { socket: self.site.sockets.join(node.id.to_string()), ..Api::default() },
            radios: node.radios.iter().map(radio).collect(),
            power: Power { wake_every, ..Power::default() },
            tuning: self.options.tuning,
            faults: Faults {
                clock_offset_file: hook(FaultKind::Clock, "clock-offset"),
                undo_journal: hook(FaultKind::PowerLoss, "undo-journal"),
            },
            ..Settings::default()
        }
    }
}
