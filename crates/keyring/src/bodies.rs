//! From a body to the bytes of its piece, and back. Each flow has a key of its own, which only its two ends can derive.
//!
//! A task for a group is encrypted under a key of its own instead, so that all members' pieces have the same body and a link
//! carries it once. Each piece has that key, masked by its flow's, in place of the cipher's tag. Its signature keeps one member
//! from changing what another gets.

use alloc::borrow::Cow;
use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, Seq, Wire};
#[cfg(feature = "std")]
use embermesh_pack::{Packed, unpack};
use embermesh_trust::{CIPHER_TAG_BYTES, FlowKey, Signature};
use embermesh_wire::Coding;
use embermesh_wire::piece::{Head, Piece, SealKind};

use crate::ends::Pairing;
use crate::{BODY_DOMAIN, Keyring, PATTERN_DOMAIN};

/// A piece's body before it is encrypted.
#[derive(Clone, Copy)]
pub enum Body<'a> {
    Plain(&'a [u8]),
    /// It is encrypted even in an alert.
    Private(&'a [u8]),
    Packed {
        pattern: Option<&'a [u8]>,
        bytes: &'a [u8],
    },
}

#[cfg(feature = "std")]
impl<'a> Body<'a> {
    pub fn of(plain: &'a [u8], packed: Option<&'a Packed>) -> Self {
        packed.map_or(Self::Plain(plain), |one| Self::Packed { pattern: one.pattern.as_deref(), bytes: &one.bytes })
    }
}

/// A piece's body and pattern, decrypted.
struct Decrypted<'a> {
    pattern: Option<Cow<'a, [u8]>>,
    bytes: Cow<'a, [u8]>,
}

impl Keyring {
    /// Whether the flow's pieces may be packed and encrypted. Crews read the alerts that they carry, and relays obey
    /// some control messages.
    pub fn may_code(&self, flow: &FlowId) -> bool {
        matches!(flow.class, Class::Reading | Class::Bulk | Class::Task)
    }

    /// Whether release 0.4.0 or an earlier one founded the fleet, so that its nodes may hold what that release wrote.
    pub(crate) fn may_meet_old_releases(&self) -> bool {
        self.credentials.admit_old_releases()
    }

