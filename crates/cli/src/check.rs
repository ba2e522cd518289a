//! `embermesh check`

use std::path::PathBuf;
use std::process::ExitCode;

use embermesh_daemon::Daemon;

use crate::node::AllSettings;
use crate::words::list;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    node: crate::node::Args,
    /// Try these credentials in place of the node's own
    #[arg(long, value_name = "PATH")]
    credentials: Option<PathBuf>,
}

pub fn run(Args { node: args, credentials }: Args) -> anyhow::Result<ExitCode> {
    let AllSettings { mut settings, post } = AllSettings::read(&args.settings)?;
    settings.credentials = credentials.unwrap_or(settings.credentials);
    let credentials = Daemon::check(&settings)?;
    Daemon::check_store(&settings, &credentials)?;
    post.iter().try_for_each(|post| post.check(&settings))?;
    let me = credentials.certificate();
    let tasks = if me.issuer { "may" } else { "may not" };
    println!("{} is good", args.settings.display());
    println!("node {} is a {}, and {tasks} issue tasks", me.node, me.role);
    println!("posts: {}", list(credentials.posts()));
    println!("radios: {}", list(settings.radios.keys()));
    for warning in settings.warnings() {
        eprintln!("warning: {warning}");
    }
    Ok(ExitCode::SUCCESS)
}
