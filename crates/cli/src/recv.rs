//! `embermesh recv`

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use bstr::BStr;
use embermesh_api::{Claim, Entry, Page, Position, Read, Refusal, Sighting, Vantage, View, Watch};
use embermesh_client::{Client, Error, Recorder, json};
use embermesh_trust::Draft;
use serde::Serialize;
use tokio::sync::Mutex;

use crate::bookmark::{Bookmark, PRIVATE};
use crate::reader::{Feed, Reader};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Write each body to a file in this folder, named by its id. Otherwise those over 64 KiB go beside the position
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
    #[command(flatten)]
    reader: Reader,
    #[command(flatten)]
    target: Target,
    /// Only the owner has one.
    #[arg(skip)]
    recorder: Box<Mutex<Option<Recorder>>>,
}

#[derive(Serialize)]
struct Line<T> {
    #[serde(flatten)]
    entry: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    file: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(folder) = &args.save {
        fs::create_dir_all(folder).with_context(|| folder.display().to_string())?;
    }
    args.target.run(async |client| args.reader.each(&client, &args).await)
}

impl Feed for Args {
    const LOG: &str = "inbox";
    type Item = Entry;
    type Seen = Sighting;

    async fn read(&self, client: &Client, read: Read) -> Result<Page<Entry>, Error> {
        self.recorder.lock().await.as_mut().expect("the owner has begun").read(client, read).await
    }

    async fn begin(&self, bookmark: &Bookmark, claim: Claim) -> Result<()> {
        let path = bookmark.beside("record").path().to_owned();
        let recorder = Recorder::open(&path).with_context(|| path.display().to_string())?;
        *self.recorder.lock().await = Some(if claim == Claim::StandIn { recorder.standing_in() } else { recorder });
        Ok(())
    }

    async fn save(&self, position: Position) -> Result<()> {
        let mut recorder = self.recorder.lock().await;
        recorder.as_mut().expect("the owner has begun").save(position).context("the record beside the position")
    }

    async fn watch(&self, client: &Client, watch: Watch) -> Result<View<Sighting>, Error> {
        client.watch_inbox(watch).await
    }

    async fn take(&self, client: &Client, bookmark: &Bookmark, entry: Entry, next: Position) -> Result<()> {
        let mut item = json::Item::from(entry);
        let spare = item.base64.is_none().then(|| bookmark.beside("files").path().to_owned());
        let file = save_body(client, &mut item, self.save.as_deref().or(spare.as_deref())).await?;
        let line = Line { entry: json::Entry { item, next }, file };
        self.target.print(&line, || describe(&line.entry.item, line.file.as_deref()))
    }

    async fn show(&self, client: &Client, sighting: Sighting, next: Vantage) -> Result<()> {
        let mut entry = json::SeenEntry::from((sighting, next));
        let file = match save_body(client, &mut entry.item, self.save.as_deref()).await {
            Err(failure) if matches!(failure.downcast_ref(), Some(Error::Refused(Refusal::UnknownMessage))) => {
                eprintln!("missed the body of {}, which the node no longer keeps", entry.item.id);
                None
            }
            file => file?,
        };
        let (warning, line) =
            (if entry.in_doubt { " (in doubt: it may be a repeat)" } else { "" }, Line { entry, file });
        self.target.print(&line, || describe(&line.entry.item, line.file.as_deref()) + warning)
    }
}

/// Returns the file once it is on disk, if there is a body and a folder for it.
async fn save_body(client: &Client, item: &mut json::Item, folder: Option<&Path>) -> Result<Option<PathBuf>> {
    let Some(folder) = folder.filter(|_| item.bytes.is_some()) else { return Ok(None) };
    let path = folder.join(item.id.to_string());
    let save = async {
        if !folder.is_dir() {
            fs::create_dir(folder)?;
        }
        let draft = Draft::new(&path, PRIVATE)?;
        match item.base64.take() {
            Some(body) => draft.file().write_all(&body.0)?,
            None => {
                let len = client.download(item.id, &mut tokio::fs::File::from_std(draft.file().try_clone()?)).await?;
                anyhow::ensure!(Some(len) == item.bytes, Error::unavailable(format!("only {len} of its bytes came")));
            }
        }
        anyhow::Ok(draft.keep()?)
    };
    save.await.with_context(|| path.display().to_string())?;
    Ok(Some(path))
}

fn describe(item: &json::Item, file: Option<&Path>) -> String {
    let called = item.name.as_ref().map(|name| format!(", called {name:?}")).unwrap_or_default();
    let line = match (file, &item.base64, item.bytes) {
        (Some(file), ..) => format!("{} saved as {}", item.id, file.display()),
        // Quoted and escaped, so that no message can write to the terminal or pass for another line.
        (None, Some(body), _) => format!("{} {:?}", item.id, BStr::new(&body.0)),
        (None, None, Some(bytes)) => format!("{} has {bytes} bytes, not saved", item.id),
        (None, None, None) => format!("{} skipped", item.id),
    };
    line + &called
}
