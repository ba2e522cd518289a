//! What nodes say to each other end to end. It travels as messages, so it is carried, retried and sealed like any.

mod lodged;
mod vouching;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{
    Epoch, FlowId, Malformed, MessageId, NodeId, Ranges, Reader, Seq, TaskResult, Variant, Wire, wire_enum, wire_struct,
};
use embermesh_clock::RunName;
use embermesh_routing::Visit;
use embermesh_trust::Certificate;

use crate::piece::{Marked, Span};
use crate::{AfterFile, Errand, SharedNotice};

pub use lodged::{Alike, Lodged, as_ranges, in_log_order};
pub use vouching::{Hindsight, Query, Voucher};

/// A question and its answer may each go by a carrier that comes only every few days.
pub const QUESTION_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// For what is soon out of date, and is said again if need be.
pub const BRIEF_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    /// From a source: these messages are over. Deliver none that has not been, and say how they ended.
    Close {
        flow: FlowId,
        spans: Vec<Span>,
        /// The errand of a span's first task, with that span's index, if another task may have had it.
        errands: Trailing<Vec<(u8, Errand)>>,
    },
    /// The same, as 0.2.0 wrote it. One may have been on its way during an upgrade.
    CloseV1 { flow: FlowId, spans: Vec<Span>, marked: Vec<Marked> },
    /// From a source: it knows every outcome below this, and in these stretches above, so the gaps there need not be
    /// remembered.
    Floor { flow: FlowId, floor: Seq, known: Trailing<Ranges> },
    /// From a destination: how some messages ended. The source passes it on to its mirrors, and back to a device that
    /// has since lost its disk.
    Outcomes(SharedNotice),
    /// From a device: its application has finished a task.
    Finished { task: MessageId, result: TaskResult },
    /// From a neighbour: these reports of mine are unread, so send them back to me.
    Lodge(Lodged),
    /// From that neighbour, who keeps them until this is obeyed.
    Returned(Lodged),
    /// From a post: when this carrier will be in reach of which post.
    Plan(Vec<Visit>),
    /// From a device that cannot tell whether some tasks may still run.
    Vouch {
        query: Query,
        /// It skips no task merely because the answer leaves it out.
        can_wait: Trailing<bool>,
        /// Its runs since its lost disk. What a source accepted after hearing one is newer than that loss.
        runs: Trailing<Vec<RunName>>,
    },
    /// Their issuer's answer.
    Vouched { query: Query, voucher: Voucher, hindsight: Trailing<Hindsight> },
    /// From a device: these tasks hold up others.
    HeldUp(Holdup),
    /// From a former neighbour that cannot prove its time off.
    AskTime,
    /// The least that the monotonic clocks of its sender's runs show.
    Time(Vec<(RunName, u64)>),
    /// From one post to another: I have only these pieces of some messages for any post. Send their `Outcomes` if you know them,
    /// or else your `Parts`.
    Leftovers { flow: FlowId, pieces: Ranges },
    /// `Outcomes` of a flow for any post. Each of `posts` may have delivered its messages, even if their source has not heard of it.
    OutcomesAtPost { notice: SharedNotice, posts: Vec<NodeId> },
    /// From one post to another: a run of pieces that its `Leftovers` lacked. Or from a source: pieces that its revoked keys sealed.
    Parts { flow: FlowId, run: Vec<u8> },
    /// From an issuer: run no task on this errand. It has a [retired](Self::is_retired) tag, so that earlier releases
    /// sign for it.
    CallOff(CallOff),
    /// From a device: no task but this one has had its turn on the errand, if it `is_sure`.
    CalledOff { errand: [u8; 10], task: Option<MessageId>, is_sure: bool },
    /// From a device that was [asked](CallOff::file_in_question): it has the file for which this errand waits.
    HasFile { errand: [u8; 10] },
    /// From a source that lacks its destination's key. It has a [retired](Self::is_retired) tag, so that earlier releases sign
    /// for it, and their receipts have the key.
    AskKey,
    /// The same, to a post in reach, since that destination is not.
    AskKeyOf(NodeId),
    /// The answer, from that destination, a relay or a post.
    Key(Box<Certificate>),
    /// From an issuer that has a notice of these pieces, and has lost their tasks: which of them begin one?
    NameTasks { flow: FlowId, pieces: Ranges },
    /// Their device's answer, with only the first piece of each task.
    TasksNamed { flow: FlowId, delivered: Ranges, expired: Ranges, in_doubt: Ranges },
}
wire_enum!(Control {
    0 => CloseV1 { flow, spans, marked },
    1 => Outcomes(notice),
    2 => Finished { task, result },
    3 => Plan(visits),
    6 => AskKey,
    7 => CallOff(call),
    8 => Close { flow, spans, errands },
    9 => Vouch { query, can_wait, runs },
    10 => Vouched { query, voucher, hindsight },
    11 => Floor { flow, floor, known },
    20 => Lodge(lodged),
    21 => Returned(lodged),
    80 => HeldUp(holdup),
    81 => AskTime,
    82 => Time(runs),
    90 => Key(certificate),
    91 => AskKeyOf(node),
    151 => CalledOff { errand, task, is_sure },
    152 => HasFile { errand },
    160 => NameTasks { flow, pieces },
    161 => TasksNamed { flow, delivered, expired, in_doubt },
    225 => Leftovers { flow, pieces },
    226 => OutcomesAtPost { notice, posts },
    227 => Parts { flow, run },
});

