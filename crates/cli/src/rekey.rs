//! `embermesh rotate` and `embermesh revoke`. They do the same to the fleet, and differ in what is to be done next.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use embermesh_bundle::NodeId;
use embermesh_daemon::fleet::Fleet;

#[derive(clap::Args)]
pub struct Args {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number
    node: u32,
}

struct NewKeys {
    node: NodeId,
    credentials: PathBuf,
    announcements: Vec<PathBuf>,
    revocation: PathBuf,
}

pub fn rotate(args: Args) -> Result<ExitCode> {
    let NewKeys { node, credentials, announcements, revocation } = rekey(args)?;
    println!("node {node} has new keys");
    println!("  1. Copy {} to it, and restart it.", credentials.display());
    for announcement in announcements {
        println!("  2. At any node: embermesh publish {}", announcement.display());
    }
    println!("  3. To end the old keys: embermesh publish {}", revocation.display());
    Ok(ExitCode::SUCCESS)
}

/// The number moves on to new keys, so that a successor is not born revoked.
pub fn revoke(args: Args) -> Result<ExitCode> {
    let NewKeys { node, announcements, revocation, .. } = rekey(args)?;
    println!("node {node} is shut out once this is run at any other node:");
    println!("  embermesh publish {}", revocation.display());
    for announcement in announcements {
        println!("A successor (`enrol --replace {node}`) also needs {} published.", announcement.display());
    }
    Ok(ExitCode::SUCCESS)
}

fn rekey(args: Args) -> Result<NewKeys> {
    let (mut fleet, node) = (Fleet::open(&args.fleet)?, NodeId(args.node));
    let announcements = fleet.rotate_keys(node)?.announcements;
    let revocation = fleet.revoke_earlier_keys(node)?;
    Ok(NewKeys { node, credentials: fleet.folder_of(node).join("credentials"), announcements, revocation })
}
