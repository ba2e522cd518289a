//! What the vault needs to know of a note. Each kind is declared by the part that writes it.

use embermesh_bundle::{Malformed, Reader, Wire, wire_struct};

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
        let mut record = Vec::with_capacity(64);
        record.push(Self::TAG);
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
    pub fn record(&self) -> &[u8] {
        &self.record
    }
}

impl<N: Note> From<&N> for Encoded {
    fn from(note: &N) -> Self {
        Self { record: note.to_record(), is_vital: N::IS_VITAL }
    }
}

/// One or more kinds of note, for a reader that does not know which it will find. See [`note_kinds!`](crate::note_kinds).
pub trait NoteKinds: Sized {
    fn tags() -> Vec<u8>;
    /// Reads what follows `tag`, unless that is the tag of none of these kinds.
    fn decode_tagged(tag: u8, input: &mut Reader) -> Option<Result<Self, Malformed>>;
    fn encoded(&self) -> Encoded;
    /// See [`Note::steady_ms`].
    fn latest_ms(&self) -> Option<u64>;
    /// See [`Note::IS_VITAL`].
    fn is_vital(&self) -> bool;
}

impl<N: Note> NoteKinds for N {
    fn tags() -> Vec<u8> {
        vec![N::TAG]
    }

    fn decode_tagged(tag: u8, input: &mut Reader) -> Option<Result<Self, Malformed>> {
        (tag == N::TAG).then(|| input.get())
    }

    fn encoded(&self) -> Encoded {
        self.into()
    }

    fn latest_ms(&self) -> Option<u64> {
        self.steady_ms()
    }

    fn is_vital(&self) -> bool {
        N::IS_VITAL
    }
}

/// Declares an enum of the notes that one part recovers at a start. Each variant holds a [`Note`], or another such enum.
#[macro_export]
macro_rules! note_kinds {
    ($(#[$meta:meta])* $vis:vis enum $name:ident { $($variant:ident($kind:ty)),* $(,)? }) => {
        $(#[$meta])*
        #[derive(Debug)]
        $vis enum $name {
            $($variant($kind)),*
        }

        impl $crate::NoteKinds for $name {
            fn tags() -> Vec<u8> {
                [$(<$kind as $crate::NoteKinds>::tags()),*].concat()
            }

            fn decode_tagged(
                tag: u8,
                input: &mut embermesh_bundle::Reader,
            ) -> Option<Result<Self, embermesh_bundle::Malformed>> {
                None$(.or_else(|| Some(<$kind as $crate::NoteKinds>::decode_tagged(tag, input)?.map(Self::$variant))))*
            }

            fn encoded(&self) -> $crate::Encoded {
                match self { $(Self::$variant(note) => $crate::NoteKinds::encoded(note)),* }
            }

            fn latest_ms(&self) -> Option<u64> {
                match self { $(Self::$variant(note) => $crate::NoteKinds::latest_ms(note)),* }
            }

            fn is_vital(&self) -> bool {
                match self { $(Self::$variant(note) => $crate::NoteKinds::is_vital(note)),* }
            }
        }
    };
}

/// The sum of the vital notes' fingerprints, which shows when damage has taken both copies of one.
#[derive(Clone, Debug)]
pub struct Checksum(pub u32);
wire_struct!(Checksum { 0 });

impl Note for Checksum {
    const TAG: u8 = 14;
}

/// What a vital note adds to the checksum.
pub fn fingerprint(record: &[u8]) -> u32 {
    blake3::hash(record).as_bytes()[..4].iter().fold(0, |bits, &byte| bits << 8 | u32::from(byte))
}
