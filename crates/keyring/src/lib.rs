//! End-to-end encryption and authentication of pieces and notices, and the decrees that change whom to trust.

#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

mod alerts;
mod announced;
mod bodies;
mod ends;
mod identities;
mod introduced;
mod missing;
mod objects;
#[cfg(feature = "std")]
mod own_texts;

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

#[cfg(feature = "std")]
use embermesh_api::{Refusal, Revocation};
use embermesh_bundle::{Class, FlowId, Location, NodeId, Ranges, Role, Seq, Wire};
use embermesh_trust::{
    Certificate, Credentials, Decree, FlowKey, Generations, Identity, PairKey, RevocationPage, Signature, Tag,
};
use embermesh_wire::parcel::{Bulletin, Watermarks};
use embermesh_wire::piece::{Head, Piece, SealKind};
use embermesh_wire::{Notice, Pending, SharedNotice, Tally};

pub use self::alerts::{Authorship, Timing, confirmed_date_in, digest_of_alert, location_in};
pub use self::bodies::{Body, is_readable, plain_body};
use self::ends::{Pairing, misuses_joint_key};
pub use self::missing::Unproven;

const PIECE_DOMAIN: u8 = 1;
const NOTICE_DOMAIN: u8 = 2;
const PENDING_DOMAIN: u8 = 3;
const BULLETIN_DOMAIN: u8 = 4;
const CHECKUP_DOMAIN: u8 = 5;
const ALERT_DOMAIN: u8 = 15;
const BODY_DOMAIN: u8 = 16;
const PATTERN_DOMAIN: u8 = 17;

/// A notice that its flow's destination has signed, or has given in person. Only the [`Keyring`] makes one.
#[derive(Clone, Debug)]
pub struct Verified(SharedNotice);

impl Verified {
    pub fn notice(&self) -> &SharedNotice {
        &self.0
    }

    pub fn tally(&self) -> &Tally {
        &self.0.0.tally
    }

    /// The pieces that nobody need keep.
    pub fn needless(&self) -> Ranges {
        self.tally().closed().union(&self.0.0.given_up())
    }
}

/// What a relay can tell of a seal without checking it. The likeliest to be accepted is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It is a first seal under both ends' first keys, or its source is of an earlier release.
    Unnamed,
    Revoked(u16, u16),
    InForce,
}

struct SharedKey {
    key: PairKey,
    own_generation: u16,
    peers_generation: u16,
}

pub struct Keyring {
    credentials: Credentials,
    /// For each peer, a key for each of its generations with each of this node's, the newest pair first.
    pair_keys: BTreeMap<Pairing, Vec<SharedKey>>,
    /// By source and destination.
    identity_pairs: BTreeMap<(Identity, Identity), PairKey>,
    /// What each of a peer's keys gives for the flow that was last asked about. A flow's pieces mostly come together.
    flow_keys: Option<(FlowId, Vec<FlowKey>)>,
    /// The key that last decrypted a piece, and all else that the cipher was given.
    last_decrypted: (Option<FlowKey>, Vec<u8>),
    announced: announced::Announced,
    introduced: BTreeMap<(NodeId, u16), Box<Certificate>>,
    /// The posts' keys that this node began with, unless they are their first.
    first_keys: Generations,
    /// The destinations that have refused this node's seals since its start.
    refusers: BTreeSet<NodeId>,
    revoked: BTreeMap<NodeId, u16>,
    location: Option<Location>,
    scratch: Vec<u8>,
}

impl Keyring {
    pub fn new(credentials: Credentials) -> Self {
        let posts = credentials.posts().chain([NodeId::ANY_POST]).filter_map(|post| newest_of(&credentials, post));
        Self {
            first_keys: posts.filter(|one| one.generation > 0).map(|one| (one.node, one.generation)).collect(),
            refusers: BTreeSet::new(),
            credentials,
            pair_keys: BTreeMap::new(),
            identity_pairs: BTreeMap::new(),
            flow_keys: None,
            last_decrypted: Default::default(),
            announced: Default::default(),
            introduced: BTreeMap::new(),
            revoked: BTreeMap::new(),
            location: None,
            scratch: Vec::new(),
        }
    }

    pub fn fleet_name(&self) -> String {
        self.credentials.fleet_name()
    }

