//! `embermesh announce`, `embermesh rotate` and `embermesh revoke`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use embermesh_bundle::{NodeId, Role};
use embermesh_daemon::fleet::{Fleet, LEAFS_CREDENTIALS, NewJointKey, NewKeys};

use crate::enrol::ask_for_backup;

#[derive(clap::Args)]
pub struct Args {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number, or any_post for the key that all posts hold
    #[arg(value_parser = key_holder)]
    node: NodeId,
}

fn key_holder(text: &str) -> Result<NodeId, &'static str> {
    match text.parse() {
        Ok(number @ 1..) => Ok(NodeId(number)),
        _ if text.replace('-', "_") == "any_post" => Ok(NodeId::ANY_POST),
        _ => Err("give a node's number, which is 1 or more, or any_post"),
    }
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number
    node: u32,
    /// Revoke at least up to this generation of keys, if the fleet's folder is from an old backup
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    generation: u16,
}

#[derive(clap::Args)]
pub struct AnnounceArgs {
    /// The folder made by `embermesh init`
    fleet: PathBuf,
    /// The node's number
    node: u32,
}

pub fn announce(AnnounceArgs { fleet, node }: AnnounceArgs) -> Result<ExitCode> {
    let announcement = Fleet::open(&fleet)?.announce(NodeId(node))?;
    println!("run this at a node that awaits node {node}'s key:");
    println!("  embermesh publish {}", announcement.display());
    Ok(ExitCode::SUCCESS)
}

pub fn rotate(args: Args) -> Result<ExitCode> {
    let (mut fleet, node) = (Fleet::open(&args.fleet)?, args.node);
    if node == NodeId::ANY_POST {
        return rotate_joint_key(fleet);
    }
    let NewKeys { announcement, revocation } = fleet.rotate_keys(node)?;
    println!("node {node} has new keys");
    match fleet.member(node)?.is_leaf {
        true => println!(
            "  1. Flash {}, and leave its store alone.",
            fleet.folder_of(node).join(LEAFS_CREDENTIALS).display()
        ),
        false => println!("  1. Copy {} to it, and restart it.", fleet.folder_of(node).join("credentials").display()),
    }
    println!("  2. At any node: embermesh publish {}", announcement.display());
    println!("  3. To end the old keys: embermesh publish {}", revocation.display());
    ask_for_backup(&fleet);
    Ok(ExitCode::SUCCESS)
}

fn rotate_joint_key(mut fleet: Fleet) -> Result<ExitCode> {
    let NewJointKey { posts, announcement, revocation, record } = fleet.rotate_joint_key()?;
    println!("the posts have a new key for any_post");
    println!("  1. Copy each post its new credentials, and restart it.");
    posts.into_iter().for_each(|post| println!("       {}", fleet.folder_of(post).join("credentials").display()));
    println!("  2. Once every post has them, at any node: embermesh publish {}", announcement.display());
    revocation.iter().for_each(|path| println!("  3. To end the old key: embermesh publish {}", path.display()));
    println!("Back up {} and the decrees, which say which key is the newest.", record.display());
    Ok(ExitCode::SUCCESS)
}

pub fn revoke(RevokeArgs { fleet, node, generation }: RevokeArgs) -> Result<ExitCode> {
    let (folder, mut fleet, node) = (fleet.display(), Fleet::open(&fleet)?, NodeId(node));
    let NewKeys { announcement, revocation } = fleet.revoke(node, generation)?;
    println!("to end node {node}'s keys up to generation {}, run this at a post:", fleet.member(node)?.generation);
    println!("  embermesh publish {}", revocation.display());
    println!("Its readings, alerts and files that are still on their way then go to `embermesh quarantine`.");
    println!("A successor (`enrol --replace {node}`) also needs {} published.", announcement.display());
    if fleet.member(node)?.role == Role::Post {
        println!("A post also has the key for any_post. To change that: embermesh rotate {folder} any_post");
    }
    ask_for_backup(&fleet);
    Ok(ExitCode::SUCCESS)
}
