//! Signatures that this process knows to be good.
//!
//! A notice or certificate is shown to a node many times, and in the simulator to thousands of nodes.

use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::keys::{PublicKey, Signature};

const SLOTS_FOR_ONE_NODE: usize = 256;

/// Each claim has one slot, and pushes out whatever was there.
static SLOTS: Mutex<Vec<[u8; 32]>> = Mutex::new(Vec::new());

/// Makes room for about this many good signatures, for a process that runs many nodes. It changes no result.
pub fn remember_signatures(count: usize) {
    *slots() = vec![[0; 32]; count];
}

/// That a key signed a digest.
#[derive(Clone, Copy)]
pub(crate) struct Claim([u8; 32]);

impl Claim {
    pub fn new(key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> Self {
        Self(blake3::Hasher::new().update(&key.0).update(digest).update(&signature.0).finalize().into())
    }

    pub fn is_known(self) -> bool {
        *self.slot(&mut slots()) == self.0
    }

    pub fn remember(self) {
        *self.slot(&mut slots()) = self.0;
    }

    fn slot(self, slots: &mut Vec<[u8; 32]>) -> &mut [u8; 32] {
        slots.resize(slots.len().max(SLOTS_FOR_ONE_NODE), [0; 32]);
        let [a, b, c, d, ..] = self.0;
        let index = u32::from_le_bytes([a, b, c, d]) as usize % slots.len();
        &mut slots[index]
    }
}

fn slots() -> MutexGuard<'static, Vec<[u8; 32]>> {
    SLOTS.lock().unwrap_or_else(PoisonError::into_inner)
}
