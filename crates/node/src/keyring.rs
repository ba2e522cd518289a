//! End-to-end authentication of pieces and notices, and the decrees that change whom to trust.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, NodeId, Seq, Wire};
use embermesh_trust::{Certificate, Credentials, Decree, PairKey, Ruling, Signature, Tag};

use crate::piece::{Head, Piece, SealKind};
use crate::tally::Tally;
use crate::wire::Notice;

const PIECE_DOMAIN: u8 = 1;
const NOTICE_DOMAIN: u8 = 2;

pub struct Keyring {
    credentials: Credentials,
    /// For each peer, a key for each generation of this node's secret, the newest first.
    pair_keys: BTreeMap<NodeId, Vec<PairKey>>,
    announced: BTreeMap<NodeId, Certificate>,
    revoked: BTreeMap<NodeId, u16>,
    decrees: Vec<Decree>,
    decrees_digest: u64,
    scratch: Vec<u8>,
}

impl Keyring {
    pub fn new(credentials: Credentials) -> Self {
        Self {
            credentials,
            pair_keys: BTreeMap::new(),
            announced: BTreeMap::new(),
            revoked: BTreeMap::new(),
            decrees: Vec::new(),
            decrees_digest: 0,
            scratch: Vec::new(),
        }
    }

    pub fn me(&self) -> &Certificate {
        self.credentials.certificate()
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        match self.announced.get(&node) {
            Some(certificate) => certificate.role == embermesh_bundle::Role::Post,
            None => self.credentials.is_post(node),
        }
    }

    pub fn seal_kind(&self, flow: &FlowId) -> SealKind {
        match (self.is_post(flow.destination), flow.class) {
            (true, Class::Task) => SealKind::Signature(None),
            (true, _) => SealKind::Tag,
            (false, _) => SealKind::Signature(self.introduction()),
        }
    }

    /// Appends `body` and its seal to `out`.
    pub fn seal(&mut self, flow: &FlowId, seq: Seq, head: &Head, body: &[u8], out: &mut Vec<u8>) {
        self.describe(flow, seq, head, body);
        out.extend_from_slice(body);
        if head.seal == SealKind::Tag {
            self.derive_keys(flow.destination);
            // Only a post is sent tags, and a post's certificate is what makes it one.
            self.pair_keys[&flow.destination][0].tag(&self.scratch).encode(out);
        } else {
            self.credentials.sign(blake3::hash(&self.scratch).as_bytes()).encode(out);
        }
    }

    /// Whether a piece for this node really comes from its flow's source, and that source may send it.
    pub fn is_genuine(&mut self, flow: &FlowId, piece: &Piece) -> bool {
        self.describe(flow, piece.seq, &piece.head, piece.body());
        let is_task = flow.class == Class::Task;
        match &piece.head.seal {
            SealKind::Tag => {
                self.derive_keys(flow.source);
                let mut keys = self.pair_keys.get(&flow.source).into_iter().flatten();
                let trusted = self.trusted(flow.source, None).is_some();
                let tag = Tag::from_bytes(piece.seal());
                trusted && !is_task && tag.is_ok_and(|tag| keys.any(|key| key.tag(&self.scratch) == tag))
            }
            SealKind::Signature(enclosed) => {
                let signer = self.trusted(flow.source, enclosed.as_deref());
                let entitled = signer.filter(|signer| !is_task || (signer.issuer && piece.head.order.is_some()));
                let digest = blake3::hash(&self.scratch);
                let signed = entitled.zip(Signature::from_bytes(piece.seal()).ok());
                signed.is_some_and(|(signer, signature)| signer.verifies(digest.as_bytes(), &signature))
            }
        }
    }

    pub fn sign_notice(&self, flow: FlowId, tally: Tally) -> Notice {
        let signature = self.credentials.sign(&notice_digest(&flow, &tally));
        Notice { flow, tally, certificate: self.introduction(), signature }
    }

    pub fn is_genuine_notice(&self, notice: &Notice) -> bool {
        let signer = self.trusted(notice.flow.destination, notice.certificate.as_deref());
        signer.is_some_and(|signer| signer.verifies(&notice_digest(&notice.flow, &notice.tally), &notice.signature))
    }

    pub fn decrees(&self) -> &[Decree] {
        &self.decrees
    }

    pub fn decrees_digest(&self) -> u64 {
        self.decrees_digest
    }

    pub fn is_genuine_decree(&self, decree: &Decree) -> bool {
        self.credentials.obeys(decree)
    }

    pub fn obey(&mut self, decree: Decree) {
        let node = decree.ruling.node();
        match &decree.ruling {
            Ruling::Revoke { up_to_generation, .. } => {
                let highest = self.revoked.entry(node).or_default();
                *highest = (*highest).max(*up_to_generation);
            }
            Ruling::Announce(new) if self.newest(node).is_none_or(|old| old.generation < new.generation) => {
                self.announced.insert(node, new.clone());
                self.pair_keys.remove(&node);
            }
            Ruling::Announce(_) => {}
        }
        let digest = blake3::hash(&decree.ruling.to_bytes());
        self.decrees_digest ^= digest.as_bytes()[..8].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
        self.decrees.push(decree);
    }

    /// This node's certificate, unless every node was given it at enrolment.
    fn introduction(&self) -> Option<Box<Certificate>> {
        let me = self.me();
        (!self.credentials.is_post(me.node) || me.generation > 0).then(|| Box::new(me.clone()))
    }

    fn newest(&self, node: NodeId) -> Option<&Certificate> {
        self.announced.get(&node).or_else(|| self.credentials.known(node))
    }

    fn trusted<'a>(&'a self, node: NodeId, enclosed: Option<&'a Certificate>) -> Option<&'a Certificate> {
        let unrevoked = |one: &&Certificate| self.revoked.get(&node).is_none_or(|&up_to| one.generation > up_to);
        match enclosed {
            Some(one) => Some(one).filter(|one| one.node == node && self.credentials.vouches_for(one)),
            None => self.newest(node),
        }
        .filter(unrevoked)
    }

    fn derive_keys(&mut self, peer: NodeId) {
        if !self.pair_keys.contains_key(&peer)
            && let Some(certificate) = self.newest(peer)
        {
            self.pair_keys.insert(peer, self.credentials.pair_keys(certificate).collect());
        }
    }

    fn describe(&mut self, flow: &FlowId, seq: Seq, head: &Head, body: &[u8]) {
        self.scratch.clear();
        (PIECE_DOMAIN, (*flow, seq)).encode(&mut self.scratch);
        head.encode(&mut self.scratch);
        self.scratch.extend_from_slice(body);
    }
}

fn notice_digest(flow: &FlowId, tally: &Tally) -> [u8; 32] {
    let mut bytes = (NOTICE_DOMAIN, *flow).to_bytes();
    tally.encode(&mut bytes);
    blake3::hash(&bytes).into()
}
