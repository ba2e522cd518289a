//! Who is in the fleet, and how nodes prove it to each other.
//!
//! An offline [`Authority`] signs a [`Certificate`] for each node and hands it [`Credentials`]. Each node has one
//! Ed25519 key, which it also uses in X25519 form for key exchange. Later changes travel as [`Decree`]s.

#![cfg_attr(not(feature = "std"), no_std)]
// Some of what makes credentials and lists is called only by the authority and the files.
#![cfg_attr(not(feature = "std"), allow(dead_code))]

extern crate alloc;

#[cfg(feature = "std")]
mod authority;
mod certificate;
mod cipher;
mod credentials;
mod decree;
#[cfg(feature = "std")]
mod draft;
#[cfg(feature = "std")]
mod file;
#[cfg_attr(not(feature = "std"), path = "no_identity.rs")]
mod identity;
mod image;
mod joint;
mod keys;
mod revocations;
mod roster;
#[cfg(feature = "std")]
mod verified;

#[cfg(feature = "std")]
pub use authority::Authority;
pub use certificate::{Certificate, Identity};
pub use cipher::{CIPHER_TAG_BYTES, FlowKey};
pub use credentials::Credentials;
pub use decree::{Decree, DecreeFile, Ruling};
#[cfg(feature = "std")]
pub use draft::Draft;
#[cfg(feature = "std")]
pub use file::{FileError, FileProblem, ensure_private, read_secret};
pub use identity::IdentityKeys;
pub use image::Image;
pub use keys::{PairKey, Signature, Tag};
pub use revocations::{Generations, RevocationPage, Revocations};
pub use roster::Roster;
#[cfg(feature = "std")]
pub use verified::remember_signatures;
