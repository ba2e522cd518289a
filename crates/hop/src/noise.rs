//! One end of a Noise handshake of two messages.
//!
//! The fleet key comes first in it (`psk0`), so an outsider learns no identity and costs no Diffie-Hellman.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::HandshakeState;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

const STRANGERS: &str = "Noise_IXpsk0_25519_ChaChaPoly_SHA256";
const ACQUAINTED: &str = "Noise_KKpsk0_25519_ChaChaPoly_SHA256";
/// Each message fits the smallest MTU, after a first byte.
const LONGEST_MESSAGE: usize = 239;

#[derive(Clone, Copy)]
pub struct Secrets {
    pub exchange_secret: [u8; 32],
    pub fleet_key: [u8; 32],
}

pub struct Noise {
    state: HandshakeState,
    is_offering: bool,
}

impl Noise {
    /// Without `their_key`, the messages carry both ends' keys.
    pub fn new(
        secrets: &Secrets,
        their_key: Option<&[u8; 32]>,
        prologue: &[u8],
        is_offering: bool,
        dice: &mut ChaCha20Rng,
    ) -> Self {
        let resolver = Box::new(Seeded(ChaCha20Rng::from_rng(dice)));
        let build = || {
            let builder = match their_key {
                Some(key) => snow::Builder::with_resolver(ACQUAINTED.parse()?, resolver).remote_public_key(key)?,
                None => snow::Builder::with_resolver(STRANGERS.parse()?, resolver),
            };
            let builder = builder.local_private_key(&secrets.exchange_secret)?;
            let builder = builder.psk(0, &secrets.fleet_key)?.prologue(prologue)?;
            if is_offering { builder.build_initiator() } else { builder.build_responder() }
        };
        Self { state: build().expect("the pattern and the lengths of the keys are fixed"), is_offering }
    }

    pub fn write(&mut self, payload: &[u8]) -> Vec<u8> {
        let mut message = vec![0; LONGEST_MESSAGE];
        let len = self.state.write_message(payload, &mut message);
        message.truncate(len.expect("a certificate fits the smallest MTU"));
        message
    }

    /// Returns the payload. A message that is not genuine changes nothing.
    pub fn read(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        let mut payload = (message.len() <= LONGEST_MESSAGE).then(|| vec![0; LONGEST_MESSAGE])?;
        let len = self.state.read_message(message, &mut payload).ok()?;
        payload.truncate(len);
        Some(payload)
    }

    pub fn their_key(&self) -> Option<&[u8]> {
        self.state.get_remote_static()
    }

    /// After both messages: the secrets under which this end sends and receives.
    pub fn split(&mut self) -> [[u8; 32]; 2] {
        let (offerers, answerers) = self.state.dangerously_get_raw_split();
        if self.is_offering { [offerers, answerers] } else { [answerers, offerers] }
    }
}

/// Snow's own primitives, with randomness from the caller's seed so that a simulation repeats.
#[derive(Clone)]
struct Seeded(ChaCha20Rng);

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}