    pub fn fleet_id(&self) -> [u8; 8] {
        self.credentials.fleet_id()
    }

    pub fn me(&self) -> &Certificate {
        self.credentials.certificate()
    }

    /// [`NodeId::ANY_POST`] counts as one, though it is not among [`Self::posts`].
    pub fn is_post(&self, node: NodeId) -> bool {
        match self.announced.get(node) {
            _ if node == NodeId::ANY_POST => true,
            Some(certificate) => certificate.role == Role::Post,
            None => self.credentials.is_post(node),
        }
    }

    /// Only a node with the roster, or one that has met it, can tell.
    pub fn is_leaf(&self, node: NodeId) -> bool {
        self.certificates(node).max_by_key(|one| one.generation).is_some_and(|one| one.is_leaf)
    }

    /// Whether it has a certificate of `node`, from enrolment or from an announcement.
    pub fn knows(&self, node: NodeId) -> bool {
        self.certificates(node).next().is_some()
    }

    /// The other posts that are not revoked, in order.
    pub fn other_posts(&self) -> Vec<NodeId> {
        self.posts().into_iter().filter(|&post| post != self.me().node && self.has_valid_keys(post)).collect()
    }

    /// Every node that [is a post](Self::is_post), in order.
    pub fn posts(&self) -> Vec<NodeId> {
        let mut posts: Vec<NodeId> = self.credentials.posts().chain(self.announced.posts.iter().copied()).collect();
        posts.retain(|&post| self.is_post(post));
        posts.sort_unstable();
        posts.dedup();
        posts
    }

    /// A plan does not say which of its post's keys signed it, so all that are valid must be an issuer's.
    pub fn may_publish_plans(&self, node: NodeId) -> bool {
        let valid = self.certificates(node).filter(|one| !self.is_revoked(node, one.generation));
        self.is_post(node) && valid.map(|one| one.issuer).min() == Some(true)
    }

    /// Whether a task for `node` could ever be answered, as far as this node can tell. Only a post has the whole roster.
    #[cfg(feature = "std")]
    pub fn check_device(&self, node: NodeId) -> Result<(), Refusal> {
        match self.certificates(node).map(|one| one.generation).max() {
            _ if self.me().role != Role::Post => Ok(()),
            None => Err(Refusal::UnknownNode),
            Some(newest) if self.is_revoked(node, newest) => Err(Refusal::RevokedNode),
            Some(_) => Ok(()),
        }
    }

    pub fn seal_kind(&self, flow: &FlowId) -> SealKind {
        match (self.is_post(flow.destination), flow.class) {
            (true, Class::Task) => SealKind::Signature(None),
            (true, _) if self.reaches_only_by_number(flow.destination) => SealKind::Signature(self.introduction()),
            (true, _) => SealKind::Tag,
            (false, _) => SealKind::Signature(self.introduction()),
        }
    }

    /// Appends `body`, which stays plain, and its seal to `out`.
    pub fn seal(&mut self, flow: &FlowId, seq: Seq, head: &Head, body: &[u8], out: &mut Vec<u8>) {
        let (travel, coding) = Default::default();
        self.describe_with(flow, &Piece { seq, head: head.clone(), travel, coding, sealed: &[] }, body);
        out.extend_from_slice(body);
        self.seal_described(flow, head, out);
    }

    /// It takes the head's word, so a forgery can pass for in force.
    pub fn standing(&self, flow: &FlowId, head: &Head) -> Standing {
        if let SealKind::Signature(enclosed) = &head.seal {
            // Only a post's first keys go without a certificate.
            let own = enclosed.as_ref().map_or(0, |one| one.generation);
            return if self.is_revoked(flow.source, own) { Standing::Revoked(own, 0) } else { Standing::InForce };
        }
        match missing::named_generations(head) {
            None => Standing::Unnamed,
            Some((own, posts)) if self.is_revoked(flow.source, own) || self.is_revoked(flow.destination, posts) => {
                Standing::Revoked(own, posts)
            }
            Some(_) => Standing::InForce,
        }
    }

