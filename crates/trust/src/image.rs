//! A leaf's credentials, as they lie in its flash.

use alloc::vec::Vec;

use embermesh_bundle::{Location, Malformed, Reader, Wire};

use crate::Credentials;
use crate::credentials::FiledWithJoint;
use crate::keys::derive;

/// It ends in the format's version.
const MAGIC: [u8; 8] = *b"EMBLEAF1";

/// What enrolment gives a leaf.
#[derive(Clone, Debug)]
pub struct Image {
    pub credentials: Credentials,
    /// Where its alerts say that it stands.
    pub location: Option<Location>,
}

impl Image {
    /// The flash that firmware sets aside for one. It is a whole number of pages on most chips.
    pub const MOST_BYTES: usize = 4096;

    /// A store that begins with these bytes has never been used, so no task can have run. Blank flash may have been erased.
    pub const NEW_STORE: &[u8; 32] = b"embermesh: a leaf's unused store";

    /// The bytes hold the leaf's secrets.
    pub fn write(&self) -> Vec<u8> {
        let content = (self.location, FiledWithJoint(self.credentials.clone())).to_bytes();
        ((MAGIC, checksum(&content)), content).to_bytes()
    }

    /// Whatever follows the image is ignored.
    pub fn read(flash: &[u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(flash);
        if input.get() != Ok(MAGIC) {
            return Err(Malformed("no image of credentials has been flashed"));
        }
        let (sum, len): ([u8; 8], usize) = input.get()?;
        let content = input.take(len).ok().filter(|content| checksum(content) == sum);
        let (location, FiledWithJoint(credentials)) =
            Wire::from_bytes(content.ok_or(Malformed("the image is damaged"))?)?;
        Ok(Self { credentials, location })
    }
}

fn checksum(content: &[u8]) -> [u8; 8] {
    let hash = derive("embermesh 1 image", content);
    core::array::from_fn(|index| hash[index])
}
