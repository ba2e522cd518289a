//! `embermesh rotate` and `embermesh revoke`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use embermesh_bundle::NodeId;
use embermesh_daemon::fleet::{Fleet, NewKeys};

use crate::enrol::ask_for_backup;

#[derive(clap::Args)]
pub struct Args {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number
    node: u32,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    member: Args,
    /// Revoke at least up to this generation of keys, if the fleet's folder is from an old backup
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    generation: u16,
}

pub fn rotate(args: Args) -> Result<ExitCode> {
    let (mut fleet, node) = (Fleet::open(&args.fleet)?, NodeId(args.node));
    let NewKeys { announcement, revocation } = fleet.rotate_keys(node)?;
    println!("node {node} has new keys");
    println!("  1. Copy {} to it, and restart it.", fleet.folder_of(node).join("credentials").display());
    println!("  2. At any node: embermesh publish {}", announcement.display());
    println!("  3. To end the old keys: embermesh publish {}", revocation.display());
    ask_for_backup(&fleet);
    Ok(ExitCode::SUCCESS)
}

pub fn revoke(RevokeArgs { member, generation }: RevokeArgs) -> Result<ExitCode> {
    let (mut fleet, node) = (Fleet::open(&member.fleet)?, NodeId(member.node));
    let NewKeys { announcement, revocation } = fleet.revoke(node, generation)?;
    println!("to end node {node}'s keys up to generation {}, run this at a post:", fleet.member(node)?.generation);
    println!("  embermesh publish {}", revocation.display());
    println!("Its readings, alerts and files that are still on their way then go to `embermesh quarantine`.");
    println!("A successor (`enrol --replace {node}`) also needs {} published.", announcement.display());
    ask_for_backup(&fleet);
    Ok(ExitCode::SUCCESS)
}