    /// Whether a piece for this node really comes from its flow's source, and that source may send it.
    pub fn is_genuine(&mut self, flow: &FlowId, piece: &Piece) -> bool {
        let is_task = flow.class == Class::Task;
        match &piece.head.seal {
            _ if misuses_joint_key(flow, &piece.head) => false,
            // Either end's secret can make a tag.
            SealKind::Tag => {
                !is_task
                    && self.generations_of_tag(flow, piece).is_some_and(|(own, peers)| {
                        !self.is_revoked(flow.destination, own) && !self.is_revoked(flow.source, peers)
                    })
            }
            SealKind::Signature(enclosed) => {
                let Ok(signature) = Signature::from_bytes(piece.seal()) else { return false };
                let digest = self.digest_of(flow, piece);
                let signer = self.signer(flow.source, enclosed.as_deref(), digest.as_bytes(), &signature);
                signer.is_some_and(|signer| !is_task || (signer.issuer && piece.head.order.is_some()))
            }
        }
    }

    /// Whether a piece for this node has a true seal, made with a key of either end that has been revoked.
    pub fn was_genuine_until_revoked(&mut self, flow: &FlowId, piece: &Piece) -> bool {
        if !self.may_have_outdated_seals(flow) {
            return false;
        }
        let SealKind::Signature(enclosed) = &piece.head.seal else {
            return self.generations_of_tag(flow, piece).is_some_and(|(own, peers)| {
                self.is_revoked(flow.destination, own) || self.is_revoked(flow.source, peers)
            });
        };
        let Ok(signature) = Signature::from_bytes(piece.seal()) else { return false };
        let digest = self.digest_of(flow, piece);
        let revoked = enclosed.as_deref().into_iter().chain(self.certificates(flow.source));
        revoked
            .filter(|one| one.node == flow.source && self.is_revoked(one.node, one.generation))
            .any(|one| one.verifies(digest.as_bytes(), &signature) && self.credentials.vouches_for(one))
    }

    /// Whether this node sealed a piece that has come back to it, with a key that is still in force.
    pub fn is_own(&mut self, flow: &FlowId, piece: &Piece) -> bool {
        self.sources_generation(flow, piece).is_some_and(|generation| !self.is_revoked(flow.source, generation))
    }

    /// Whether the piece was sealed with a key of its source that is revoked. Only the two ends can tell that of a tag.
    pub fn has_revoked_seal(&mut self, flow: &FlowId, piece: &Piece) -> bool {
        self.revoked.contains_key(&flow.source)
            && self.sources_generation(flow, piece).is_some_and(|generation| self.is_revoked(flow.source, generation))
    }

    /// Whether a seal of this flow can have been good when it was made, and be refused now.
    pub fn may_have_outdated_seals(&self, flow: &FlowId) -> bool {
        self.revoked.contains_key(&flow.source) || self.revoked.contains_key(&flow.destination)
    }

    /// Whether an end of this flow is revoked, and has no later keys that this node knows of.
    pub fn has_revoked_end(&self, flow: &FlowId) -> bool {
        [flow.source, flow.destination].iter().any(|&end| self.revoked.contains_key(&end) && !self.has_valid_keys(end))
    }

    /// For what only this node will check, perhaps on another disk.
    pub fn sign_for_itself(&self, digest: &[u8; 32]) -> Signature {
        self.credentials.sign(digest)
    }

    pub fn has_signed(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        self.credentials.signing_generation(digest, signature).is_some_and(|own| !self.is_revoked(self.me().node, own))
    }

    /// The tasks in doubt below `end` are [given up](Notice::given_up).
    pub fn sign_notice(&self, flow: FlowId, tally: Tally, end: Seq) -> Notice {
        self.sign_tally(flow, tally, None, end)
    }

    pub fn sign_pending(&self, flow: FlowId, pending: Pending) -> Notice {
        self.sign_tally(flow, Tally::default(), Some(Box::new(pending)), 0)
    }

    pub fn verify_notice(&self, notice: &SharedNotice) -> Option<Verified> {
        let Notice { flow, tally, pending, certificate, extra, signature } = &*notice.0;
        let digest = notice_digest(flow, tally, pending.as_deref(), extra);
        self.signer(flow.destination, certificate.as_deref(), &digest, signature).map(|_| Verified(notice.clone()))
    }

