//! BPSec between the gateway and one peer, with the two contexts of RFC 9173.

use std::fmt;

use hardy_bpv7::block::BibCoverage;
use hardy_bpv7::bpsec::key::{Key, KeySet, KeySource, Operation};
use hardy_bpv7::bpsec::rfc9173::ScopeFlags;
use hardy_bpv7::bpsec::{encryptor, signer};
use hardy_bpv7::bundle::ParsedBundle;
use hardy_bpv7::crc::CrcType;

use super::{Block, Bundle, Eid, PAYLOAD_NUMBER, ReasonCode, Type, Unacceptable, integrity};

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

/// It withholds the integrity key, so that the library checks no signature.
impl KeySource for Keys {
    fn key(&self, _: &Eid, operations: &[Operation]) -> Option<&Key> {
        self.confidentiality.as_ref().filter(|_| !operations.contains(&Operation::Verify))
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
        let covered = |block: &Block| block.is_protected().then_some(block.number);
        let targets: Vec<_> = bundle.extensions.iter().chain([&bundle.payload]).filter_map(covered).collect();
        let mut encrypted_by = Vec::new();
        if self.confidentiality.is_some() {
            encrypted_by.extend(bundle.extensions.extract_if(.., |block| block.kind == Type::BlockSecurity));
            for block in bundle.extensions.iter_mut().chain([&mut bundle.payload]).filter(|block| block.encrypted) {
                block.data = parsed.block_data(block.number, &bytes, self).map_err(failed)?.as_ref().to_vec();
            }
        }
        if let Some(key) = &self.integrity {
            // The peer's encryption vouches for a third node's signature, which is for a later node to check.
            let is_passing = |block: &Block| {
                block.encrypted && encrypted_by.iter().all(|other| security_source(other) != security_source(block))
            };
            let checked = bundle.extensions.extract_if(.., |it| it.kind == Type::BlockIntegrity && !is_passing(it));
            let checked: Vec<_> = checked.map(|block| block.number).collect();
            for (&number, block) in &parsed.blocks {
                let is_due = match block.bib {
                    BibCoverage::Some(by) => checked.contains(&by),
                    BibCoverage::Maybe => true,
                    BibCoverage::None => false,
                };
                if is_due && integrity::verify(&parsed, &bytes, number, key, self).is_none() {
                    return Err(Unacceptable::new(ReasonCode::FailedSecurityOperation, "its signature is wrong"));
                }
            }
        }
        // Decoding works out afresh which blocks are still covered.
        let mut bundle = Bundle::decode(&bundle.encode())?;

        // RFC 9173, 3.8.2 and 4.8.2: a block that gave up its CRC for protection has one again when that ends.
        let restore = |crc: &mut u64| {
            if CrcType::from(*crc) == CrcType::None {
                *crc = CrcType::CRC32_CASTAGNOLI.into();
            }
        };
        let was_signed = matches!(parsed.blocks[&0].bib, BibCoverage::Some(_));
        if was_signed && !bundle.has_security_blocks() {
            restore(&mut bundle.primary.crc);
        }
        let blocks = bundle.extensions.iter_mut().chain([&mut bundle.payload]);
        blocks.filter(|it| targets.contains(&it.number) && !it.is_protected()).for_each(|it| restore(&mut it.crc));
        Ok(bundle)
    }

    /// Signs the payload and then encrypts it, binding both to the primary block.
    ///
    /// A block can have only one signature. One that is there already will do if it is under the same key, or if
    /// the payload is to be encrypted, which also authenticates it.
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
        let is_under = |key| integrity::verify(&parse(&bytes).ok()?, &bytes, PAYLOAD_NUMBER, key, self);
        let is_signed_enough = bundle.payload.signed
            && (self.confidentiality.is_some() || self.integrity.as_ref().and_then(is_under).is_some());
        if let Some(key) = self.integrity.as_ref().filter(|_| !is_signed_enough) {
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

/// The node that added a security block, as it is encoded. It follows the targets, the context and the flags.
fn security_source(block: &Block) -> Option<&[u8]> {
    let after = |offset: usize| Some(offset + hardy_cbor::decode::skip_value(&block.data[offset..], 4).ok()?.1);
    let start = after(after(after(0)?)?)?;
    Some(&block.data[start..after(start)?])
}
