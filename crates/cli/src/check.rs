//! `embermesh check`

use std::ffi::CString;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use embermesh_daemon::Daemon;
use nix::unistd::{self, AccessFlags, Uid, User};

use crate::node::{AllSettings, PACKAGE_SETTINGS};
use crate::target::DEFAULT_SOCKET;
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

const PACKAGE_USER: &str = "embermesh";

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Root can open what the service cannot, such as a file that root has just copied into place.
    let is_for_the_service = Uid::effective().is_root() && args.node.settings == Path::new(PACKAGE_SETTINGS);
    let user = if is_for_the_service { User::from_name(PACKAGE_USER)? } else { None };
    let Some(user) = user.filter(|user| !user.uid.is_root()) else { return check(args) };
    unistd::initgroups(&CString::new(user.name)?, user.gid)?;
    unistd::setgid(user.gid)?;
    unistd::setuid(user.uid)?;
    check(args).with_context(|| format!("as the user {PACKAGE_USER}, who runs the node"))
}

fn check(Args { node: args, credentials }: Args) -> anyhow::Result<ExitCode> {
    let AllSettings { mut settings, post } = AllSettings::read(&args.settings)?;
    settings.credentials = credentials.unwrap_or(settings.credentials);
    let credentials = Daemon::check(&settings)?;
    Daemon::check_store(&settings, &credentials)?;
    // The package's unit makes the folder of the usual socket when it starts.
    let socket_folder =
        settings.api.socket.parent().filter(|&folder| Some(folder) != Path::new(DEFAULT_SOCKET).parent());
    let post_folder = post.as_ref().map(|post| post.folder(&settings));
    let post_folder = post_folder.iter().flat_map(|folder| folder.ancestors()).find(|folder| folder.exists());
    for folder in socket_folder.into_iter().chain([&*settings.data]).chain(post_folder) {
        unistd::access(&folder.join("."), AccessFlags::W_OK)
            .with_context(|| format!("cannot write in {}", folder.display()))?;
    }
    post.iter().try_for_each(|post| post.check_strictly(&settings))?;
    let me = credentials.certificate();
    let tasks = if me.issuer { "may" } else { "may not" };
    println!("{} is good", args.settings.display());
    println!("node {} is a {}, and {tasks} issue tasks", me.node, me.role);
    println!("posts: {}", list(credentials.posts()));
    println!("radios: {}", list(settings.radios.keys()));
    for (name, radio) in &settings.radios {
        radio.summary().into_iter().for_each(|summary| println!("radio {name}: {summary}"));
    }
    for warning in settings.warnings() {
        eprintln!("warning: {warning}");
    }
    Ok(ExitCode::SUCCESS)
}
