//! The unit that is stored, sent and counted: a whole small message, or 2 KiB of a larger one.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::{Range, RangeInclusive};

use embermesh_bundle::{
    Epoch, FlowId, MAX_MESSAGE_BYTES, MAX_SEQ, Malformed, MessageId, PIECE_BYTES, Port, Reader, Seq, Wire, pieces_in,
    wire_struct,
};
use embermesh_trust::Certificate;

use crate::Coding;
use crate::after_file::FILE_WAIT_KIND;
use crate::object::Content;

pub const TAG_BYTES: usize = 12;
pub const SIGNATURE_BYTES: usize = 64;
/// The depth of a piece that is not one of the routing copies, and so can never be split.
pub const NO_SHARE: u8 = u8::MAX;
/// By this long after a deadline, the issuer has raised `overdue`.
pub const SKIP_MARGIN_MS: u64 = 1500;
const DATED_BIT: u8 = 6;
const EXTENDED_BIT: u8 = 7;
/// The extension as which a head's date is sealed.
const DATE_KIND: u16 = 8;
/// The extension that names a port. It is odd, so that a release without ports does not give the message to its application.
const PORT_KIND: u16 = 5;
/// The extension that makes a message a stub. It is odd too, since the stub is not the file.
const OBJECT_KIND: u16 = 7;
/// The extension that marks a task for a group. If the body is encrypted, its value is the tag that all members' pieces share.
const GROUP_KIND: u16 = 14;
const MOST_EXTENSION_BYTES: usize = 512;

/// The same for a message and for any retry of it.
pub type Mark = [u8; 8];

/// The ids that the messages of `flow` can have.
pub fn messages_of(flow: FlowId) -> RangeInclusive<MessageId> {
    MessageId { flow, seq: 0 }..=MessageId { flow, seq: Seq::MAX }
}

/// What the source says about a message. It is sealed with each piece, and no relay can change it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub lifetime_ms: u32,
    /// The source knows the outcome of everything in the flow below this.
    pub floor: Seq,
    /// See [`Coding::saved_bytes`] for a message that is packed.
    pub len: u64,
    /// The message's first piece, if it has several.
    pub first: Option<Seq>,
    pub order: Option<Box<Order>>,
    /// Only on a first piece.
    pub mark: Option<Mark>,
    pub retry: Option<Retry>,
    /// The source's Unix time. A task has it in its order, and releases up to 0.4.0 sealed none with anything else.
    pub accepted_s: Option<u32>,
    pub seal: SealKind,
    pub extensions: Vec<Extension>,
}

/// Says that a message was accepted under an id that an earlier start had booked, and may have sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retry {
    /// The start that accepted it, if it is a task that its disk shows no other to have passed. Otherwise the one that booked it.
    pub start: Epoch,
    /// No try was accepted earlier than this before it. It is the largest number if the source cannot tell.
    pub booked_s_ago: u32,
}
wire_struct!(Retry { start, booked_s_ago });

/// What the index keeps of a [`Retry`], in one byte. The default is for a message that is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retried(u8);
wire_struct!(Retried { 0 });

impl Retried {
    /// Up to here a value counts the bits of the age, as all did in release 0.3.0. Those above are a small floating-point
    /// number, since an age that is doubled puts in doubt a retry from well after a loss.
    const LAST_COARSE: u8 = 32;
    const STEPS_A_DOUBLING: u32 = 16;

    pub fn of(retry: Option<Retry>) -> Self {
        Self(retry.map_or(0, |Retry { booked_s_ago, .. }| {
            let fine = (Self::LAST_COARSE + 1..=u8::MAX).find(|&value| Self(value).earlier_s() >= booked_s_ago);
            fine.unwrap_or(booked_s_ago.max(1).ilog2() as u8 + 1)
        }))
    }

    pub fn is_one(self) -> bool {
        self.0 > 0
    }

    /// How long before the message a first try of it can have been accepted, rounded up.
    pub fn earlier_s(self) -> u32 {
        let steps = Self::STEPS_A_DOUBLING;
        match u32::from(self.0.saturating_sub(Self::LAST_COARSE)) {
            0 => 1u32.checked_shl(self.0.into()).map_or(u32::MAX, |above| above - 1),
            fine if fine < steps => fine,
            fine => (steps + fine % steps) << (fine / steps - 1),
        }
    }
}

