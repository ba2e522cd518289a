//! The half of a session that writes: answers first, then bundles, then keepalives.

use futures_util::SinkExt;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::codec::FramedWrite;

use super::{Answer, PATIENCE, Session};
use crate::tcpcl::Error;
use crate::tcpcl::handshake::Terms;
use crate::tcpcl::message::{Codec, Message, Segment, ending, refusal};

impl Session<'_> {
    /// Ends when the reader has, or when the gateway stops.
    pub(super) async fn write(
        &self,
        mut output: FramedWrite<impl AsyncWrite + Unpin, Codec>,
        mut answers: mpsc::Receiver<Answer>,
    ) -> Result<(), Error> {
        let mut changes = self.gateway.changes();
        let mut last_sent = Instant::now();
        // Bundles go out while an answer waits for the disk or the node, or a peer that never pauses would get none.
        let mut next_answer = None;
        loop {
            next_answer = next_answer.or_else(|| answers.try_recv().ok());
            let is_ending = answers.is_closed() || self.gateway.stopping.is_cancelled();
            if is_ending && next_answer.is_none() {
                break;
            }
            if self.window(|window| window.stalled_for()) > PATIENCE {
                return Err(Error::Silent);
            }
            // At half the agreed interval, because some nodes hang up after one interval of silence.
            let keepalive_is_due = self.terms.keepalive.is_some_and(|interval| last_sent.elapsed() >= interval / 2);
            let message = self
                .take_if_due(&mut next_answer)
                .or_else(|| if is_ending { None } else { self.next_segment().map(Message::Segment) })
                .or(keepalive_is_due.then_some(Message::Keepalive));
            if let Some(message) = message {
                timeout(PATIENCE, output.feed(message)).await??;
                last_sent = Instant::now();
                continue;
            }
            timeout(PATIENCE, output.flush()).await??;
            tokio::select! {
                answer = answers.recv(), if next_answer.is_none() => next_answer = answer,
                () = self.window_opened.notified() => {}
                _ = changes.changed() => {}
            }
        }
        if !answers.is_closed() {
            output.feed(Message::Terminate { reply: false, reason: ending::UNKNOWN }).await?;
        }
        timeout(PATIENCE, output.flush()).await?
    }

    fn take_if_due(&self, answer: &mut Option<Answer>) -> Option<Message> {
        let taken = answer.as_ref().filter(|it| self.gateway.has_committed(it.after_commits))?.taken;
        let is_accepted = taken.map_or(Some(true), |taken| self.gateway.with(|agent| agent.may_acknowledge(taken)))?;
        Some(match answer.take()?.message {
            Message::Ack { transfer, .. } if !is_accepted => {
                Message::Refuse { reason: refusal::NO_RESOURCES, transfer }
            }
            message => message,
        })
    }

    fn next_segment(&self) -> Option<Segment> {
        self.window(|window| {
            window.next_segment(self.terms.segment_bytes).or_else(|| {
                let Terms { peer, transfer_limit_bytes, .. } = self.terms;
                let outgoing = self.gateway.with(|agent| {
                    let is_open = window.is_open_to(agent.waiting_for(peer)?);
                    is_open.then(|| agent.next_for_peer(peer, transfer_limit_bytes))?
                })?;
                window.add(outgoing);
                window.next_segment(self.terms.segment_bytes)
            })
        })
    }
}
