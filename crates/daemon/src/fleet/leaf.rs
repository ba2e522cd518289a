//! A leaf's folder, which holds what is to be flashed onto its board.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use embermesh_bundle::Location;
use embermesh_trust::{Credentials, Decree, Draft, Image, Ruling};

use super::{Member, replace_file};

pub const LEAFS_CREDENTIALS: &str = "credentials.bin";
pub const LEAFS_STORE: &str = "store.bin";

/// A leaf knows only posts, so it is given no other revocations.
pub(super) fn write_image(
    folder: &Path,
    member: &Member,
    credentials: Credentials,
    revocations: &[Decree],
) -> Result<()> {
    let is_of_a_post =
        |it: &&Decree| matches!(it.ruling, Ruling::Revoke { node, .. } if credentials.known(node).is_some());
    let decrees = revocations.iter().filter(is_of_a_post).cloned().collect();
    let location = member.position.map(|at| Location::new(at.latitude, at.longitude));
    let (image, path) =
        (Image { credentials: credentials.with_decrees(decrees), location }.write(), folder.join(LEAFS_CREDENTIALS));
    ensure!(
        image.len() <= Image::MOST_BYTES,
        "leaf {} has room for {} bytes of credentials, and the keys of this fleet's posts take {}",
        member.node,
        Image::MOST_BYTES,
        image.len()
    );
    Draft::holding(&path, 0o600, &image).and_then(Draft::keep).with_context(|| path.display().to_string())
}

pub(super) fn write_store(folder: &Path) -> Result<()> {
    replace_file(&folder.join(LEAFS_STORE), Image::NEW_STORE)
}

/// A successor must begin on blank flash, so that it knows that tasks may have run before it.
pub(super) fn remove_store(folder: &Path) -> Result<()> {
    let path = folder.join(LEAFS_STORE);
    match fs::remove_file(&path) {
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause).with_context(|| path.display().to_string()),
        _ => Ok(()),
    }
}