    /// Takes a notice that has come unsigned in a meeting with `teller`. A source takes the word of the post at which its flow
    /// ends, and any other holder the word of the source, which could as well cancel its messages.
    pub fn take_in_person(&self, notice: &SharedNotice, teller: NodeId) -> Option<Verified> {
        let flow = notice.0.flow;
        let may_tell = match flow.source == self.me().node {
            true => self.is_post(teller) && self.ends_at(flow, teller) && self.has_valid_keys(teller),
            false => teller == flow.source,
        };
        (may_tell && !self.is_for_me(flow)).then(|| Verified(notice.clone()))
    }

    pub fn sign_bulletin(&self, marks: Watermarks) -> Bulletin {
        let signature = self.credentials.sign(&digest(BULLETIN_DOMAIN, &marks.to_bytes()));
        Bulletin { post: self.me().node, marks, certificate: self.introduction(), signature }
    }

    pub fn is_genuine_bulletin(&self, Bulletin { post, marks, certificate, signature }: &Bulletin) -> bool {
        self.is_post(*post)
            && self
                .signer(*post, certificate.as_deref(), &digest(BULLETIN_DOMAIN, &marks.to_bytes()), signature)
                .is_some()
    }

    pub fn sign_checkup(&self, figures: &[u8]) -> Signature {
        self.credentials.sign(&digest(CHECKUP_DOMAIN, figures))
    }

    /// Only a post can tell.
    pub fn is_genuine_checkup(&self, node: NodeId, figures: &[u8], signature: &Signature) -> bool {
        self.signer(node, None, &digest(CHECKUP_DOMAIN, figures), signature).is_some()
    }

    pub fn decrees_at_enrolment(&self) -> &[Decree] {
        self.credentials.decrees()
    }

    pub fn was_enrolled_with(&self, certificate: &Certificate) -> bool {
        self.credentials.roster().generations(certificate.node).any(|one| one == certificate)
    }

    pub fn is_genuine_decree(&self, decree: &Decree) -> bool {
        self.credentials.obeys(decree)
    }

    pub fn is_genuine_page(&self, page: &RevocationPage) -> bool {
        self.credentials.believes(page)
    }

    pub fn announce(&mut self, announcement: Arc<Decree>) {
        self.forget_derived_keys(announcement.ruling.node());
        self.announced.insert(announcement);
    }

    fn forget_derived_keys(&mut self, peer: NodeId) {
        for is_joint in [false, true] {
            self.pair_keys.remove(&Pairing { peer, is_joint });
        }
        self.flow_keys = None;
    }

    /// They are the newest in the credentials, unless [`Self::keep_to`] says otherwise.
    pub fn first_keys(&self) -> &Generations {
        &self.first_keys
    }

    /// Sets the oldest keys of the posts that this node may [fall back](Self::fall_back) to.
    pub fn keep_to(&mut self, first_keys: Generations) {
        self.first_keys = first_keys;
    }

    /// `destination` has refused a seal, perhaps because it has yet to be given the keys that this node's credentials list.
    pub fn fall_back(&mut self, destination: NodeId) {
        self.refusers.insert(destination);
    }

    pub fn announced_in_force(&self, node: NodeId) -> Option<&Certificate> {
        self.announced.get(node).filter(|one| !self.is_revoked(node, one.generation))
    }

    pub fn announced_nodes(&self) -> Vec<(NodeId, Role, u16)> {
        self.announced
            .iter()
            .chain(self.introduced.values().map(Box::as_ref))
            .filter(|one| one.node != NodeId::ANY_POST)
            .map(|one| (one.node, one.role, one.generation))
            .collect()
    }

    pub fn revoke(&mut self, node: NodeId, up_to_generation: u16) {
        let highest = self.revoked.entry(node).or_default();
        *highest = up_to_generation.max(*highest);
    }

    /// For a leaf, which has no use for a revoked key, and whose memory must not grow with each rotation.
    pub fn forget_revoked_announcements(&mut self, node: NodeId) {
        self.revoked_up_to(node).into_iter().for_each(|up_to| self.announced.forget_up_to(node, up_to));
        self.forget_derived_keys(node);
    }

    pub fn revoked_up_to(&self, node: NodeId) -> Option<u16> {
        self.revoked.get(&node).copied()
    }

    #[cfg(feature = "std")]
    pub fn revocations(&self) -> Vec<Revocation> {
        let of = |(&node, &up_to_generation)| Revocation {
            node,
            up_to_generation,
            has_successor: self.has_valid_keys(node),
        };
        self.revoked.iter().filter(|(node, _)| **node != NodeId::ANY_POST).map(of).collect()
    }

