//! `embermesh rotate`

use std::path::PathBuf;
use std::process::ExitCode;

use embermesh_bundle::NodeId;
use embermesh_daemon::fleet::Fleet;

#[derive(clap::Args)]
pub struct Args {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number
    node: u32,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (mut fleet, node) = (Fleet::open(&args.fleet)?, NodeId(args.node));
    let changes = fleet.rotate_keys(node)?;
    let revocation = fleet.revoke_earlier_keys(node)?;
    println!("node {node} has new keys");
    println!("  1. Copy {} to it, and restart it.", fleet.folder_of(node).join("credentials").display());
    for announcement in changes.announcements {
        println!("  2. At any node: embermesh publish {}", announcement.display());
    }
    println!("  3. To end the old keys: embermesh publish {}", revocation.display());
    Ok(ExitCode::SUCCESS)
}