    /// Seals a body, encrypted if its flow may be and its destination's key is known. Its bytes go in `buffer`, which is empty.
    pub fn make_piece<'a>(
        &mut self,
        flow: &FlowId,
        seq: Seq,
        head: Head,
        body: Body,
        buffer: &'a mut Vec<u8>,
    ) -> Piece<'a> {
        let encrypts = matches!(body, Body::Private(_)) || self.may_code(flow);
        let key = encrypts.then(|| self.key_for(flow, &head.seal)).flatten();
        let (is_packed, pattern, bytes) = match body {
            Body::Plain(bytes) | Body::Private(bytes) => (false, None, bytes),
            Body::Packed { pattern, bytes } => (true, pattern, bytes),
        };
        let pattern = pattern.map(|pattern| {
            // It comes out the same for every piece, which lets links and stores keep it once.
            let mut pattern = pattern.to_vec();
            let tag = key.map(|key| key.encrypt(0, &[PATTERN_DOMAIN], &mut pattern));
            pattern.into_iter().chain(tag.into_iter().flatten()).collect()
        });
        let coding = Coding { is_encrypted: key.is_some(), is_packed, pattern, key, ..Coding::default() };
        let mut piece = Piece::without_bytes(seq, head, coding, bytes.len());
        buffer.extend_from_slice(bytes);
        if let Some(key) = key {
            let tag = if group_tag_of(&piece).is_some() {
                let shared = self.credentials.key_for_body(piece.head.date_s(), buffer);
                piece.head.set_group_tag(&shared.encrypt(0, &[], buffer));
                key.mask(seq, &context_of(&piece), shared.into_bytes()).into_bytes()
            } else {
                key.encrypt(seq, &context_of(&piece), buffer)
            };
            let (start, end) = tag.split_at(piece.coding.tag_start_len(&piece.head));
            piece.coding.tag_start[..start.len()].copy_from_slice(start);
            buffer.extend_from_slice(end);
        }
        if key.is_none() || piece.head.seal != SealKind::Tag {
            self.describe_with(flow, &piece, buffer);
            self.seal_described(flow, &piece.head, buffer);
        }
        Piece { sealed: buffer, ..piece }
    }

    /// The same piece, sealed with the newest keys. Its bytes go in `buffer`,
    /// which is empty. One that this node cannot decrypt, or cannot encrypt again, stays as it is.
    pub fn reseal<'a>(&mut self, flow: &FlowId, mut piece: Piece<'a>, buffer: &'a mut Vec<u8>) -> Piece<'a> {
        // An earlier release may have stored a piece plain, for want of a key. It can be signed again with none.
        if !self.can_encrypt_for(flow.destination) && (piece.coding.is_encrypted || flow.is_for_any_post()) {
            return piece;
        }
        self.find_key(flow, &mut piece);
        let stays_packed = piece.coding.is_packed && self.may_code(flow);
        let unpacked = || plain_body(&piece).map(|bytes| Decrypted { pattern: None, bytes });
        let Some(Decrypted { pattern, bytes }) = (if stays_packed { decrypted(&piece) } else { unpacked() }) else {
            return piece;
        };
        let mut head = piece.head.clone();
        head.seal = match head.seal {
            // Relays check a cancellation too.
            SealKind::Signature(_) if flow.class == Class::Control => SealKind::Signature(self.introduction()),
            _ => self.seal_kind(flow),
        };
        self.sign_alert_again(flow, &mut head, &bytes);
        self.name_keys(flow, &mut head);
        let body = if stays_packed {
            Body::Packed { pattern: pattern.as_deref(), bytes: &bytes }
        } else if piece.coding.is_encrypted {
            Body::Private(&bytes)
        } else {
            Body::Plain(&bytes)
        };
        Piece { travel: piece.travel, ..self.make_piece(flow, piece.seq, head, body, buffer) }
    }

    /// The most that [`Self::reseal`] adds to one of the flow's pieces, unless it unpacks it.
    pub fn most_resealing_bytes(&self, flow: &FlowId) -> usize {
        // A body and a pattern may each gain a cipher's tag. A tagged body's needs less, which leaves room for the generations.
        let tags = 2 * CIPHER_TAG_BYTES;
        let is_tagged = flow.class != Class::Control && self.seal_kind(flow) == SealKind::Tag;
        if is_tagged { tags } else { tags + size_of::<Signature>() + self.me().to_bytes().len() }
    }

    /// Gives an encrypted piece its key, if this node is one of its ends and some key of theirs fits. That may be a revoked one.
    pub fn find_key(&mut self, flow: &FlowId, piece: &mut Piece) {
        let lacks_key = piece.coding.is_encrypted && piece.coding.key.is_none();
        let Some(pairing) = self.pairing(flow).filter(|_| lacks_key) else { return };
        let known = self.fitting_key(flow, piece).map(|(_, key)| key);
        let fits = |key: &FlowKey| decrypt_body(piece, key).is_some();
        piece.coding.key = known.or_else(|| {
            let SealKind::Signature(enclosed) = &piece.head.seal else { return None };
            let of_peer = enclosed.iter().filter(|source| source.node == pairing.peer);
            let pairs = of_peer.flat_map(|source| self.credentials.pair_keys(source));
            let introduced = pairs.map(|key| key.flow_key(flow)).find(fits);
            introduced.or_else(|| {
                let sources = match enclosed {
                    Some(source) => vec![(**source).clone()],
                    None => self.certificates(flow.source).cloned().collect(),
                };
                sources.iter().find_map(|source| self.find_key_by_number(flow, source, fits))
            })
        });
    }

    /// The one of [`Self::flow_keys`] that decrypts the piece, and its index. A piece that arrives is asked about twice.
    pub(crate) fn fitting_key(&mut self, flow: &FlowId, piece: &Piece) -> Option<(usize, FlowKey)> {
        let context = context_of(piece);
        self.scratch.clear();
        ((piece.seq, piece.coding.tag_start), context.len()).encode(&mut self.scratch);
        [&context[..], piece.sealed].iter().for_each(|part| self.scratch.extend_from_slice(part));
        let proven = self.last_decrypted.0.filter(|_| self.last_decrypted.1 == self.scratch);
        let mut keys = self.flow_keys(flow).iter().copied().enumerate();
        let found @ (_, key) = keys.find(|&(_, key)| proven == Some(key) || decrypt_body(piece, &key).is_some())?;
        self.last_decrypted.0 = Some(key);
        self.last_decrypted.1.clone_from(&self.scratch);
        Some(found)
    }

    fn key_for(&mut self, flow: &FlowId, seal: &SealKind) -> Option<FlowKey> {
        if *seal != SealKind::Tag && self.reaches_only_by_number(flow.destination) {
            return self.key_by_number(flow);
        }
        self.derive_keys(Pairing::with(flow.destination));
        let Some(all) = self.pair_keys.get(&Pairing::with(flow.destination)) else { return self.key_by_number(flow) };
        let index = self.choose_key(flow.destination, seal);
        if flow.source == self.me().node {
            self.flow_keys(flow).get(index).copied()
        } else {
            Some(all[index].key.flow_key(flow))
        }
    }
}

