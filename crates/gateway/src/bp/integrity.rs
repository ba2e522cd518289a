//! Checks a signature (RFC 9173, 3.7). `hardy-bpv7` could, but the time that its comparison takes shows how much of a
//! forged one is right.

use aes_kw::cipher::KeyInit;
use aes_kw::{KwAes128, KwAes192, KwAes256};
use hardy_bpv7::block::BibCoverage;
use hardy_bpv7::bpsec::bib::{Operation, OperationSet};
use hardy_bpv7::bpsec::key::{self, Key, KeyAlgorithm, KeySource};
use hardy_bpv7::bpsec::rfc9173::ScopeFlags;
use hardy_bpv7::bundle::Bundle;
use hardy_bpv7::crc::CrcType;
use hardy_cbor::encode::{Bytes, Encoder, Raw};
use ring::hmac;

const PRIMARY_NUMBER: u64 = 0;
const WRAPPING_BYTES: usize = 8;

/// `None` unless the block has a good signature under `key`. `decryption` opens whatever is encrypted.
pub fn verify(bundle: &Bundle, bytes: &[u8], number: u64, key: &Key, decryption: &impl KeySource) -> Option<()> {
    let data = |number| bundle.block_data(number, bytes, decryption).ok();
    let target = bundle.blocks.get(&number)?;
    let BibCoverage::Some(signed_by) = target.bib else { return None };
    let operations: OperationSet = hardy_cbor::decode::parse(data(signed_by)?.as_ref()).ok()?;
    let Operation::HMAC_SHA2(operation) = operations.operations().get(&number)? else { return None };
    let is_primary = number == PRIMARY_NUMBER;
    // RFC 9172, 3.8.
    (is_primary || target.crc_type == CrcType::None).then_some(())?;

    let scope = ScopeFlags { unrecognised: None, ..operation.parameters.flags };
    let mut text = Encoder::new();
    text.emit(&scope);
    if scope.include_primary_block && !is_primary {
        text.emit(&Raw(data(PRIMARY_NUMBER)?.as_ref()));
    }
    let headers = [(number, scope.include_target_header && !is_primary), (signed_by, scope.include_security_header)];
    for (number, _) in headers.into_iter().filter(|&(_, is_covered)| is_covered) {
        let block = bundle.blocks.get(&number)?;
        text.emit(&block.block_type);
        text.emit(&number);
        text.emit(&block.flags);
    }
    text.emit(&Bytes(data(number)?.as_ref()));

    let key::Type::OctetSequence { key: secret } = &key.key_type else { return None };
    let secret = operation.parameters.key.as_ref().map_or(Some(secret.to_vec()), |wrapped| unwrap(secret, wrapped))?;
    hmac::verify(&hmac::Key::new(algorithm_of(key), &secret), &text.build(), &operation.results.0).ok()
}

fn algorithm_of(key: &Key) -> hmac::Algorithm {
    use KeyAlgorithm::*;
    match key.key_algorithm {
        Some(HS256 | HS256_A128KW | HS256_A192KW | HS256_A256KW) => hmac::HMAC_SHA256,
        Some(HS512 | HS512_A128KW | HS512_A192KW | HS512_A256KW) => hmac::HMAC_SHA512,
        _ => hmac::HMAC_SHA384,
    }
}

fn unwrap(secret: &[u8], wrapped: &[u8]) -> Option<Vec<u8>> {
    let mut key = vec![0; wrapped.len().checked_sub(WRAPPING_BYTES).filter(|&len| len >= 2 * WRAPPING_BYTES)?];
    match secret.len() {
        16 => KwAes128::new_from_slice(secret).ok()?.unwrap_key(wrapped, &mut key).ok()?,
        24 => KwAes192::new_from_slice(secret).ok()?.unwrap_key(wrapped, &mut key).ok()?,
        _ => KwAes256::new_from_slice(secret).ok()?.unwrap_key(wrapped, &mut key).ok()?,
    };
    Some(key)
}
