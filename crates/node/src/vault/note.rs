//! What the vault needs to know of a note. Each kind is declared by the part that writes it.

use embermesh_bundle::{Malformed, Wire};

/// A kind of note. It is stored as its tag and then its [`Wire`] form, and a released tag keeps its layout for ever.
pub trait Note: Wire {
    const TAG: u8;
    /// Whether a message could be delivered wrongly without it. The vault keeps a checksum of all such notes.
    const IS_VITAL: bool = false;

    /// The latest steady time in it, which the next start's clock must begin after.
    fn steady_ms(&self) -> Option<u64> {
        None
    }

    fn to_record(&self) -> Vec<u8> {
        let mut record = vec![Self::TAG];
        self.encode(&mut record);
        record
    }

    fn from_record(record: &[u8]) -> Result<Self, Malformed> {
        Self::from_bytes(record.strip_prefix(&[Self::TAG]).ok_or(Malformed("another kind of note"))?)
    }
}

/// A note of any kind, ready to be written.
pub struct Encoded {
    pub(super) record: Vec<u8>,
    pub(super) is_vital: bool,
}

impl Encoded {
    pub fn record_bytes(&self) -> usize {
        self.record.len()
    }
}

impl<N: Note> From<&N> for Encoded {
    fn from(note: &N) -> Self {
        Self { record: note.to_record(), is_vital: N::IS_VITAL }
    }
}

/// What a vital note adds to the checksum.
pub fn fingerprint(record: &[u8]) -> u32 {
    blake3::hash(record).as_bytes()[..4].iter().fold(0, |bits, &byte| bits << 8 | u32::from(byte))
}
