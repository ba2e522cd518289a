//! `embermesh publish`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use embermesh_bundle::NodeId;
use embermesh_trust::{DecreeFile, Ruling};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Files from the fleet's `decrees` folder
    #[arg(required = true)]
    decrees: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { decrees: paths, target }: Args) -> anyhow::Result<ExitCode> {
    let files: Vec<DecreeFile> = paths.iter().map(|path| DecreeFile::load(path)).collect::<Result<_, _>>()?;
    target.run(async |client| {
        for (path, file) in paths.iter().zip(&files) {
            let published = client.publish(file).await.with_context(|| path.display().to_string())?;
            target.print(&published, || match &file.decree.ruling {
                Ruling::Revoke { node, up_to_generation } => {
                    let later = if published.has_later_keys { "; it has later ones, and is not shut out" } else { "" };
                    format!("published: node {node}'s keys up to generation {up_to_generation} are revoked{later}")
                }
                Ruling::Announce(new) if new.node == NodeId::ANY_POST => {
                    format!("published: the posts' joint key is of generation {}", new.generation)
                }
                Ruling::Announce(new) => {
                    format!("published: node {} has keys of generation {}", new.node, new.generation)
                }
            })?;
        }
        Ok(())
    })
}
