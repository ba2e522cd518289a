//! A microcontroller has no identity keys. A leaf speaks only with posts, and the two have each other's certificates.

use crate::{Identity, PairKey};

#[derive(Clone)]
pub enum IdentityKeys {}

impl IdentityKeys {
    pub fn to(&self, _: Identity, _: u16) -> Option<PairKey> {
        match *self {}
    }

    pub fn from(&self, _: Identity, _: u16) -> Option<PairKey> {
        match *self {}
    }
}
