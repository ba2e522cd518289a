//! Reads the inbox or the reports: as their owner, who acknowledges only what has been handled, or as a watcher.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embermesh_api as api;
use embermesh_api::{Claim, Page, Position, Read, Refusal, Vantage, View, Watch, reader_called};
use embermesh_client::json::limits::{DEFAULT_PAGE_ENTRIES, MAX_WAIT};
use embermesh_client::{Client, Error};

use crate::bookmark::Bookmark;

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
    /// Read as the application that keeps its position in this file [default: a file under ~/.local/state/embermesh]
    #[arg(long, value_name = "PATH")]
    position: Option<PathBuf>,
    /// Read as the application of this name [default: the path of the position's file]
    #[arg(long, value_name = "NAME", requires = "position")]
    reader: Option<String>,
    /// Only look, and acknowledge nothing
    #[arg(long, conflicts_with_all = ["reader", "take_over"])]
    watch: bool,
    /// Become the owner, whoever is now
    #[arg(long)]
    take_over: bool,
}

/// What a command does with the items of one log.
pub trait Feed {
    /// As in the name of the usual bookmark.
    const LOG: &str;
    type Item;
    type Seen;

    async fn read(&self, client: &Client, read: Read) -> Result<Page<Self::Item>, Error>;
    async fn watch(&self, client: &Client, watch: Watch) -> Result<View<Self::Seen>, Error>;
    /// Comes before the owner's first read.
    async fn begin(&self, _: &Bookmark, _: Claim) -> Result<()> {
        Ok(())
    }
    /// Comes before the owner stores `position`.
    async fn save(&self, _position: Position) -> Result<()> {
        Ok(())
    }
    /// The item is acknowledged if this succeeds.
    async fn take(&self, client: &Client, bookmark: &Bookmark, item: Self::Item, next: Position) -> Result<()>;
    async fn show(&self, client: &Client, seen: Self::Seen, next: Vantage) -> Result<()>;
}

impl Reader {
    pub async fn each<F: Feed>(&self, client: &Client, feed: &F) -> Result<()> {
        let bookmark = match &self.position {
            Some(path) => Bookmark::at(path)?,
            None => Bookmark::usual(&self.patiently(async || client.status().await).await?, F::LOG)?,
        };
        let mut left = self.count.unwrap_or(usize::MAX);
        if !self.watch {
            let owner = self.own(client, feed, &bookmark, &mut left).await?;
            let Some(owner) = owner else { return Ok(()) };
            // What names its own position is an application, and would act on what another is acting on.
            if self.position.is_some() || self.take_over {
                bail!("{owner} owns the {}; use --watch to look, or stop it and use --take-over", F::LOG);
            }
            eprintln!("{owner} owns the {}, so this only watches; --take-over makes it the owner", F::LOG);
        }
        self.look(client, feed, &bookmark.beside("watch"), &mut left).await
    }

    /// Returns who the owner is, if it turns out to be another.
    async fn own<F: Feed>(
        &self,
        client: &Client,
        feed: &F,
        bookmark: &Bookmark,
        left: &mut usize,
    ) -> Result<Option<String>> {
        let Some(_lock) = bookmark.lock()? else { return Ok(Some("another running command".into())) };
        let name = self.reader.clone().unwrap_or_else(|| bookmark.reader_name());
        let reader = |claim| client.reading_as(api::Reader { name: name.clone(), claim });
        let from = bookmark.load()?;
        let claim = if self.position.is_some() { Claim::Own } else { Claim::StandIn };
        feed.begin(bookmark, claim).await?;
        if self.take_over {
            let (usurper, read) = (reader(Claim::TakeOver), Read { from, max_entries: 0, wait: Duration::ZERO });
            self.patiently(async || feed.read(&usurper, read).await).await?;
        }
        let client = reader(claim);
        let read = async |from, max_entries, wait| {
            feed.read(&client, Read { from, max_entries, wait }).await.map(|page| (page.items, page.next))
        };
        let take = async |item, next| feed.take(&client, bookmark, item, next).await;
        let save = async |position| feed.save(position).await.and_then(|()| bookmark.save(&position));
        let outcome = self.pages(from, left, read, take, save).await;
        match outcome.as_ref().err().and_then(|failure| failure.downcast_ref()) {
            Some(Error::Refused(Refusal::NotOwner { owner })) => Ok(Some(reader_called(owner))),
            _ => outcome.map(|()| None),
        }
    }

