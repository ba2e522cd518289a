//! `embermesh check`

use std::process::ExitCode;

use embermesh_daemon::Daemon;

use crate::node::AllSettings;
pub use crate::node::Args;
use crate::words::list;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let AllSettings { settings, post } = AllSettings::read(&args.settings)?;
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
