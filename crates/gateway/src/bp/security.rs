//! BPSec between the gateway and one peer, with the two contexts of RFC 9173.

use std::fmt;

use hardy_bpv7::bpsec::key::{Key, KeySet, KeySource, Operation};
use hardy_bpv7::bpsec::rfc9173::ScopeFlags;
use hardy_bpv7::bpsec::{encryptor, signer};
use hardy_bpv7::bundle::ParsedBundle;
use hardy_bpv7::crc::CrcType;

use super::{Bundle, Eid, PAYLOAD_NUMBER, ReasonCode, Type, Unacceptable};

/// The keys shared with a peer. With neither, security blocks pass through untouched.
#[derive(Default)]
pub struct Keys {
    /// For HMAC-SHA2 integrity blocks.
    pub integrity: Option<Key>,
    /// For AES-GCM confidentiality blocks.
    pub confidentiality: Option<Key>,
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}

impl KeySource for Keys {
    fn key(&self, _: &Eid, operations: &[Operation]) -> Option<&Key> {
        if operations.contains(&Operation::Verify) { &self.integrity } else { &self.confidentiality }.as_ref()
    }
}

impl Keys {
    pub fn is_empty(&self) -> bool {
        self.integrity.is_none() && self.confidentiality.is_none()
    }

    /// Requires the payload to be protected, then verifies, decrypts and removes the blocks that these keys are for.
    pub fn open(&self, mut bundle: Bundle) -> Result<Bundle, Unacceptable> {
        if self.is_empty() {
            return Ok(bundle);
        }
        // AES-GCM also authenticates, so an encrypted payload needs no integrity block.
        let (needed, present) = match self.confidentiality {
            Some(_) => ("encrypted", bundle.payload.encrypted),
            None => ("signed", bundle.payload.signed),
        };
        if !present {
            return Err(Unacceptable::new(
                ReasonCode::MissingSecurityOperation,
                format!("the payload is not {needed}"),
            ));
        }
        let failed = |error| Unacceptable::new(ReasonCode::FailedSecurityOperation, error);
        let bytes = bundle.encode();
        let parsed = ParsedBundle::parse_with_keys(&bytes, self).map_err(failed)?.bundle;
        if self.integrity.is_some() {
            parsed.blocks.keys().try_for_each(|&it| parsed.verify_block(it, &bytes, self).map(drop)).map_err(failed)?;
            bundle.extensions.retain(|block| block.kind != Type::BlockIntegrity);
            // The primary block may have had a signature in place of a CRC.
            bundle.primary.crc = CrcType::CRC32_CASTAGNOLI.into();
        }
        if self.confidentiality.is_some() {
            bundle.extensions.retain(|block| block.kind != Type::BlockSecurity);
            for block in bundle.extensions.iter_mut().chain([&mut bundle.payload]).filter(|block| block.encrypted) {
                block.data = parsed.block_data(block.number, &bytes, self).map_err(failed)?.as_ref().to_vec();
            }
        }
        // Decoding works out afresh which blocks are still covered.
        Bundle::decode(&bundle.encode())
    }

    /// Signs the payload and then encrypts it, binding both to the primary block.
    pub fn protect(&self, bundle: Bundle, source: &Eid) -> Result<Bundle, Unacceptable> {
        if self.is_empty() {
            return Ok(bundle);
        }
        // The library's errors can quote the key, so none is passed on.
        let cannot = |verb| {
            let why = format!("cannot {verb} it: it is a fragment or already protected, or the key does not suit");
            Unacceptable::new(ReasonCode::ConflictingSecurityOperation, why)
        };
        let parse = |bytes: &[u8]| ParsedBundle::parse_with_keys(bytes, &KeySet::EMPTY).map(|parsed| parsed.bundle);
        let mut bytes = bundle.encode().into_boxed_slice();
        if let Some(key) = &self.integrity {
            let (parsed, context) = (parse(&bytes)?, signer::Context::HMAC_SHA2(ScopeFlags::default()));
            let signing = signer::Signer::new(&parsed, &bytes).sign_block(PAYLOAD_NUMBER, context, source.clone(), key);
            bytes = signing.ok().and_then(|signing| signing.rebuild().ok()).ok_or_else(|| cannot("sign"))?;
        }
        if let Some(key) = &self.confidentiality {
            let (parsed, context) = (parse(&bytes)?, encryptor::Context::AES_GCM(ScopeFlags::default()));
            let encryptor = encryptor::Encryptor::new(&parsed, &bytes);
            let sealing = encryptor.encrypt_block(PAYLOAD_NUMBER, context, source.clone(), key);
            bytes = sealing.ok().and_then(|sealing| sealing.rebuild().ok()).ok_or_else(|| cannot("encrypt"))?;
        }
        Bundle::decode(&bytes)
    }
}
