//! `embermesh recv`

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use bstr::BStr;
use embermesh_client::{Client, json};
use embermesh_node::api::Entry;
use embermesh_trust::Draft;
use serde::Serialize;

use crate::reader::{PRIVATE, Reader};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Write each body to a file in this folder, named by its id. Bodies over 64 KiB need it
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
    #[command(flatten)]
    reader: Reader,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    entry: json::Entry,
    #[serde(skip_serializing_if = "Option::is_none")]
    file: Option<PathBuf>,
}

pub fn run(Args { save, reader, target }: Args) -> Result<ExitCode> {
    if let Some(folder) = &save {
        fs::create_dir_all(folder).with_context(|| folder.display().to_string())?;
    }
    target.run(async |client| {
        let show = async |entry: Entry, next| {
            let mut line = Line { entry: (entry, next).into(), file: None };
            match (&line.entry, &save) {
                (json::Entry { bytes: Some(_), .. }, Some(folder)) => {
                    line.file = Some(save_body(&client, &mut line.entry, folder).await?);
                }
                (json::Entry { id, bytes: Some(bytes), base64: None, .. }, None) => {
                    bail!("{id} has {bytes} bytes, too many to print; it stays in the inbox until you use --save")
                }
                _ => {}
            }
            target.print(&line, || describe(&line))
        };
        reader.each(async |read| client.inbox(read).await, show).await
    })
}

async fn save_body(client: &Client, entry: &mut json::Entry, folder: &Path) -> Result<PathBuf> {
    let path = folder.join(entry.id.to_string());
    let save = async {
        let draft = Draft::new(&path, PRIVATE)?;
        match entry.base64.take() {
            Some(body) => draft.file().write_all(&body.0)?,
            None => drop(client.download(entry.id, &mut tokio::fs::File::from_std(draft.file().try_clone()?)).await?),
        }
        anyhow::Ok(draft.keep()?)
    };
    save.await.with_context(|| path.display().to_string())?;
    Ok(path)
}

fn describe(Line { entry, file }: &Line) -> String {
    match (file, &entry.base64) {
        (Some(file), _) => format!("{} saved as {}", entry.id, file.display()),
        // Quoted and escaped, so that no message can write to the terminal or pass for another line.
        (None, Some(body)) => format!("{} {:?}", entry.id, BStr::new(&body.0)),
        (None, None) => format!("{} skipped", entry.id),
    }
}
