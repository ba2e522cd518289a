//! How a piece's body is packed and encrypted.
//!
//! Seals are made over a piece's *long form*, in which the coding is an odd extension and the pattern is part of the body.
//! Relays of 0.4.0 and earlier stored pieces in that form, so it is still read.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{MAX_SEQ, Malformed, Reader, Seq, Wire};
use embermesh_trust::{CIPHER_TAG_BYTES, FlowKey};

use crate::piece::{Extension, Head, Piece, SealKind, TAG_BYTES, Travel};

const CODING_KIND: u16 = 1;
const ENCRYPTED: u8 = 1;
const PACKED: u8 = 2;
const WITH_PATTERN: u8 = 4;

/// What a body was packed against, encrypted if the body is. Many pieces have the same, so links and stores keep it once.
pub type Pattern = Arc<[u8]>;

/// The default is for a plain body.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coding {
    pub is_encrypted: bool,
    pub is_packed: bool,
    pub pattern: Option<Pattern>,
    /// How much shorter the body is than its place in a message of several pieces. Their head has the plain length,
    /// which fixes their numbers. The head of a lone piece has the packed length.
    pub saved_bytes: u16,
    /// The start of the cipher's tag, and then zeros. The seal has the rest of the tag, unless it is a signature.
    pub tag_start: [u8; CIPHER_TAG_BYTES],
    /// The two ends store this with the piece, so that no change of credentials takes it from them. It is never sent.
    pub key: Option<FlowKey>,
}

impl Coding {
    pub fn is_plain(&self) -> bool {
        self.flags() == 0
    }

    pub fn flags(&self) -> u8 {
        let flags = [(self.is_encrypted, ENCRYPTED), (self.is_packed, PACKED), (self.pattern.is_some(), WITH_PATTERN)];
        flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).sum()
    }

    pub fn has_pattern(flags: u8) -> bool {
        flags & WITH_PATTERN != 0
    }

    /// The part that many pieces share.
    pub fn new(flags: u8, pattern: Option<Pattern>) -> Result<Self, Malformed> {
        let is_known = flags <= ENCRYPTED | PACKED | WITH_PATTERN && flags & (PACKED | WITH_PATTERN) != WITH_PATTERN;
        if !is_known || Self::has_pattern(flags) != pattern.is_some() {
            return Err(Malformed("a piece has an unknown coding, or lacks its pattern"));
        }
        Ok(Self { is_encrypted: flags & ENCRYPTED != 0, is_packed: flags & PACKED != 0, pattern, ..Self::default() })
    }

    pub fn pattern_bytes(&self) -> &[u8] {
        self.pattern.as_deref().unwrap_or_default()
    }

    /// How much of the cipher's tag has no room in the seal.
    pub fn tag_start_len(&self, head: &Head) -> usize {
        match head.seal {
            _ if !self.is_encrypted => 0,
            SealKind::Tag => CIPHER_TAG_BYTES - TAG_BYTES,
            SealKind::Signature(_) => CIPHER_TAG_BYTES,
        }
    }

    /// Writes what comes before the body in the long form: zeros that make up for packing, and the pattern.
    pub fn encode_long_prefix(&self, out: &mut Vec<u8>) {
        out.resize(out.len() + usize::from(self.saved_bytes).saturating_sub(self.pattern_bytes().len()), 0);
        out.extend_from_slice(self.pattern_bytes());
    }

    /// Writes what differs from piece to piece.
    fn encode_own_part(&self, head: &Head, out: &mut Vec<u8>) {
        if self.is_packed && head.first.is_some() {
            self.saved_bytes.encode(out);
        }
        out.extend_from_slice(&self.tag_start[..self.tag_start_len(head)]);
    }

    fn decode_own_part(&mut self, head: &Head, input: &mut Reader) -> Result<(), Malformed> {
        if self.is_packed && head.first.is_some() {
            self.saved_bytes = input.get()?;
        }
        let len = self.tag_start_len(head);
        self.tag_start[..len].copy_from_slice(input.take(len)?);
        Ok(())
    }
}

