//! The half of a session that reads.

use std::time::Duration;

use futures_util::StreamExt;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;
use tokio_util::codec::FramedRead;

use super::window::Window;
use super::{Answer, Session};
use crate::agent::{Rejection, Sender, Transferred};
use crate::tcpcl::Error;
use crate::tcpcl::message::{Codec, END, Message, START, Segment, ending, refusal, rejection};

/// When a peer turns keepalives off, a dead connection must still give up its place in the end.
const LONGEST_SILENCE: Duration = Duration::from_secs(600);

#[derive(Default)]
enum Incoming {
    #[default]
    Nothing,
    Receiving {
        transfer: u64,
        bytes: Vec<u8>,
        announced_len: Option<u64>,
    },
    /// Segments that were already on their way may still come.
    Refused {
        transfer: u64,
        reason: u8,
    },
}

impl Session<'_> {
    pub(super) async fn read(
        &self,
        mut input: FramedRead<impl AsyncRead + Unpin, Codec>,
        answers: mpsc::Sender<Answer>,
    ) -> Result<(), Error> {
        let mut incoming = Incoming::Nothing;
        let (last_word, outcome) = loop {
            // RFC 9174, 6.1: after SESS_TERM, the transfers that are under way may finish.
            if self.window(|it| it.is_closing && it.is_empty()) && !matches!(incoming, Incoming::Receiving { .. }) {
                return Ok(());
            }
            match self.next_message(&mut input).await.and_then(|message| self.handle(message, &mut incoming)) {
                Ok(None) => {}
                // With the writer gone the peer gets no answer, and will send again.
                Ok(Some(answer)) => drop(answers.send(answer).await),
                Err(Error::Terminated(_)) if answers.is_closed() => return Ok(()),
                Err(Error::Terminated(reason)) => {
                    if !self.window(|it| std::mem::replace(&mut it.is_closing, true)) {
                        answers.send(at_once(Message::Terminate { reply: true, reason })).await.ok();
                    }
                }
                Err(Error::Closed) if self.window(|it| it.is_closing) => return Ok(()),
                Err(error @ Error::UnknownType(message_type)) => {
                    break (Message::Reject { reason: rejection::UNKNOWN_TYPE, message_type }, Err(error));
                }
                Err(error @ (Error::Io(_) | Error::Closed)) => return Err(error),
                Err(error) => {
                    let reason = if matches!(error, Error::Silent) { ending::IDLE_TIMEOUT } else { ending::UNKNOWN };
                    break (Message::Terminate { reply: false, reason }, Err(error));
                }
            }
        };
        answers.try_send(at_once(last_word)).ok();
        outcome
    }

    async fn next_message(&self, input: &mut FramedRead<impl AsyncRead + Unpin, Codec>) -> Result<Message, Error> {
        let patience = self.terms.keepalive.map_or(LONGEST_SILENCE, |interval| 2 * interval);
        self.terms.pulse.while_alive(patience, input.next()).await.ok_or(Error::Silent)?.ok_or(Error::Closed)?
    }

    fn handle(&self, message: Message, incoming: &mut Incoming) -> Result<Option<Answer>, Error> {
        let (ticket, how) = match message {
            Message::Segment(segment) => {
                self.window(Window::handle_progress);
                return self.receive(segment, incoming).map(Some);
            }
            Message::Ack { transfer, len, .. } => {
                (self.window(|it| it.acknowledge(transfer, len)), Transferred::Acknowledged)
            }
            Message::Refuse { transfer, reason: refusal::COMPLETED } => {
                (self.window(|it| it.end(transfer)), Transferred::Acknowledged)
            }
            Message::Refuse { transfer, reason } => {
                let how = if reason == refusal::NOT_ACCEPTABLE {
                    Transferred::NotAcceptable
                } else {
                    Transferred::RefusedForNow
                };
                (self.window(|it| it.end(transfer)), how)
            }
            Message::Keepalive => return Ok(None),
            Message::Terminate { reason, .. } => return Err(Error::Terminated(reason)),
            Message::Reject { reason, message_type } => {
                tracing::warn!("the peer rejected a message of type {message_type}, with reason {reason}");
                return Ok(None);
            }
            Message::Init(_) => {
                return Ok(Some(at_once(Message::Reject {
                    reason: rejection::UNEXPECTED,
                    message_type: message.type_code(),
                })));
            }
        };
        if let Some(ticket) = ticket {
            self.gateway.with(|agent| agent.transferred(self.terms.peer, ticket, how));
            self.window_opened.notify_one();
        }
        Ok(None)
    }

    fn receive(&self, segment: Segment, incoming: &mut Incoming) -> Result<Answer, Error> {
        let Segment { flags, transfer, data, needs_extension, announced_len } = segment;
        let refuse = |incoming: &mut Incoming, reason| {
            *incoming = Incoming::Refused { transfer, reason };
            Ok(at_once(Message::Refuse { reason, transfer }))
        };
        let (mut bytes, announced_len) = match (std::mem::take(incoming), flags & START != 0) {
            (Incoming::Nothing | Incoming::Refused { .. }, true) => (Vec::new(), announced_len),
            (Incoming::Receiving { transfer: it, bytes, announced_len }, false) if it == transfer => {
                (bytes, announced_len)
            }
            (Incoming::Refused { transfer: it, reason }, false) if it == transfer => return refuse(incoming, reason),
            _ => return Err(Error::Violation("its segments are out of order")),
        };
        let len = (bytes.len() + data.len()) as u64;
        if flags & START != 0 && self.window(|it| it.is_closing) {
            return refuse(incoming, refusal::SESSION_ENDING);
        }
        if needs_extension {
            return refuse(incoming, refusal::EXTENSION_FAILURE);
        }
        if announced_len.is_some_and(|announced| len > announced || (flags & END != 0 && len < announced)) {
            tracing::warn!("refused a transfer that is not as long as its sender said");
            return refuse(incoming, refusal::NOT_ACCEPTABLE);
        }
        if announced_len.unwrap_or(len) > self.gateway.settings().max_bundle_bytes {
            tracing::warn!("refused a bundle that is over max_bundle_bytes");
            return refuse(incoming, refusal::NOT_ACCEPTABLE);
        }
        bytes.extend_from_slice(&data);
        let message = Message::Ack { flags, transfer, len };
        if flags & END == 0 {
            *incoming = Incoming::Receiving { transfer, bytes, announced_len };
            return Ok(at_once(message));
        }
        // For a peer without custody the last acknowledgement is the handover, so it waits for the disk.
        let sender = Sender::Peer(self.terms.peer);
        match self.gateway.with(|agent| agent.receive(sender, &bytes).map(|taken| (taken, agent.commits_needed()))) {
            Ok((taken, after_commits)) => Ok(Answer { message, after_commits, taken: Some(taken) }),
            Err(Rejection::Full) => refuse(incoming, refusal::NO_RESOURCES),
            Err(Rejection::Unacceptable(_)) => refuse(incoming, refusal::NOT_ACCEPTABLE),
        }
    }
}

fn at_once(message: Message) -> Answer {
    Answer { message, after_commits: 0, taken: None }
}
