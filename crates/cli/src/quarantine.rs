//! `embermesh quarantine`

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use bstr::BStr;
use embermesh_api::QuarantineName;
use embermesh_bundle::NodeId;
use embermesh_client::json::Quarantined;
use embermesh_client::{Client, Error};
use embermesh_trust::Draft;
use serde_json::json;

use crate::target::Target;
use crate::words::span;

const PRIVATE: u32 = 0o600;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the messages, leaving them there. Each may be real, or a captor's forgery
    List {
        /// Only this node's
        #[arg(long, value_name = "NODE")]
        source: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Write the body of one to standard output, leaving it there
    Show {
        /// As `list` prints it
        name: QuarantineName,
        #[command(flatten)]
        target: Target,
    },
    /// Move the whole ones into a folder, each as a file with the name that `list` prints
    Take {
        folder: PathBuf,
        /// Only this node's
        #[arg(long, value_name = "NODE")]
        source: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Delete messages for good
    Drop {
        /// As `list` prints them
        #[arg(required_unless_present = "source")]
        names: Vec<QuarantineName>,
        /// All of this node's
        #[arg(long, value_name = "NODE", conflicts_with = "names")]
        source: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::List { source, target } => target.run(async |client| {
            let print =
                async |page: Vec<Quarantined>| page.iter().try_for_each(|one| target.print(one, || describe(one)));
            each_page(&client, source, print).await
        }),
        Action::Show { name, target } => target
            .run(async |client| Ok(client.download_quarantined(name, &mut tokio::io::stdout()).await.map(drop)?)),
        Action::Take { folder, source, target } => target.run(async |client| {
            fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
            each_page(&client, source, async |page| take(&client, page, &folder, &target).await).await
        }),
        Action::Drop { names, source, target } => target.run(async |client| {
            let mut count = names.len();
            let drop_page = async |page: Vec<Quarantined>| {
                count += page.len();
                Ok(client.drop_quarantined(page.iter().map(|one| one.name).collect()).await?)
            };
            if source.is_some() {
                each_page(&client, source, drop_page).await?;
            }
            // Even with no names, this ends the warning of what was turned away.
            client.drop_quarantined(names).await?;
            target.print(&json!({ "dropped": count }), || format!("told the node to drop {count}"))
        }),
    }
}

async fn each_page(
    client: &Client,
    source: Option<u32>,
    mut handle: impl AsyncFnMut(Vec<Quarantined>) -> Result<()>,
) -> Result<()> {
    let mut after = None;
    loop {
        let mut page = client.quarantined(after).await?;
        let Some(last) = page.last() else { return Ok(()) };
        after = Some(last.id);
        page.retain(|one| source.is_none_or(|source| one.source == NodeId(source)));
        if !page.is_empty() {
            handle(page).await?;
        }
    }
}

/// A message leaves the quarantine only once its file is synced.
async fn take(client: &Client, page: Vec<Quarantined>, folder: &Path, target: &Target) -> Result<()> {
    let (whole, parts): (Vec<_>, Vec<_>) = page.into_iter().partition(|one| one.is_whole);
    parts.iter().for_each(|one| eprintln!("left {}, of which only part has come", one.name));
    for one in &whole {
        let path = folder.join(one.name.to_string());
        save(client, one, &path).await.with_context(|| path.display().to_string())?;
        target.print(one, || format!("{} saved as {}", one.name, path.display()))?;
    }
    if !whole.is_empty() {
        client.drop_quarantined(whole.iter().map(|one| one.name).collect()).await?;
    }
    Ok(())
}

async fn save(client: &Client, message: &Quarantined, path: &Path) -> Result<()> {
    let draft = Draft::holding(path, PRIVATE, message.base64.as_ref().map_or(&[], |body| &body.0))?;
    if message.base64.is_none() {
        let mut file = tokio::fs::File::from_std(draft.file().try_clone()?);
        let len = client.download_quarantined(message.name, &mut file).await?;
        anyhow::ensure!(len == message.bytes, Error::unavailable(format!("only {len} of its bytes came")));
    }
    Ok(draft.keep()?)
}

fn describe(Quarantined { name, bytes, is_whole, age_s, base64, .. }: &Quarantined) -> String {
    let age = span(age_s.0.as_secs_f64());
    match base64 {
        // Quoted and escaped, so that no message can write to the terminal or pass for another line.
        Some(body) => format!("{name} {:?}, up to {age} old", BStr::new(&body.0)),
        None if *is_whole => format!("{name} has {bytes} bytes, up to {age} old"),
        None => format!("{name} has {bytes} bytes, of which only part has come, up to {age} old"),
    }
}
