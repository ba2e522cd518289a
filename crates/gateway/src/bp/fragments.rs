//! Cutting bundles into fragments, and joining them again (RFC 9171, 5.8 and 5.9).

use std::ops::Range;

use super::custody::CUSTODY_BLOCK;
use super::{Bundle, FragmentInfo, Type, Unacceptable};

/// What a fragment's offset, total length and payload length can add to its blocks.
const MOST_GROWTH_BYTES: usize = 3 * 9;
/// Room for the age and the custody claim, which change from one sending to the next.
const MOST_CHANGING_BYTES: usize = 64;

impl Bundle {
    /// The part of the whole payload that this bundle carries, and the length of the whole.
    pub fn span(&self) -> Result<(Range<u64>, u64), Unacceptable> {
        let len = self.payload.data.len() as u64;
        let Some(FragmentInfo { offset, total_adu_length }) = self.primary.id.fragment_info else {
            return Ok((0..len, len));
        };
        let end = offset.checked_add(len).filter(|&end| end <= total_adu_length);
        Ok((offset..end.ok_or(Unacceptable::malformed("the fragment runs past its total length"))?, total_adu_length))
    }

    /// Encodes the bundle as fragments of at most `limit_bytes`, unless that is forbidden or would be mostly headers.
    ///
    /// Each fragment gets every block, so that a security block never lacks a target.
    pub fn encode_fragments(mut self, limit_bytes: usize) -> Option<Vec<Vec<u8>>> {
        let (span, total_adu_length) = self.span().ok().filter(|_| !self.primary.flags.do_not_fragment)?;
        let payload = std::mem::take(&mut self.payload.data);
        // dtn7 names a fragment by its offset alone, so offsets that moved with the age would leave it gaps.
        let mut header = self.clone();
        let changing = header.extensions.iter_mut().filter(|it| [Type::BundleAge, CUSTODY_BLOCK].contains(&it.kind));
        changing.for_each(|block| block.data.clear());
        let header_bytes = header.encode().len() + MOST_GROWTH_BYTES + MOST_CHANGING_BYTES;
        let room = limit_bytes.checked_sub(header_bytes).filter(|&room| room >= header_bytes)?;
        let encode = |(part, offset): (&[u8], u64)| {
            self.set_fragment(Some(FragmentInfo { offset, total_adu_length }));
            self.payload.data = part.to_vec();
            self.encode()
        };
        Some(payload.chunks(room).zip(span.step_by(room)).map(encode).collect())
    }

    /// Takes the blocks of one of its fragments in place of the first's.
    pub fn take_blocks_of(&mut self, mut fragment: Self) {
        fragment.set_fragment(None);
        fragment.payload.data = std::mem::take(&mut self.payload.data);
        *self = fragment;
    }

    fn set_fragment(&mut self, fragment: Option<FragmentInfo>) {
        self.primary.flags.is_fragment = fragment.is_some();
        self.primary.id.fragment_info = fragment;
    }
}

/// Joins fragments of one bundle that come in order of offset. They may overlap. The blocks are the first's.
pub fn join(mut fragments: impl Iterator<Item = Bundle>) -> Option<Bundle> {
    let mut whole = fragments.next()?;
    let (_, total) = whole.span().ok().filter(|(span, _)| span.start == 0)?;
    for fragment in fragments {
        let overlap = whole.payload.data.len().checked_sub(fragment.span().ok()?.0.start.try_into().ok()?)?;
        whole.payload.data.extend(fragment.payload.data.get(overlap..).unwrap_or_default());
    }
    whole.set_fragment(None);
    (whole.payload.data.len() as u64 == total).then_some(whole)
}
