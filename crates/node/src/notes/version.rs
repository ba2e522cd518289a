//! Whether this release can read a store.

use embermesh_bundle::{Malformed, NodeId, Reader};
use embermesh_store::Store;
use embermesh_vault::StoredPiece;

use super::start::OwnerNote;
use super::{AnyNote, FORMAT_VERSION, v1};
use crate::OpenError;

/// Every version's enrolment mark begins with this tag, and then the version.
const MARK_TAG: u8 = 1;

/// What the records of a store have shown so far.
#[derive(Default)]
pub struct Survey {
    version: Option<u16>,
    unreadable: Option<Malformed>,
}

impl Survey {
    /// Takes in a record, and the result of decoding it.
    pub fn note<T>(&mut self, bytes: &[u8], decoded: Result<T, Malformed>) -> Option<T> {
        if let Ok((MARK_TAG, version)) = Reader::new(bytes).get() {
            self.version = self.version.max(Some(version));
        }
        decoded.inspect_err(|&error| self.unreadable = Some(error)).ok()
    }

    /// The store's version, if all of it can be read.
    pub fn verdict(self) -> Result<u16, OpenError> {
        match (self.version.unwrap_or(FORMAT_VERSION), self.unreadable) {
            (found, _) if found > FORMAT_VERSION => Err(OpenError::Version { found }),
            // Releases 0.1.0 and 0.2.0 both called their formats 1.
            (1, Some(_)) => Err(OpenError::TooOld),
            (_, Some(error)) => Err(OpenError::Unreadable(error)),
            (version, None) => Ok(version),
        }
    }
}

/// Fails as opening the node `me` would on a store that it cannot read or that is another's, and changes nothing.
pub fn check_store(store: &mut dyn Store, me: NodeId) -> Result<(), OpenError> {
    let (mut survey, mut stranger) = (Survey::default(), None);
    store.scan(&mut |_, bytes| {
        if StoredPiece::is_one(bytes) {
            survey.note(bytes, StoredPiece::decode(bytes));
        } else if let Some(AnyNote::Owner(OwnerNote(owner))) = survey.note(bytes, v1::read(bytes)) {
            stranger = stranger.or(Some(owner).filter(|&owner| owner != me));
        }
    });
    survey.verdict()?;
    stranger.map_or(Ok(()), |owner| Err(OpenError::WrongOwner { owner }))
}