/// A sealed field of a later release. Relays keep it and pass it on, whatever its kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extension {
    /// A destination may ignore an even kind that it does not know, and must not take a message with an odd one.
    /// Kind 27 is retired, and must never be understood.
    pub kind: u16,
    pub value: Vec<u8>,
}
wire_struct!(Extension { kind, value });

impl Extension {
    pub fn naming(port: Port) -> Self {
        Self { kind: PORT_KIND, value: vec![port.number()] }
    }

    pub fn naming_object(content: Content) -> Self {
        Self { kind: OBJECT_KIND, value: content.to_bytes() }
    }

    fn object(&self) -> Option<Content> {
        let content = (self.kind == OBJECT_KIND).then(|| Content::from_bytes(&self.value).ok())??;
        (content.len <= MAX_MESSAGE_BYTES).then_some(content)
    }

    pub fn of_group() -> Self {
        Self { kind: GROUP_KIND, value: Vec::new() }
    }

    fn port(&self) -> Option<Port> {
        if let (PORT_KIND, &[number]) = (self.kind, &self.value[..]) { Port::new(number) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SealKind {
    /// Made with the key that the source shares with a post: the end of the cipher's tag, or a MAC if the body is not encrypted.
    Tag,
    /// The certificate is left out where the destination is sure to have it.
    Signature(Option<Box<Certificate>>),
}

/// How a head's date is written. Either is read.
#[derive(Clone, Copy, PartialEq)]
enum DateForm {
    /// As its first extension, in seven bytes. Seals are made over this.
    Extension,
    /// In four bytes, or in a run as a step from the last.
    Short,
}

impl Head {
    /// As it is stored and sent.
    pub fn encode_short(&self, out: &mut Vec<u8>) {
        self.encode_with(DateForm::Short, out);
    }

    fn encode_with(&self, form: DateForm, out: &mut Vec<u8>) {
        let date = self.accepted_s.map(u32::to_be_bytes);
        let (short_date, long_date) = if form == DateForm::Short { (date, None) } else { (None, date) };
        let extensions = usize::from(long_date.is_some()) + self.extensions.len();
        let (signed, certificate) = match &self.seal {
            SealKind::Tag => (false, None),
            SealKind::Signature(certificate) => (true, certificate.as_ref()),
        };
        let flags = [
            self.first.is_some(),
            self.order.is_some(),
            signed,
            certificate.is_some(),
            self.mark.is_some(),
            self.retry.is_some(),
            short_date.is_some(),
            extensions > 0,
        ];
        out.push(flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u8::from(flag)));
        (self.lifetime_ms, (self.floor, self.len)).encode(out);
        self.first.iter().for_each(|first| first.encode(out));
        self.order.iter().for_each(|order| order.encode(out));
        certificate.iter().for_each(|certificate| certificate.encode(out));
        self.mark.iter().for_each(|mark| mark.encode(out));
        self.retry.iter().for_each(|retry| retry.encode(out));
        short_date.iter().for_each(|date| date.encode(out));
        if extensions > 0 {
            extensions.encode(out);
            long_date.iter().for_each(|date| ((DATE_KIND, date.len()), *date).encode(out));
            self.extensions.iter().for_each(|extension| extension.encode(out));
        }
    }
}

impl Wire for Head {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_with(DateForm::Extension, out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let flags: u8 = input.get()?;
        let flag = |bit: u8| flags >> bit & 1 == 1;
        let (lifetime_ms, (floor, len)) = input.get()?;
        let first = flag(0).then(|| input.get()).transpose()?;
        let order = flag(1).then(|| input.get()).transpose()?;
        let certificate = flag(3).then(|| input.get()).transpose()?;
        let mark = flag(4).then(|| input.get()).transpose()?;
        let retry = flag(5).then(|| input.get()).transpose()?;
        let mut date: Option<[u8; 4]> = flag(DATED_BIT).then(|| input.get()).transpose()?;
        let mut extensions: Vec<Extension> = flag(EXTENDED_BIT).then(|| input.get()).transpose()?.unwrap_or_default();
        if extensions.iter().map(|one| 2 + one.value.len()).sum::<usize>() > MOST_EXTENSION_BYTES {
            return Err(Malformed("a head's extensions are too long"));
        }
        if let Some(first) = extensions.first().filter(|first| date.is_none() && first.kind == DATE_KIND) {
            date = first.value.as_slice().try_into().ok();
            extensions.drain(..usize::from(date.is_some()));
        }
        let accepted_s = date.map(u32::from_be_bytes);
        let seal = if flag(2) { SealKind::Signature(certificate) } else { SealKind::Tag };
        if len > MAX_MESSAGE_BYTES || first.is_some() != (pieces_in(len) > 1) {
            return Err(Malformed("a message's length is out of range"));
        }
        Ok(Self { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal, extensions })
    }
}

impl Head {
    /// Whether this release may deliver the message. It must know every odd extension.
    pub fn is_understood(&self) -> bool {
        let is_known = |one: &Extension| one.kind == FILE_WAIT_KIND || one.port().is_some() || one.object().is_some();
        self.extensions.iter().all(|one| one.kind % 2 == 0 || is_known(one))
    }

    /// The object that holds the message's file, if the message is a stub.
    pub fn object(&self) -> Option<Content> {
        self.extensions.iter().find_map(Extension::object)
    }

    /// The service that the message is for, unless it is for the application.
    pub fn port(&self) -> Option<Port> {
        self.extensions.iter().find_map(Extension::port)
    }

    /// `None` unless it is one member's task of a group.
    pub fn group_tag(&self) -> Option<&[u8]> {
        self.extensions.iter().find(|one| one.kind == GROUP_KIND).map(|one| &one.value[..])
    }

    pub fn set_group_tag(&mut self, tag: &[u8]) {
        self.extensions.iter_mut().filter(|one| one.kind == GROUP_KIND).for_each(|one| one.value = tag.to_vec());
    }

    /// The Unix time at which its source accepted it, or zero if that is not sealed.
    pub fn date_s(&self) -> u32 {
        self.accepted_s.or(self.order.as_ref().map(|order| order.issued_s)).unwrap_or(0)
    }

    /// The pieces of the message that `seq` belongs to.
    pub fn message(&self, seq: Seq) -> Range<Seq> {
        let first = self.first.unwrap_or(seq);
        first..first.saturating_add(pieces_in(self.len))
    }

    /// The length of the message as it was submitted, given the plain body of any of its pieces.
    pub fn plain_len(&self, body: &[u8]) -> u64 {
        if self.first.is_some() { self.len } else { body.len() as u64 }
    }

    pub fn seal_len(&self) -> usize {
        if self.seal == SealKind::Tag { TAG_BYTES } else { SIGNATURE_BYTES }
    }

    /// The most that the body of piece `seq` and its pattern may take together, so that it has a long form.
    pub fn room_in(&self, seq: Seq) -> usize {
        if self.first.is_some() { self.place_of(seq) } else { PIECE_BYTES }
    }

    /// How many of the message's bytes belong to its piece `seq`.
    pub(crate) fn place_of(&self, seq: Seq) -> usize {
        (self.len - (seq - self.message(seq).start) * PIECE_BYTES as u64).min(PIECE_BYTES as u64) as usize
    }
}

/// What a device needs to run a task in its turn without asking anyone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Order {
    /// How long the issuer had been running, which lets a device tell which of two epochs came first.
    pub uptime_s: u32,
    /// Epochs that the issuer knows came before this one.
    pub follows: Vec<Epoch>,
    /// The issuer's Unix time. No relay can make the task look older than this and the device's clock allow.
    pub issued_s: u32,
    /// Every earlier task to this device whose outcome the issuer did not know.
    pub after: Vec<Span>,
    /// Those that may be retries or be retried, each with the epoch of its span.
    pub suspects: Vec<(Option<Epoch>, Marked)>,
}
wire_struct!(Order { uptime_s, follows, issued_s, after, suspects });

/// A marked message, as another message describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marked {
    pub first: Seq,
    pub pieces: u32,
    pub mark: Mark,
    pub age_ms: u64,
}
wire_struct!(Marked { first, pieces, mark, age_ms });

