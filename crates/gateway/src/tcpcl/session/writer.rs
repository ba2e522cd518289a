//! The half of a session that writes: answers first, then bundles, then keepalives.

use futures_util::SinkExt;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::codec::FramedWrite;

use super::{Answer, PATIENCE, Session};
use crate::agent::Agent;
use crate::tcpcl::Error;
use crate::tcpcl::message::{Codec, Message, Segment, ending};

impl Session<'_> {
    /// Ends when the reader has, or when the gateway stops.
    pub(super) async fn write(
        &self,
        mut output: FramedWrite<impl AsyncWrite + Unpin, Codec>,
        mut answers: mpsc::Receiver<Answer>,
    ) -> Result<(), Error> {
        let mut changes = self.gateway.changes();
        let mut last_sent = Instant::now();
        loop {
            let mut answer = match answers.try_recv() {
                Err(TryRecvError::Disconnected) => break,
                other => other.ok(),
            };
            let message = loop {
                if let Some(Answer { message, after_commits }) = answer {
                    if !self.gateway.has_committed(after_commits) {
                        timeout(PATIENCE, output.flush()).await??;
                        self.gateway.committed(after_commits).await;
                    }
                    break Some(message);
                }
                if self.gateway.stopping.is_cancelled() {
                    answers.close();
                    return timeout(
                        PATIENCE,
                        output.send(Message::Terminate { reply: false, reason: ending::UNKNOWN }),
                    )
                    .await?;
                }
                if self.window(|window| window.stalled_for()) > PATIENCE {
                    return Err(Error::Silent);
                }
                if let Some(segment) = self.next_segment() {
                    break Some(Message::Segment(segment));
                }
                timeout(PATIENCE, output.flush()).await??;
                // At half the agreed interval, because some nodes hang up after one interval of silence.
                let keepalive_due = last_sent + self.terms.keepalive.unwrap_or_default() / 2;
                tokio::select! {
                    next = answers.recv() => if next.is_some() { answer = next } else { break None },
                    () = sleep_until(keepalive_due), if self.terms.keepalive.is_some() => break Some(Message::Keepalive),
                    () = self.window_opened.notified() => {}
                    () = self.gateway.stopping.cancelled() => {}
                    _ = changes.changed() => {}
                }
            };
            let Some(message) = message else { break };
            timeout(PATIENCE, output.feed(message)).await??;
            last_sent = Instant::now();
        }
        output.close().await
    }

    fn next_segment(&self) -> Option<Segment> {
        self.window(|window| {
            window.next_segment(self.terms.segment_bytes).or_else(|| {
                let next = |agent: &mut Agent| agent.next_for_peer(self.terms.peer, self.terms.transfer_limit_bytes);
                let outgoing = window.is_open().then(|| self.gateway.with(next))??;
                window.add(outgoing);
                window.next_segment(self.terms.segment_bytes)
            })
        })
    }
}