    /// This node's certificate, unless every node was given it at enrolment.
    pub fn introduction(&self) -> Option<Box<Certificate>> {
        let me = self.me();
        (!self.credentials.is_post(me.node) || me.generation > 0).then(|| Box::new(me.clone()))
    }

    fn sign_tally(&self, flow: FlowId, tally: Tally, pending: Option<Box<Pending>>, given_up_below: Seq) -> Notice {
        let extra = Notice::extra_for(flow, &tally, given_up_below, self.may_meet_old_releases());
        let (notary, certificate) = self.notary(flow);
        let signature = notary.sign(&notice_digest(&flow, &tally, pending.as_deref(), &extra));
        Notice { flow, tally, pending, certificate, extra, signature }
    }

    fn certificates(&self, node: NodeId) -> impl Iterator<Item = &Certificate> {
        let joint = self.credentials.joint_certificate().filter(|one| one.node == node);
        self.announced
            .generations(node)
            .chain(self.credentials.roster().generations(node))
            .chain(joint)
            .chain(self.introduced(node))
    }

    pub fn has_valid_keys(&self, node: NodeId) -> bool {
        let own = Some(self.me()).filter(|me| me.node == node);
        self.certificates(node).chain(own).any(|one| !self.is_revoked(node, one.generation))
    }

    fn is_revoked(&self, node: NodeId, generation: u16) -> bool {
        self.revoked.get(&node).is_some_and(|&up_to| generation <= up_to)
    }