/// Consecutive messages of one size, as another message describes them. Times count from that one's acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// `None` for the epoch of the flow that is being spoken of.
    pub epoch: Option<Epoch>,
    pub first: Seq,
    pub messages: u16,
    pub pieces_each: u32,
    /// All their lifetimes are over after this.
    pub ends_in_s: u32,
    /// None was accepted earlier than this.
    pub oldest_s: u32,
}
wire_struct!(Span { epoch, first, messages, pieces_each, ends_in_s, oldest_s });

impl Span {
    pub fn flow(&self, spoken_of: FlowId) -> FlowId {
        FlowId { epoch: self.epoch.unwrap_or(spoken_of.epoch), ..spoken_of }
    }

    pub fn pieces(&self) -> Range<Seq> {
        let first = self.first.min(MAX_SEQ);
        first..first + u64::from(self.messages) * u64::from(self.pieces_each)
    }

    pub fn each_message(&self) -> impl Iterator<Item = Range<Seq>> + use<> {
        let step = u64::from(self.pieces_each.max(1));
        self.pieces().step_by(step as usize).map(move |first| first..first + step)
    }

    /// Takes `next` in if it follows on directly. Both times widen, which can only delay a decision.
    pub fn absorb(&mut self, next: &Self) -> bool {
        let follows = (self.epoch, self.pieces_each, self.pieces().end) == (next.epoch, next.pieces_each, next.first);
        let Some(messages) = self.messages.checked_add(next.messages).filter(|_| follows) else { return false };
        self.messages = messages;
        self.ends_in_s = self.ends_in_s.max(next.ends_in_s);
        self.oldest_s = self.oldest_s.max(next.oldest_s);
        true
    }
}

