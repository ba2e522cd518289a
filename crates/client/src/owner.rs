//! How a program that passes messages on owns an inbox: in any order, with a record, and past a head that is stuck.
//!
//! These steps do no I/O of their own, so the bridges and the search of faults run the same ones.

use std::io;
use std::time::Duration;

use embermesh_api::{Delivery, Entry, Page, Position, Read, Reader, Record, Refusal, Reply, Request};
use embermesh_bundle::MessageId;

use crate::{Error, Recorder};

/// What an owner has dealt with.
#[derive(Default)]
pub struct Settled {
    /// It has all that its last page had up to here.
    pub position: Option<Position>,
    /// Messages that it has passed on before their turn.
    pub ahead: Vec<Delivery>,
    /// Entries beyond `position` that it has been shown as skipped.
    pub skipped: Vec<MessageId>,
}

impl Settled {
    /// Whether it counts only once [`Owner::renew`] has followed.
    pub fn names_any(&self) -> bool {
        !(self.ahead.is_empty() && self.skipped.is_empty())
    }
}

/// A program gives the first six methods, and calls the others. Any of those may be cut short and made again.
#[expect(async_fn_in_trait, reason = "no caller is generic over owners and needs `Send`")]
pub trait Owner {
    fn reader(&self) -> Reader;

    /// A refusal is a reply.
    async fn call(&self, request: Request) -> Result<Reply, Error>;

    /// The position that was last stored, once that is on disk.
    async fn position(&self) -> Option<Position>;

    async fn store(&self, position: Position);

    /// Runs `work`, which may block, on the record.
    async fn record(&self, work: impl FnOnce(&mut Recorder) -> io::Result<()> + Send + 'static) -> Result<(), Error>;

    /// Shows the record a page, as [`Recorder::handle_page`] does.
    async fn show_page(&self, from: Option<Position>, page: &Page<Entry>) -> Option<Record>;

    /// Presents the stored position, and the record if the node wants it. No position of an earlier page may be kept
    /// afterwards, since the record forgets that page.
    async fn read(&self, max_entries: usize, wait: Duration) -> Result<Page<Entry>, Error> {
        let from = self.position().await;
        if let Some(from) = from {
            self.record(move |recorder| recorder.save(from)).await?;
        }
        let page = match self.call(Request::ReadInboxAs(self.reader(), Read { from, max_entries, wait })).await? {
            Reply::Inbox(page) => page,
            other => return Err(unexpected(other)),
        };
        if let Some(record) = self.show_page(from, &page).await {
            // After a refusal the next page asks again, and reading on is what frees a full node.
            self.call(Request::PresentRecord(Box::new(record))).await?;
        }
        Ok(page)
    }

    /// The record goes first, so that a crash leaves it no gap.
    async fn keep(&self, position: Position) -> Result<(), Error> {
        self.record(move |recorder| recorder.save(position)).await?;
        self.store(position).await;
        Ok(())
    }

    /// Keeps a position that acknowledges nothing new, but shows every earlier copy of the node's disk to be old.
    async fn renew(&self) -> Result<Position, Error> {
        let position = self.read(0, Duration::ZERO).await?.next;
        self.keep(position).await.map(|()| position)
    }

    /// Returns the node's refusal of the ids, if it had no room. The position then passes them in their turn.
    async fn settle(&self, Settled { position, ahead, skipped }: Settled) -> Result<Option<Refusal>, Error> {
        let ids: Vec<_> = ahead.iter().map(|message| message.id).collect();
        if !ids.is_empty() {
            self.record(|recorder| recorder.save_ahead(ahead)).await?;
        }
        if !skipped.is_empty() {
            // Their sources are about to hear that they have ended, and an old copy of the node would still serve them.
            let skipped = skipped.clone();
            self.record(|recorder| recorder.save_skipped(skipped)).await?;
        }
        if let Some(position) = position {
            self.keep(position).await?;
        }
        let mut refused = None;
        for (request, ids) in
            [(Request::AcknowledgeSkipped as fn(_, _) -> _, skipped), (Request::AcknowledgeAhead, ids)]
        {
            if !ids.is_empty()
                && let Reply::Refused(refusal) = self.call(request(self.reader(), ids)).await?
            {
                refused = Some(refusal);
            }
        }
        Ok(refused)
    }

    /// Has messages that were served, and never passed on, end as expired. A refusal leaves them in doubt, which is true too.
    async fn disclaim(&self, ids: Vec<MessageId>) -> Result<(), Error> {
        if ids.is_empty() { Ok(()) } else { self.call(Request::Disclaim(self.reader(), ids)).await.map(drop) }
    }
}

pub(crate) fn unexpected(reply: Reply) -> Error {
    match reply {
        Reply::Refused(refusal) => Error::Refused(refusal),
        _ => Error::BadReply("it answers another call".into()),
    }
}