impl<'a> Piece<'a> {
    /// A piece that is about to be given a body of `len` bytes.
    pub fn without_bytes(seq: Seq, mut head: Head, mut coding: Coding, len: usize) -> Self {
        match head.first {
            Some(_) => coding.saved_bytes = (head.place_of(seq) - len) as u16,
            None => head.len = len as u64,
        }
        Self { seq, head, travel: Travel::default(), coding, sealed: &[] }
    }

    /// Writes what follows the head and the shared part of the coding.
    pub fn encode_rest(&self, out: &mut Vec<u8>) {
        self.coding.encode_own_part(&self.head, out);
        out.extend_from_slice(self.sealed);
    }

    /// Reads what [`Self::encode_rest`] wrote. A piece in its long form is given its short one.
    pub fn decode_rest(
        seq: Seq,
        head: Head,
        travel: Travel,
        mut coding: Coding,
        input: &mut Reader<'a>,
    ) -> Result<Self, Malformed> {
        coding.decode_own_part(&head, input)?;
        let sealed = input.take(sealed_len(seq, &head, &coding)?)?;
        let piece = Self { seq, head, travel, coding, sealed };
        Ok(piece.short_form().unwrap_or(piece))
    }

    /// About the room that it takes alone, without its head.
    pub fn weight(&self) -> u64 {
        (self.coding.pattern_bytes().len() + self.sealed.len()) as u64
    }

    /// The head of its long form.
    pub fn long_head(&self) -> Head {
        let (mut head, coding) = (self.head.clone(), &self.coding);
        if !coding.is_plain() {
            let mut value = vec![coding.flags()];
            coding.pattern.iter().for_each(|pattern| pattern.len().encode(&mut value));
            coding.encode_own_part(&head, &mut value);
            head.extensions.push(Extension { kind: CODING_KIND, value });
            head.len += if head.first.is_none() { coding.pattern_bytes().len() as u64 } else { 0 };
        }
        head
    }

    /// `None` unless it is in a long form that this release knows. Any other stays an extension that is not understood.
    fn short_form(&self) -> Option<Self> {
        let extension =
            self.head.extensions.last().filter(|last| last.kind == CODING_KIND && self.coding.is_plain())?;
        let (mut head, input) = (self.head.clone(), &mut Reader::new(&extension.value));
        head.extensions.pop();
        let flags = input.get().ok()?;
        let mut coding = Coding::new(flags, Coding::has_pattern(flags).then(Pattern::default)).ok()?;
        let pattern_len: usize = if coding.pattern.is_some() { input.get().ok()? } else { 0 };
        coding.decode_own_part(&head, input).ok()?;
        let prefix_len = if head.first.is_some() { coding.saved_bytes.into() } else { pattern_len };
        let pattern = self.body().get(prefix_len.checked_sub(pattern_len)?..prefix_len)?;
        coding.pattern = coding.pattern.map(|_| pattern.into());
        head.len -= if head.first.is_none() { pattern_len as u64 } else { 0 };
        let is_understood = input.is_empty() && !coding.is_plain();
        is_understood.then(|| Self { head, coding, sealed: &self.sealed[prefix_len..], ..*self })
    }
}

/// The length of a piece's body and seal. It refuses a piece that would have no long form.
fn sealed_len(seq: Seq, head: &Head, coding: &Coding) -> Result<usize, Malformed> {
    let message = head.message(seq);
    if seq >= MAX_SEQ || !message.contains(&seq) || head.floor > message.start {
        return Err(Malformed("a piece is outside its message"));
    }
    let len = head.place_of(seq).checked_sub(coding.saved_bytes.into());
    let len = len.filter(|len| coding.pattern_bytes().len() + len <= head.room_in(seq));
    Ok(len.ok_or(Malformed("a packed piece does not fit its place"))? + head.seal_len())
}