/// What changes as a piece travels, besides its age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Travel {
    pub hops: u8,
    /// See [`embermesh_routing::policy`].
    pub depth: u8,
    /// How many more mirrors its keeper may make.
    pub mirrors: u8,
}
wire_struct!(Travel { hops, depth, mirrors });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub seq: Seq,
    pub head: Head,
    pub travel: Travel,
    pub coding: Coding,
    /// The body, then the seal.
    pub sealed: &'a [u8],
}

impl<'a> Piece<'a> {
    /// As it travels, which may be packed and encrypted.
    pub fn body(&self) -> &'a [u8] {
        &self.sealed[..self.sealed.len() - self.head.seal_len()]
    }

    pub fn seal(&self) -> &'a [u8] {
        &self.sealed[self.body().len()..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_sealed_as_an_extension_that_older_releases_pass_on_and_is_stored_in_four_bytes() {
        let plain = Head::from_bytes(&[0, 9, 0, 5]).unwrap();
        let (other, date) = (Extension { kind: 4, value: vec![1] }, Extension { kind: 8, value: vec![1, 2, 3, 4] });
        let dated = Head { accepted_s: Some(0x0102_0304), extensions: vec![other.clone()], ..plain.clone() };
        let as_older_releases_see_it = Head { extensions: vec![date, other], ..plain };
        assert!(as_older_releases_see_it.is_understood());
        assert_eq!(dated.to_bytes(), as_older_releases_see_it.to_bytes());
        let mut short = Vec::new();
        dated.encode_short(&mut short);
        assert_eq!(short, [0xc0, 9, 0, 5, 1, 2, 3, 4, 1, 4, 1, 1]);
        assert_eq!([dated.to_bytes(), short].map(|bytes| Head::from_bytes(&bytes).unwrap()), [dated.clone(), dated]);
    }

    #[test]
    fn the_age_of_a_booking_is_never_rounded_down_and_within_a_day_hardly_up() {
        for booked_s_ago in (1..100_000).chain([1 << 20, u32::MAX]) {
            let kept_s = Retried::of(Some(Retry { start: Epoch::new(1), booked_s_ago })).earlier_s();
            assert!(kept_s >= booked_s_ago && (booked_s_ago > 86_400 || kept_s <= booked_s_ago + booked_s_ago / 16));
        }
    }
}
