//! The latest announcement and the latest revocation of each post.

use alloc::sync::Arc;
use alloc::vec::Vec;

use embermesh_bundle::NodeId;
use embermesh_keyring::Keyring;
use embermesh_trust::{Decree, Generations, Ruling};

/// A leaf hears of no further post once it knows of so many, revoked or not.
pub const MOST_POSTS: usize = 64;

struct Known {
    subject: (NodeId, bool),
    generation: u16,
    hash: u64,
}

/// Those that the leaf has been sent.
#[derive(Default)]
pub struct Decrees(Vec<Known>);

impl Decrees {
    /// What a hello says of them.
    pub fn digest(&self) -> u64 {
        self.0.iter().fold(0, |digest, it| digest ^ it.hash)
    }

    pub fn contains(&self, ruling: &Ruling) -> bool {
        self.0.iter().any(|it| it.subject == ruling.subject() && it.hash == ruling.hash())
    }

    /// A ruling on a post that the leaf knows always has room.
    pub fn is_news(&self, ruling: &Ruling, keyring: &Keyring) -> bool {
        match self.0.iter().find(|it| it.subject == ruling.subject()) {
            Some(known) => known.generation < ruling.generation(),
            None => {
                keyring.is_post(ruling.node()) || keyring.posts().len() < MOST_POSTS && self.0.len() < 2 * MOST_POSTS
            }
        }
    }

    pub fn revocations(&self) -> Generations {
        self.0.iter().filter(|it| !it.subject.1).map(|it| (it.subject.0, it.generation)).collect()
    }

    pub fn keep(&mut self, decree: Decree, keyring: &mut Keyring) {
        self.note(&decree.ruling);
        obey(decree, keyring);
    }

    pub fn revoke(&mut self, node: NodeId, up_to_generation: u16, keyring: &mut Keyring) {
        self.note(&Ruling::Revoke { node, up_to_generation });
        keyring.revoke(node, up_to_generation);
        keyring.forget_revoked_announcements(node);
    }

    fn note(&mut self, ruling: &Ruling) {
        let new = Known { subject: ruling.subject(), generation: ruling.generation(), hash: ruling.hash() };
        match self.0.iter_mut().find(|it| it.subject == new.subject) {
            Some(known) if known.generation < new.generation => *known = new,
            Some(_) => {}
            None => self.0.push(new),
        }
    }
}

pub fn obey(decree: Decree, keyring: &mut Keyring) {
    let node = decree.ruling.node();
    match decree.ruling {
        Ruling::Revoke { up_to_generation, .. } => keyring.revoke(node, up_to_generation),
        Ruling::Announce(_) => keyring.announce(Arc::new(decree)),
    }
    keyring.forget_revoked_announcements(node);
}
