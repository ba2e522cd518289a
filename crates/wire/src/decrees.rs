//! How neighbours find which decrees, and which pages of the list of revoked keys, one of them lacks.

use alloc::vec::Vec;

use embermesh_bundle::wire_struct;

/// What the sender has of the decrees whose keys begin with the `depth` hexadecimal digits of `prefix`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecreeSums {
    pub depth: u8,
    pub prefix: u64,
    /// For each next digit. Zero stands for none.
    pub sums: Vec<u32>,
}
wire_struct!(DecreeSums { depth, prefix, sums });

pub type PageName = [u8; 8];

/// A page's name, and for a post a digest of the rotated keys on it that the sender knows to be revoked. Zero is for none.
pub type PageOffer = (PageName, u32);
