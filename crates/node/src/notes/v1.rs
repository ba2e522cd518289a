//! The notes of version 1 (release 0.2.0) whose layouts are no longer written.
//!
//! A released tag keeps its layout for ever. To change a note, give it a new tag in [`Note`], and add the old tag to
//! [`read`], with a copy here of any type that changes. An old note stays on disk until its owner next writes it.

use embermesh_bundle::{Malformed, Reader, Wire};

use super::Note;
use crate::clock::Stamp;
use crate::inbox::Issuer;
use crate::keys::{KeyBatch, decode_keys};
use crate::outbox::Awaited;
use crate::piece::Retried;

pub const LAST_TAG: u8 = 24;
/// The tags that count toward the census. It is a sum over the bytes on disk, whatever they are read as.
pub const IN_CENSUS: [u8; 5] = [3, 7, 8, 9, 10];

/// Today's note for a stored one. One that is needed no more becomes a [`Note::Placeholder`], which a start erases.
pub fn read(bytes: &[u8]) -> Result<Note, Malformed> {
    Ok(match bytes {
        [5, rest @ ..] => {
            let mut input = Reader::new(rest);
            let ((steady_ms, _commit), (earlier, latest)): ((_, u8), (u8, u8)) = input.get()?;
            let keys = decode_keys::<([u8; 10], [u8; 2])>(&mut input, usize::from(earlier) + usize::from(latest))?;
            let keys = keys.into_iter().map(|((start_of_digest, _), keyed)| (start_of_digest, keyed)).collect();
            Note::Keys(KeyBatch { steady_ms, keys })
        }
        [6, rest @ ..] => {
            let ((id, pieces), ((stamp, lifetime_ms), (_mark, told))): (_, (_, (Option<[u8; 8]>, _))) =
                Wire::from_bytes(rest)?;
            Note::Awaited(Awaited { id, pieces, stamp, lifetime_ms, retried: Retried::default(), told })
        }
        [8, rest @ ..] => {
            let ((node, epoch), (_first_task, _uptime_s)): (_, (Stamp, u32)) = Wire::from_bytes(rest)?;
            Note::Issuer(Issuer { node, epoch, earlier: Vec::new() })
        }
        // Tag 17 held the marks by which a destination guessed at retries.
        [16] | [17, ..] => Note::Placeholder,
        _ => Note::from_bytes(bytes)?,
    })
}
