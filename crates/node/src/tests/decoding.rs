//! Whatever bytes come from the air or the disk, no decoder panics.

use crate::notes::AnyNote;
use embermesh_bundle::{Reader, Wire};
use embermesh_vault::StoredPiece;
use embermesh_wire::control::Control;
use embermesh_wire::{Record, RunReader};
use proptest::prelude::*;

proptest! {
    /// Small bytes are the valid tags, flags and counts, so they lead furthest in.
    #[test]
    fn any_bytes_decode_or_are_refused(bytes in prop::collection::vec(prop_oneof![4 => 0..16u8, 1 => any::<u8>()], 0..200)) {
        if let Ok(record) = Reader::new(&bytes).get::<Record>() {
            prop_assert_eq!(Record::from_bytes(&record.to_bytes()), Ok(record));
        }
        let mut run = RunReader::new(Reader::new(&bytes));
        while let Ok(Some((piece, _))) = run.next_piece() {
            prop_assert!(piece.head.message(piece.seq).contains(&piece.seq));
        }
        _ = (Control::from_bytes(&bytes), AnyNote::from_bytes(&bytes), StoredPiece::decode(&bytes));
    }
}