    /// The certificate of `node`, still in force, under which it made `signature`.
    fn signer<'a>(
        &'a self,
        node: NodeId,
        enclosed: Option<&'a Certificate>,
        digest: &[u8; 32],
        signature: &Signature,
    ) -> Option<&'a Certificate> {
        let has_signed = |one: &&Certificate| !self.is_revoked(node, one.generation) && one.verifies(digest, signature);
        match enclosed {
            Some(one) => {
                Some(one).filter(|one| one.node == node && self.credentials.vouches_for(one)).filter(has_signed)
            }
            None => self.certificates(node).find(has_signed),
        }
    }

    /// Which of its source's keys sealed a piece, if this node can tell. A relay takes an enclosed certificate's word.
    pub fn sources_generation(&mut self, flow: &FlowId, piece: &Piece) -> Option<u16> {
        let me = self.me().node;
        let SealKind::Signature(enclosed) = &piece.head.seal else {
            return self
                .generations_of_tag(flow, piece)
                .map(|(own, peers)| if flow.source == me { own } else { peers });
        };
        let (digest, signature) = (self.digest_of(flow, piece), Signature::from_bytes(piece.seal()).ok()?);
        if flow.source == me {
            return self.credentials.signing_generation(digest.as_bytes(), &signature);
        }
        let signer = || self.certificates(flow.source).find(|one| one.verifies(digest.as_bytes(), &signature));
        enclosed.as_deref().or_else(signer).map(|one| one.generation)
    }

    /// This node's generation and the other end's that give the tag of `piece`.
    fn generations_of_tag(&mut self, flow: &FlowId, piece: &Piece) -> Option<(u16, u16)> {
        let (pairing, tag) = (self.pairing(flow)?, Tag::from_bytes(piece.seal()).ok()?);
        let index = if piece.coding.is_encrypted {
            self.fitting_key(flow, piece).map(|(index, _)| index)
        } else {
            self.derive_keys(pairing);
            self.describe_with(flow, piece, piece.body());
            self.pair_keys.get(&pairing)?.iter().position(|shared| tag == shared.key.tag(&self.scratch))
        }?;
        let shared = &self.pair_keys[&pairing][index];
        Some((shared.own_generation, shared.peers_generation))
    }

    /// The flow's key under each that its ends share, in their order. A relay has none.
    fn flow_keys(&mut self, flow: &FlowId) -> &[FlowKey] {
        let Some(pairing) = self.pairing(flow) else { return &[] };
        if self.flow_keys.as_ref().is_none_or(|(last, _)| last != flow) {
            self.derive_keys(pairing);
            let keys = self.pair_keys.get(&pairing).into_iter().flatten().map(|shared| shared.key.flow_key(flow));
            self.flow_keys = Some((*flow, keys.collect()));
        }
        self.flow_keys.as_ref().map_or(&[], |(_, keys)| keys)
    }

    /// Only a post is sent tags, and a post's certificate is what makes it one. Nothing is sealed for any post while this
    /// node [awaits that key](Self::awaits_key).
    fn key_for_tags(&self, post: NodeId) -> &SharedKey {
        &self.pair_keys[&Pairing::with(post)][self.choose_key(post, &SealKind::Tag)]
    }

    /// The index of the derived key to seal with. A destination has its oldest keys in force even if it has yet to be given
    /// later ones that this node's credentials list. But a tag dies with its key, and this node may have missed the revocation. So
    /// a tag takes the newest key, and an older one only after a refusal and before the announcement.
    fn choose_key(&self, destination: NodeId, seal: &SealKind) -> usize {
        let announced = self.announced.get(destination).map(|one| one.generation);
        let listed = match self.refusers.contains(&destination) {
            true => self.first_keys.0.get(&destination).copied(),
            false => newest_of(&self.credentials, destination).map(|one| one.generation),
        };
        let least = announced.max(listed).filter(|_| *seal == SealKind::Tag);
        let is_usable = |shared: &SharedKey| {
            shared.own_generation == self.me().generation
                && least <= Some(shared.peers_generation)
                && !self.is_revoked(destination, shared.peers_generation)
        };
        self.pair_keys[&Pairing::with(destination)].iter().rposition(is_usable).unwrap_or(0)
    }

    fn derive_keys(&mut self, pairing: Pairing) {
        let Some(own_half) = self.own_half(pairing).filter(|_| !self.pair_keys.contains_key(&pairing)) else { return };
        let by_generation: BTreeMap<_, _> = self.certificates(pairing.peer).map(|one| (one.generation, one)).collect();
        let mut keys = Vec::new();
        for (&theirs, certificate) in by_generation.iter().rev() {
            for (key, own) in own_half.pair_keys(certificate).zip((0..=own_half.certificate().generation).rev()) {
                keys.push(SharedKey { key, own_generation: own, peers_generation: theirs });
            }
        }
        // Anyone can name a stranger as a source, so strangers take no memory.
        if !keys.is_empty() {
            keys.shrink_to_fit();
            self.pair_keys.insert(pairing, keys);
        }
    }

    fn digest_of(&mut self, flow: &FlowId, piece: &Piece) -> blake3::Hash {
        self.describe_with(flow, piece, piece.body());
        blake3::hash(&self.scratch)
    }

    /// A MAC or a signature is made over the long form, as those of all stored pieces were.
    fn describe_with(&mut self, flow: &FlowId, piece: &Piece, body: &[u8]) {
        self.scratch.clear();
        (PIECE_DOMAIN, (*flow, piece.seq)).encode(&mut self.scratch);
        piece.long_head().encode(&mut self.scratch);
        piece.coding.encode_long_prefix(&mut self.scratch);
        self.scratch.extend_from_slice(body);
    }

    fn seal_described(&mut self, flow: &FlowId, head: &Head, out: &mut Vec<u8>) {
        if head.seal == SealKind::Tag {
            self.derive_keys(Pairing::with(flow.destination));
            self.key_for_tags(flow.destination).key.tag(&self.scratch).encode(out);
        } else {
            self.credentials.sign(blake3::hash(&self.scratch).as_bytes()).encode(out);
        }
    }
}

fn newest_of(credentials: &Credentials, node: NodeId) -> Option<&Certificate> {
    if node == NodeId::ANY_POST { credentials.joint_certificate() } else { credentials.known(node) }
}

fn digest(domain: u8, bytes: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(&[domain]).update(bytes).finalize().into()
}

pub fn notice_digest(flow: &FlowId, tally: &Tally, pending: Option<&Pending>, extra: &[u8]) -> [u8; 32] {
    let mut bytes = (if pending.is_some() { PENDING_DOMAIN } else { NOTICE_DOMAIN }, *flow).to_bytes();
    tally.encode(&mut bytes);
    pending.iter().for_each(|pending| pending.encode(&mut bytes));
    bytes.extend_from_slice(extra);
    blake3::hash(&bytes).into()
}
