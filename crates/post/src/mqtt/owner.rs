//! The bridge as the owner of one of its node's logs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::{Claim, Entry, Page, Position, Read, Reader, Record, Reply, Report, Request};
use embermesh_client::{Error, Owner, Recorder};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::READER;
use crate::Post;
use crate::picture::Log;
use crate::troubles::Part;

pub struct LogOwner {
    post: Post,
    log: Log,
    /// What consumers have had of the inbox, from which the node settles its doubts after a lost disk.
    recorder: Option<Arc<Mutex<Recorder>>>,
}

impl LogOwner {
    pub fn new(post: Post, log: Log, recorder: Option<Recorder>) -> Self {
        Self { post, log, recorder: recorder.map(|it| Arc::new(Mutex::new(it))) }
    }

    pub fn bookmark(&self) -> Option<Position> {
        self.post.with(|picture, _| picture.bookmarks.get(&self.log).copied())
    }

    pub async fn read_reports(&self, max_entries: usize, wait: Duration) -> Option<Page<Report>> {
        let read = Read { from: self.bookmark(), max_entries, wait };
        let Ok(Reply::Reports(page)) = self.call(Request::ReadReportsAs(self.reader(), read)).await else {
            return None;
        };
        Some(page)
    }
}

impl Owner for LogOwner {
    /// To turn the bridge on is to hand it the logs. After that it does not take them back from anybody.
    fn reader(&self) -> Reader {
        Reader { name: READER.into(), claim: if self.bookmark().is_none() { Claim::TakeOver } else { Claim::Own } }
    }

    async fn call(&self, request: Request) -> Result<Reply, Error> {
        let is_a_read = matches!(request, Request::ReadInboxAs(..) | Request::ReadReportsAs(..));
        let reply = self.post.node.call(request).await.map_err(|away| Error::Local(io::Error::other(away)))?;
        match &reply {
            _ if !is_a_read => {}
            Reply::Refused(refusal) => self.post.troubles.begin(Part::Reading(self.log), refusal),
            _ => self.post.troubles.end(Part::Reading(self.log)),
        }
        Ok(reply)
    }

    async fn position(&self) -> Option<Position> {
        self.bookmark()
    }

    async fn store(&self, position: Position) {
        if self.bookmark() != Some(position) {
            self.post.with(|picture, _| picture.bookmarks.insert(self.log, position));
            // A lost bookmark costs repeats. Waiting for a full disk would stop the one thing that can empty it.
            let _ = self.post.save().await;
        }
    }

    /// It never fails, for the same reason. A record that missed a save notices, and then vouches for less.
    async fn record(&self, work: impl FnOnce(&mut Recorder) -> io::Result<()> + Send + 'static) -> Result<(), Error> {
        let Some(recorder) = self.recorder.clone() else { return Ok(()) };
        let mut recorder = recorder.lock_owned().await;
        match spawn_blocking(move || work(&mut recorder)).await {
            Ok(Err(failure)) => self.post.troubles.begin(Part::Record, failure),
            _ => self.post.troubles.end(Part::Record),
        }
        Ok(())
    }

    async fn show_page(&self, from: Option<Position>, page: &Page<Entry>) -> Option<Record> {
        let mut record = self.recorder.as_ref()?.lock().await.handle_page(from, page)?;
        self.post
            .with(|picture, _| picture.offers.values().flatten().for_each(|&(id, len)| record.note_unsure(id, len)));
        Some(record)
    }
}
