//! `embermesh revoke`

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
    // The number moves on to new keys, so that a successor is not born revoked.
    let changes = fleet.rotate_keys(node)?;
    let revocation = fleet.revoke_earlier_keys(node)?;
    println!("node {node} is shut out once this is run at any other node:");
    println!("  embermesh publish {}", revocation.display());
    for announcement in changes.announcements {
        println!("A successor (`enrol --replace {node}`) also needs {} published.", announcement.display());
    }
    Ok(ExitCode::SUCCESS)
}