/// Whether [`plain_body`] would give the bytes of a piece that has been through [`Keyring::find_key`].
pub fn is_readable(piece: &Piece) -> bool {
    matches!(piece.coding, Coding { key: Some(_), is_packed: false, pattern: None, .. }) || plain_body(piece).is_some()
}

/// The bytes that the application sent in this piece. `None` if it lacks its key, or its source packed it wrongly.
pub fn plain_body<'a>(piece: &'a Piece) -> Option<Cow<'a, [u8]>> {
    let Decrypted { pattern, bytes } = decrypted(piece)?;
    if !piece.coding.is_packed {
        return Some(bytes);
    }
    let plain = unpack(pattern.as_deref(), &bytes, piece.seq).ok()?;
    let fills_its_place = plain.len() == bytes.len() + usize::from(piece.coding.saved_bytes);
    (piece.head.first.is_none() || fills_its_place).then_some(plain.into())
}

/// Zstandard is C, and nobody packs for a leaf.
#[cfg(not(feature = "std"))]
fn unpack(_: Option<&[u8]>, _: &[u8], _: Seq) -> Result<Vec<u8>, ()> {
    Err(())
}

fn decrypted<'a>(piece: &'a Piece) -> Option<Decrypted<'a>> {
    let pattern = piece.coding.pattern.as_deref();
    if !piece.coding.is_encrypted {
        return Some(Decrypted { pattern: pattern.map(Cow::from), bytes: piece.body().into() });
    }
    let key = piece.coding.key?;
    let pattern = match pattern {
        Some(pattern) => {
            let (bytes, &tag) = pattern.split_last_chunk()?;
            Some(key.decrypt(0, &[PATTERN_DOMAIN], bytes, tag)?.into())
        }
        None => None,
    };
    Some(Decrypted { pattern, bytes: decrypt_body(piece, &key)?.into() })
}

fn decrypt_body(piece: &Piece, key: &FlowKey) -> Option<Vec<u8>> {
    if let Some(tag) = group_tag_of(piece) {
        let shared = key.mask(piece.seq, &context_of(piece), piece.coding.tag_start);
        return shared.decrypt(0, &[], piece.body(), tag.try_into().ok()?);
    }
    let (mut tag, start_len) = (piece.coding.tag_start, piece.coding.tag_start_len(&piece.head));
    tag[start_len..].copy_from_slice(&piece.seal()[..CIPHER_TAG_BYTES - start_len]);
    key.decrypt(piece.seq, &context_of(piece), piece.body(), tag)
}

/// Without a signature, the cipher's tag is the seal and must be the flow's own.
fn group_tag_of<'a>(piece: &'a Piece) -> Option<&'a [u8]> {
    piece.head.group_tag().filter(|_| piece.head.seal != SealKind::Tag)
}

/// All else that the cipher's tag covers. The key stands for the flow, and the nonce for the piece's number.
fn context_of(Piece { head, coding, .. }: &Piece) -> Vec<u8> {
    let mut context = Vec::with_capacity(64 + coding.pattern_bytes().len());
    (BODY_DOMAIN, (coding.flags(), coding.saved_bytes)).encode(&mut context);
    head.encode(&mut context);
    context.extend_from_slice(coding.pattern_bytes());
    context
}