    async fn look<F: Feed>(&self, client: &Client, feed: &F, bookmark: &Bookmark, left: &mut usize) -> Result<()> {
        let watch = async |from, max_entries, wait| {
            let view = feed.watch(client, Watch { from, max_entries, wait }).await?;
            if view.has_lost_track {
                eprintln!("the node's disk is not the one that this last watched, so some may have been missed");
            } else if view.missed > 0 {
                eprintln!("missed {}, which the node no longer keeps", view.missed);
            }
            Ok((view.items, view.next))
        };
        let show = async |seen, next| feed.show(client, seen, next).await;
        self.pages(bookmark.load()?, left, watch, show, async |vantage| bookmark.save(&vantage)).await
    }

    /// A position is saved before it is presented, because presenting it is the acknowledgement.
    async fn pages<T, P: Copy + PartialEq>(
        &self,
        mut from: Option<P>,
        left: &mut usize,
        read: impl AsyncFn(Option<P>, usize, Duration) -> Result<(Vec<(T, P)>, P), Error>,
        handle: impl AsyncFn(T, P) -> Result<()>,
        save: impl AsyncFn(P) -> Result<()>,
    ) -> Result<()> {
        let mut wait = if self.follow { FOLLOW_WAIT } else { *self.wait };
        // A node that has just started may answer its first read at once, so the wait begins with the second.
        let mut has_looked = false;
        loop {
            let (most, mut to_wait) =
                ((*left).min(DEFAULT_PAGE_ENTRIES), if has_looked { wait } else { Duration::ZERO });
            let (items, next) = loop {
                let step = to_wait.min(MAX_WAIT);
                let (items, next) = self.patiently(async || read(from, most, step).await).await?;
                to_wait -= step;
                if to_wait.is_zero() || !items.is_empty() || Some(next) != from {
                    break (items, next);
                }
            };
            let (saved, is_empty, mut outcome) = (from, items.is_empty(), Ok(()));
            for (item, next) in items {
                outcome = handle(item, next).await;
                if outcome.is_err() {
                    break;
                }
                (from, *left) = (Some(next), *left - 1);
            }
            from = if outcome.is_ok() { Some(next) } else { from };
            if let Some(position) = from.filter(|_| from != saved) {
                save(position).await?;
            }
            if let Err(failure) = outcome {
                // A body can fail to come because the node restarted, or found it damaged. The next page tells.
                let is_passing =
                    |error: &Error| error.is_temporary() || matches!(error, Error::Refused(Refusal::UnknownMessage));
                if !(self.follow && failure.downcast_ref().is_some_and(is_passing)) {
                    read(from, 0, Duration::ZERO).await.with_context(|| format!("after {failure:#}"))?;
                    return Err(failure);
                }
                eprintln!("{failure:#}; trying again");
                tokio::time::sleep(RETRY_EVERY).await;
            }
            // An empty page with a new position has only passed over entries, or comes before some.
            if is_empty && saved.is_some() && from != saved && *left > 0 {
                continue;
            }
            // The last read does not wait, which tells the node that this reader is leaving.
            if is_empty && wait.is_zero() {
                return Ok(());
            }
            let has_had_its_wait = if is_empty { has_looked } else { self.count.is_none() };
            if *left == 0 || (!self.follow && has_had_its_wait) {
                wait = Duration::ZERO;
            }
            has_looked = true;
        }
    }

    /// With `--follow`, a call is repeated while the node is away.
    async fn patiently<T>(&self, call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match call().await {
                Err(error) if self.follow && error.is_temporary() => eprintln!("{error}; trying again"),
                outcome => return outcome,
            }
            tokio::time::sleep(RETRY_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[tokio::test]
    async fn a_wait_may_be_longer_than_the_node_allows_for_one_read() {
        let given = Reader::augment_args(Command::new("recv")).get_matches_from(["recv", "--wait", "150m"]);
        let waited = Cell::new(Duration::ZERO);
        let read = async |_, _, wait: Duration| {
            waited.set(waited.get() + wait.min(MAX_WAIT));
            Ok((Vec::<((), ())>::new(), ()))
        };
        let reader = Reader::from_arg_matches(&given).unwrap();
        reader.pages(None, &mut 1, read, async |(), ()| Ok(()), async |()| Ok(())).await.unwrap();
        assert_eq!(waited.get(), Duration::from_secs(150 * 60));
    }

    #[tokio::test]
    async fn an_empty_page_with_a_new_position_is_not_the_end() {
        let given = Reader::augment_args(Command::new("recv")).get_matches_from(["recv", "--wait", "20s"]);
        let read = async |from: Option<u8>, _, _| match from.unwrap_or(0) {
            5 => Ok((vec![((), 6)], 6)),
            from => Ok((Vec::new(), 6.min(from + 1))),
        };
        let (reader, mut left) = (Reader::from_arg_matches(&given).unwrap(), 1);
        reader.pages(None, &mut left, read, async |(), _| Ok(()), async |_| Ok(())).await.unwrap();
        assert_eq!(left, 0);
    }
}
