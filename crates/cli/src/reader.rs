//! Reads the inbox or the reports, and acknowledges only what has been handled.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use embermesh_client::Error;
use embermesh_client::json::limits::DEFAULT_PAGE_ENTRIES;
use embermesh_node::api::{Page, Position, Read};
use embermesh_trust::Draft;

/// The mode of the files that a reader writes.
pub const PRIVATE: u32 = 0o600;
const FOLLOW_WAIT: Duration = Duration::from_secs(30);
const RETRY_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Reader {
    /// Go on waiting for more, across restarts of the node
    #[arg(long, short)]
    follow: bool,
    /// How long to wait if there is nothing yet, such as 30s
    #[arg(long, short, value_name = "TIME", default_value = "0s", conflicts_with = "follow")]
    wait: humantime::Duration,
    /// Stop after this many. Until then, each has the whole of --wait to come
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<usize>,
    /// Keep the position in this file. Only then can the node tell that it was restored from an old disk
    #[arg(long, value_name = "PATH")]
    position: Option<PathBuf>,
}

impl Reader {
    pub async fn each<T>(
        &self,
        read: impl AsyncFn(Read) -> Result<Page<T>, Error>,
        mut handle: impl AsyncFnMut(T, Position) -> Result<()>,
    ) -> Result<()> {
        let mut from = self.load_position()?;
        let mut left = self.count.unwrap_or(usize::MAX);
        let mut wait = if self.follow { FOLLOW_WAIT } else { *self.wait };
        // A node that has just started may answer its first read at once, so the wait begins with the second.
        let mut has_looked = false;
        loop {
            let max_entries = left.min(DEFAULT_PAGE_ENTRIES);
            let page =
                match read(Read { from, max_entries, wait: if has_looked { wait } else { Duration::ZERO } }).await {
                    Err(error) if self.follow && error.is_temporary() => {
                        eprintln!("{error}; trying again");
                        tokio::time::sleep(RETRY_EVERY).await;
                        continue;
                    }
                    page => page?,
                };
            let has_yet_to_wait = !std::mem::replace(&mut has_looked, true) && !wait.is_zero();
            if page.items.is_empty() {
                self.save_position(from.insert(page.next))?;
                if (self.follow || has_yet_to_wait) && left > 0 { continue } else { return Ok(()) }
            }
            left -= page.items.len();
            for (item, next) in page.items {
                if let Err(failure) = handle(item, next).await {
                    from.iter().try_for_each(|handled| self.save_position(handled))?;
                    read(Read { from, max_entries: 0, wait: Duration::ZERO }).await?;
                    return Err(failure);
                }
                from = Some(next);
            }
            self.save_position(from.insert(page.next))?;
            if left == 0 || (!self.follow && self.count.is_none()) {
                wait = Duration::ZERO;
            }
        }
    }

    fn load_position(&self) -> Result<Option<Position>> {
        let Some(path) = &self.position else { return Ok(None) };
        let load = || {
            // A folder that cannot be written must show now, not after messages have been printed.
            Draft::new(path, PRIVATE)?;
            match fs::read_to_string(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
                text => Ok(Some(text?.trim().parse()?)),
            }
        };
        load().with_context(|| path.display().to_string())
    }

    fn save_position(&self, position: &Position) -> Result<()> {
        let Some(path) = &self.position else { return Ok(()) };
        let draft = Draft::holding(path, PRIVATE, format!("{position}\n").as_bytes());
        draft.and_then(Draft::keep).with_context(|| path.display().to_string())
    }
}
