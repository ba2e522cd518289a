//! An established session. It reads and writes at once, so that two ends that both send cannot block each other.

mod reader;
mod window;
mod writer;

use std::sync::Mutex;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, FramedWrite};

use self::window::Window;
use super::Error;
use super::handshake::{Connection, Terms};
use super::message::{Codec, Message};
use crate::Gateway;
use crate::agent::{Taken, Waiting};

/// Answers that wait for the disk or the socket. When they are this many, reading stops.
const MOST_UNSENT_ANSWERS: usize = 1024;
/// How long either half may go on after the other has ended.
const FAREWELL: Duration = Duration::from_secs(1);
/// How long a peer may leave transfers unanswered, or the socket full.
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_FOR_URGENT_EVERY: Duration = Duration::from_secs(1);

/// A message that may be sent once this many commits have ended.
struct Answer {
    message: Message,
    after_commits: u64,
    /// The bundle that it acknowledges, which may also have to wait for the node or another peer.
    taken: Option<Taken>,
}

/// What the two halves share.
struct Session<'a> {
    gateway: &'a Gateway,
    terms: Terms,
    window: Mutex<Window>,
    window_opened: Notify,
}

pub async fn run(gateway: &Gateway, connection: Connection, terms: Terms) -> Result<(), Error> {
    let parts = connection.into_parts();
    let (input, output) = tokio::io::split(parts.io);
    // What came in behind the handshake is still to be decoded.
    let input = parts.read_buf[..].chain(input);
    let session = Session { gateway, terms, window: Mutex::default(), window_opened: Notify::new() };
    gateway.with(|agent| agent.handle_new_session(session.terms.peer));
    let (answers, unsent) = mpsc::channel(MOST_UNSENT_ANSWERS);
    let reading = session.read(FramedRead::new(input, Codec), answers);
    let writing = session.write(FramedWrite::new(output, Codec), unsent);
    tokio::pin!(reading, writing);
    tokio::select! {
        outcome = &mut reading => timeout(FAREWELL, writing).await.ok().and_then(Result::err).map_or(outcome, Err),
        outcome = &mut writing => timeout(FAREWELL, reading).await.unwrap_or(outcome),
        () = session.must_give_way() => Err(Error::InTheWay),
    }
}

impl Session<'_> {
    /// Only the end of a session can stop a transfer.
    async fn must_give_way(&self) {
        loop {
            sleep(LOOK_FOR_URGENT_EVERY).await;
            if self.gateway.with(|agent| agent.waiting_for(self.terms.peer)) == Some(Waiting::Urgent)
                && self.window(Window::gives_way)
            {
                return;
            }
        }
    }

    fn window<T>(&self, change: impl FnOnce(&mut Window) -> T) -> T {
        change(&mut self.window.lock().expect("no holder of the lock panics"))
    }
}

/// However the session ends, what the peer has not answered goes back in the queue.
impl Drop for Session<'_> {
    fn drop(&mut self) {
        for (ticket, how) in self.window(Window::abandon) {
            self.gateway.with(|agent| agent.transferred(self.terms.peer, ticket, how));
        }
        self.gateway.with(|agent| agent.handle_end_of_session(self.terms.peer));
    }
}
