//! From untrusted bytes to a [`Bundle`].

use hardy_bpv7::block::BibCoverage;
use hardy_bpv7::bpsec::key::KeySet;
use hardy_bpv7::bundle::ParsedBundle;
use hardy_cbor::decode::{self, Head, Marker};

use super::{Block, Bundle, PAYLOAD_NUMBER, Primary, Unacceptable};

/// The most blocks in a bundle, with the primary block and the payload.
pub const MAX_BLOCKS: usize = 64;
/// The most bytes of a bundle before its payload.
pub const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_NESTING: usize = 8;
/// After the payload's bytes come at most a CRC-32, its head, and the end of the array.
const MAX_TRAILER_BYTES: u64 = 6;

impl Bundle {
    /// Checks the structure and the CRCs. It looks at no clock and verifies no security block.
    pub fn decode(bytes: &[u8]) -> Result<Self, Unacceptable> {
        check_limits(bytes)?;
        let parsed = ParsedBundle::parse_with_keys(bytes, &KeySet::EMPTY)?.bundle;
        let mut in_order: Vec<_> = parsed.blocks.iter().collect();
        in_order.sort_by_key(|(_, block)| block.extent.start);
        let [(_, primary), extensions @ .., (_, payload)] = &in_order[..] else {
            return Err(Unacceptable::malformed("the bundle has no payload"));
        };
        let convert = |number, block: &hardy_bpv7::block::Block| {
            // The parser gives no position for data that came in chunks, which RFC 9171 forbids.
            let data = block.payload(bytes).filter(|_| block.data.start > 0);
            Ok::<_, Unacceptable>(Block {
                kind: block.block_type,
                flags: block.flags.clone(),
                data: data.ok_or(Unacceptable::malformed("a block has no definite length"))?.to_vec(),
                number,
                crc: block.crc_type.into(),
                signed: matches!(block.bib, BibCoverage::Some(_)),
                encrypted: block.bcb.is_some(),
            })
        };
        Ok(Self {
            extensions: extensions.iter().map(|&(&number, block)| convert(number, block)).collect::<Result<_, _>>()?,
            payload: convert(PAYLOAD_NUMBER, payload)?,
            primary: Primary {
                original_fields: original_fields(&bytes[primary.extent.clone()])?,
                crc: parsed.crc_type.into(),
                id: parsed.id,
                flags: parsed.flags,
                destination: parsed.destination,
                report_to: parsed.report_to,
                lifetime: parsed.lifetime,
            },
        })
    }
}

/// The parser allocates for every block, tag and chunk, so all but the payload's bytes must be small.
fn check_limits(bytes: &[u8]) -> Result<(), Unacceptable> {
    let beyond_limits = |_| Unacceptable::malformed("the blocks before the payload are malformed, deep or too long");
    let mut rest = &bytes[..bytes.len().min(MAX_HEADER_BYTES)];
    let header_len = rest.len();
    take_head(&mut rest)?;
    for _ in 1..MAX_BLOCKS {
        rest = &rest[decode::skip_value(rest, MAX_NESTING).map_err(beyond_limits)?.1..];
        let mut block = rest;
        take_head(&mut block)?;
        if matches!(take_head(&mut block)?, Marker::UnsignedInteger(1)) {
            // Its number, flags and CRC type come before its data.
            (0..3).try_for_each(|_| take_head(&mut block).map(drop))?;
            let data = take_head(&mut block)?;
            let left = (bytes.len() - (header_len - block.len())) as u64;
            return match data {
                Marker::Bytes(Some(len)) if len <= left && left - len <= MAX_TRAILER_BYTES => Ok(()),
                _ => Err(Unacceptable::malformed("the payload does not end where the bundle does")),
            };
        }
    }
    Err(Unacceptable::malformed(format!("the bundle has more than {MAX_BLOCKS} blocks")))
}

fn take_head(bytes: &mut &[u8]) -> Result<Marker, Unacceptable> {
    let (head, len) = decode::parse::<(Head, usize)>(bytes)?;
    *bytes = &bytes[len..];
    Ok(head.marker)
}

fn original_fields(primary: &[u8]) -> Result<Vec<u8>, Unacceptable> {
    let extent = decode::parse_array(primary, |fields, _, _| {
        let mut skip =
            |count| (0..count).try_for_each(|_| fields.skip_value(MAX_NESTING).map(drop)).map(|()| fields.offset());
        // Version, flags and CRC type; then three endpoints, the timestamp and the lifetime.
        let extent = skip(3)?..skip(5)?;
        fields.skip_to_end(MAX_NESTING).map(|_| extent)
    })?;
    Ok(primary[extent.0].to_vec())
}
