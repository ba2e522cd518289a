//! `embermesh enrol`

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use embermesh_bundle::NodeId;
use embermesh_daemon::fleet::{Changes, Fleet, LEAFS_CREDENTIALS, LEAFS_STORE, Member, Position, read_list};
use embermesh_daemon::settings::Settings;
use embermesh_workload::Kind;

use crate::node::AllSettings;
use crate::words::list;

const MOST_NODES_NAMED: usize = 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("who").required(true).args(["node", "list", "replace"]))]
pub struct Args {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// Enrol one node under this number
    #[arg(long, requires = "role", value_parser = clap::value_parser!(u32).range(1..))]
    node: Option<u32>,
    /// sensor, drone, truck, post, or leaf for a sensor on a microcontroller
    #[arg(long, conflicts_with_all = ["list", "replace"])]
    role: Option<Kind>,
    /// Whether it may issue tasks [default: yes for a post, no for the others]
    #[arg(long, value_name = "YES|NO", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(num_args = 0..=1, default_missing_value = "yes", conflicts_with_all = ["list", "replace"])]
    issuer: Option<bool>,
    /// Where it stands, in degrees
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true)]
    #[arg(conflicts_with_all = ["list", "replace"])]
    position: Option<Position>,
    /// Enrol the nodes of a CSV, GeoJSON or KML file: node, role, and optionally name, issuer, latitude and longitude
    #[arg(long, value_name = "PATH")]
    list: Option<PathBuf>,
    /// Enrol the successor of a node that is lost, under the same number
    #[arg(long, value_name = "NODE")]
    replace: Option<u32>,
    /// Give each new node a copy of this settings file
    #[arg(long, value_name = "PATH")]
    settings: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut fleet = Fleet::open(&args.fleet)?;
    if let Some(path) = &args.settings {
        let (given, usual) = (AllSettings::read(path)?.settings, Settings::default());
        let beside = |file: &Path| std::path::absolute(path.with_file_name(file));
        for (name, given, usual) in
            [("data", given.data, usual.data), ("credentials", given.credentials, usual.credentials)]
        {
            ensure!(
                std::path::absolute(given)? == beside(&usual)?,
                "{}: leave `{name}` out; enrolment puts that beside the settings, so set it once you have moved it",
                path.display()
            );
        }
        fleet.give_new_nodes_these_settings(fs::read_to_string(path)?);
    }
    let changes =
        if let Some(node) = args.replace.map(NodeId) { fleet.replace(node)? } else { fleet.enrol(&wanted(&args)?)? };
    report(&changes, &fleet);
    Ok(ExitCode::SUCCESS)
}

fn wanted(args: &Args) -> Result<Vec<Member>> {
    if let Some(path) = &args.list {
        let members = read_list(path)?;
        ensure!(!members.is_empty(), "{}: the list has no nodes", path.display());
        if members.iter().all(|member| member.position.is_none()) {
            eprintln!("{}: no position was read from columns named `latitude` and `longitude`", path.display());
        }
        return Ok(members);
    }
    let one = args.node.zip(args.role).map(|(node, role)| {
        let member = Member::of_kind(NodeId(node), role);
        Member { issuer: args.issuer.unwrap_or(member.issuer), position: args.position, ..member }
    });
    Ok(one.into_iter().collect())
}

fn report(Changes { enrolled, updated, moved, announcements }: &Changes, fleet: &Fleet) {
    let name = |nodes: &[NodeId]| match nodes {
        [node] => format!("node {node}"),
        _ if nodes.len() <= MOST_NODES_NAMED => format!("nodes {}", list(nodes)),
        _ => format!("{} nodes", nodes.len()),
    };
    let first_of = |nodes: &[NodeId], is_leaf: bool| {
        nodes.iter().copied().find(|&node| fleet.member(node).is_ok_and(|member| member.is_leaf == is_leaf))
    };
    if !enrolled.is_empty() {
        println!("enrolled {}", name(enrolled));
    }
    if let Some(folder) = first_of(enrolled, true).map(|leaf| fleet.folder_of(leaf)) {
        println!(
            "  Flash each leaf's credentials, such as {}, and keep no copy.",
            folder.join(LEAFS_CREDENTIALS).display()
        );
        match folder.join(LEAFS_STORE).exists() {
            true => println!("  Erase its store, and write its {LEAFS_STORE} at the start of that, only this once."),
            false => println!("  Erase its store, and leave that blank."),
        }
        println!(
            "  Upgrade every node to 0.7.0 or later before you publish its announcement or hand out new credentials."
        );
        println!("  An older post or truck does not start on credentials that list a leaf.");
    }
    if let Some(first) = first_of(enrolled, false) {
        println!(
            "  Move each one's folder, such as {}, to its machine, and keep no copy.",
            fleet.folder_of(first).display()
        );
    }
    if !updated.is_empty() {
        println!("updated {}", name(updated));
        println!("  A deployed node needs no new credentials. It learns of newcomers when they are announced.");
        println!("  For names and positions to show at a post or a truck, copy its members.csv to it and restart it.");
    }
    if !moved.is_empty() {
        println!("moved {}", name(moved));
    }
    if first_of(moved, true).is_some() {
        println!("  Flash each leaf's {LEAFS_CREDENTIALS} again, or drones show its alerts at the old place.");
    }
    if let Some(first) = first_of(moved, false) {
        println!(
            "  Copy each sensor's own list, such as {}, to it and restart it.",
            fleet.folder_of(first).join(Settings::default().members).display()
        );
        println!("  Until then, drones show its alerts at the old place.");
    }
    if let Some(first) = announcements.first() {
        println!("Announce each newcomer at any node: embermesh publish {}", first.display());
    }
    if enrolled.is_empty() && updated.is_empty() {
        println!("already enrolled; for the successor of a lost node, use --replace");
    } else {
        ask_for_backup(fleet);
    }
}

pub fn ask_for_backup(fleet: &Fleet) {
    println!("Back up {} again: only it says who has which keys.", fleet.members_file().display());
}
