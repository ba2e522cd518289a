//! The joint key, which all posts hold. Messages for any post are sealed for it, and their receipts are signed with it.
//!
//! It is certified as node 0, so it is announced, rotated and revoked as a node's key is. A relay of release 0.4.0 takes it
//! for a device's, and so can check those receipts.

use alloc::vec::Vec;

use embermesh_bundle::wire_struct;

use crate::Certificate;
use crate::keys::Secret;

/// As much of the joint key as one node is given.
#[derive(Clone)]
pub(crate) struct Joint {
    pub certificate: Certificate,
    /// One for each generation, newest first. Only a post has any.
    pub secrets: Vec<Secret>,
}
wire_struct!(Joint { certificate, secrets });