impl Control {
    /// A question that names no errand.
    pub fn close(flow: FlowId, spans: Vec<Span>) -> Self {
        Self::Close { flow, spans, errands: Trailing(None) }
    }

    /// A later release may have added optional fields at the end.
    pub fn read(body: &[u8]) -> Result<Self, Malformed> {
        Reader::new(body).get()
    }

    /// Whether it is [`Self::Finished`], which has an application's words.
    pub fn is_secret(body: &[u8]) -> bool {
        matches!(body, [2, ..])
    }

    /// With these, 0.2.0 settled the order of tasks. A device asks afresh in each start.
    pub fn is_retired(body: &[u8]) -> bool {
        matches!(body, [4..=5, ..] | [6, _, ..] | [7, 1..=255, ..])
    }

    /// Such an order is neither obeyed nor signed for. Its sender keeps it, and it waits here for an upgrade.
    pub fn is_of_a_later_release(body: &[u8]) -> bool {
        Self::unknown_tag(body).is_some() && !Self::is_retired(body)
    }

    /// The most that is left of the lifetimes that it ends.
    pub fn cancels_for(&self) -> Duration {
        let Self::Close { spans, .. } = self else { return Duration::ZERO };
        Duration::from_secs(spans.iter().map(|span| span.ends_in_s.into()).max().unwrap_or(0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallOff {
    pub errand: [u8; 10],
    /// The most that is left of its lifetime, and the most for which that has been over.
    pub left_s: u32,
    pub over_s: u32,
    /// The mark that its task may have had, unless that was surely never sent.
    pub resumed: Option<AfterFile>,
}

impl CallOff {
    /// One with no time held bars nothing. With it, a post of 0.6.0 asks whether the device has a file.
    pub fn file_in_question(&self) -> Option<&AfterFile> {
        self.resumed.as_ref().filter(|mark| mark.held_s.is_none())
    }
}

/// It begins with a zero, where 0.2.0 wrote a node's number under the same tag.
impl Wire for CallOff {
    fn encode(&self, out: &mut Vec<u8>) {
        ((0u8, self.errand), ((self.left_s, self.over_s), self.resumed.clone())).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((0u8, errand), ((left_s, over_s), resumed)) = input.get()? else {
            return Err(Malformed("a retired control message"));
        };
        Ok(Self { errand, left_s, over_s, resumed })
    }
}

/// A last field that earlier releases neither write nor read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trailing<T>(pub Option<T>);

impl<T: Wire> Wire for Trailing<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|value| value.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        (!input.is_empty()).then(|| input.get()).transpose().map(Self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdup {
    /// Each names its start, and its times are unused.
    pub blocking: Vec<Span>,
    /// The last task of each start that waits or is in doubt.
    pub waiting: Vec<(Epoch, Seq)>,
}
wire_struct!(Holdup { blocking, waiting });

impl Holdup {
    pub fn is_empty(&self) -> bool {
        self.blocking.is_empty()
    }
}
