//! What a destination signs about a flow.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, Malformed, Ranges, Reader, Role, Seq, Wire, wire_struct};
use embermesh_trust::{Certificate, Signature};

use crate::Tally;

const MOST_EXTRA_BYTES: usize = 255;
const READS_CODINGS: u8 = 1;

/// What has no outcome yet, as its destination finds it just now. It releases no keeper.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pending {
    pub stored: Ranges,
    pub no_room: Ranges,
    /// As in [`Reason::Blocked`](crate::Reason::Blocked), for the holders that nobody has refused.
    pub blocked_below: Option<Seq>,
}
wire_struct!(Pending { stored, no_room, blocked_below });

/// A destination's signed word on what has become of a flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    pub flow: FlowId,
    pub tally: Tally,
    /// Only in answer to a query, and then the tally is empty.
    pub pending: Option<Box<Pending>>,
    /// Left out by posts, whose certificates every node has.
    pub certificate: Option<Box<Certificate>>,
    /// Optional signed fields. The first is for [`Notice::given_up`], the second is [`Tally::forgotten`], and the third says
    /// that its signer reads coded pieces.
    /// Relays pass on those of a later release.
    pub extra: Vec<u8>,
    pub signature: Signature,
}

impl Notice {
    pub fn is_signed(&self) -> bool {
        self.signature != Signature::NONE
    }

    pub fn most_ranges(&self) -> usize {
        let pending = self.pending.iter().flat_map(|pending| [&pending.stored, &pending.no_room]);
        pending.map(|set| set.iter().len()).fold(self.tally.most_ranges(), usize::max)
    }

    /// The optional fields. In a fleet that 0.4.0 founded, a source of 0.6.0 encrypts only for one that `reads_codings`.
    pub fn extra_for(flow: FlowId, tally: &Tally, given_up_below: Seq, reads_codings: bool) -> Vec<u8> {
        let gives_up = flow.class == Class::Task && tally.in_doubt.first().is_some_and(|first| first < given_up_below);
        let mut extra = match gives_up {
            _ if reads_codings || !tally.forgotten.is_empty() => (given_up_below, tally.forgotten.clone()).to_bytes(),
            true => given_up_below.to_bytes(),
            false => Vec::new(),
        };
        extra.extend((reads_codings && extra.len() < MOST_EXTRA_BYTES).then_some(READS_CODINGS));
        extra
    }

    /// The tasks in doubt that their device has skipped for good, as its application knows. Nobody need keep them.
    pub fn given_up(&self) -> Ranges {
        let end: Seq = Reader::new(&self.extra).get().unwrap_or(0);
        if self.flow.class == Class::Task {
            self.tally.in_doubt.intersection(&(0..end).into())
        } else {
            Ranges::default()
        }
    }
}

impl Wire for Notice {
    fn encode(&self, out: &mut Vec<u8>) {
        self.flow.encode(out);
        self.tally.encode(out);
        let present = [self.certificate.is_some(), !self.extra.is_empty(), self.pending.is_some()].map(u8::from);
        out.push(present[0] | present[1] << 1 | present[2] << 2 | u8::from(!self.is_signed()) << 3);
        self.certificate.iter().for_each(|certificate| certificate.encode(out));
        if !self.extra.is_empty() {
            self.extra.encode(out);
        }
        self.pending.iter().for_each(|pending| pending.encode(out));
        self.is_signed().then(|| self.signature.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((flow, mut tally), flags): ((_, Tally), u8) = input.get()?;
        let certificate = (flags & 1 != 0).then(|| input.get()).transpose()?;
        let extra: Vec<u8> = (flags & 2 != 0).then(|| input.get()).transpose()?.unwrap_or_default();
        let pending = (flags & 4 != 0).then(|| input.get()).transpose()?;
        if flags > 15 || extra.len() > MOST_EXTRA_BYTES {
            return Err(Malformed("a notice has fields that no release writes"));
        }
        (_, tally.forgotten) = Reader::new(&extra).get::<(Seq, Ranges)>().unwrap_or_default();
        let signature = if flags & 8 == 0 { input.get()? } else { Signature::NONE };
        Ok(Self { flow, tally, pending, certificate, extra, signature })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SharedNotice(pub Arc<Notice>);

impl SharedNotice {
    /// As `me` sends it to a neighbour. A node that has only ever had one certificate showed that in the handshake.
    pub fn sent_by(mut self, me: &Certificate) -> Self {
        if me.role != Role::Post && me.generation == 0 && self.0.certificate.as_deref() == Some(me) {
            Arc::make_mut(&mut self.0).certificate = None;
        }
        self
    }

    /// As a post gives it to the flow's source in their own meeting, whose keys vouch for it. It is of no use to any other.
    pub fn in_person(mut self) -> Self {
        Arc::make_mut(&mut self.0).signature = Signature::NONE;
        self
    }

    /// Undoes [`Self::sent_by`], so that nodes further on can check it too.
    pub fn heard_from(mut self, sender: &Certificate) -> Self {
        if sender.role != Role::Post && self.0.flow.destination == sender.node && self.0.certificate.is_none() {
            Arc::make_mut(&mut self.0).certificate = Some(Box::new(sender.clone()));
        }
        self
    }
}

impl Wire for SharedNotice {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(Arc::new).map(Self)
    }
}
