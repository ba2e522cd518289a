//! A leaf's folder, which holds what is to be flashed onto its board.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use embermesh_bundle::{Location, Wire};
use embermesh_trust::{Authority, Certificate, Credentials, Draft, Image};

use super::{Member, Register, replace_file};

pub const LEAFS_CREDENTIALS: &str = "credentials.bin";
pub const LEAFS_STORE: &str = "store.bin";

/// Fails if the posts' newest keys alone do not fit. Their earlier keys make way as far as is needed, first those that are
/// revoked and then the longest replaced.
pub(super) fn image(authority: &Authority, member: &Member, register: &Register) -> Result<Vec<u8>> {
    let enrol = |roster| authority.enrol(member.node, member.role, member.issuer, member.generation, roster);
    let whole = enrol(&register.roster);
    // A leaf knows only posts, so it is given no other revocations.
    let decrees = Vec::from_iter(register.revocations.iter().filter(|it| whole.known(it.ruling.node()).is_some()));
    let location = member.position.map(|at| Location::new(at.latitude, at.longitude));
    let write = |credentials: &Credentials| {
        Image { credentials: credentials.with_decrees(decrees.iter().copied().cloned().collect()), location }.write()
    };
    let is_revoked = |key: &Certificate| {
        decrees.iter().any(|it| it.ruling.node() == key.node && it.ruling.generation() >= key.generation)
    };
    let times_replaced = |key: &Certificate| whole.known(key.node).map_or(0, |new| new.generation - key.generation);
    let (mut earlier, newest): (Vec<_>, Vec<_>) = whole.roster().iter().partition(|key| times_replaced(key) > 0);
    earlier.sort_by_key(|key| (is_revoked(key), times_replaced(key)));
    let mut bytes = write(&whole).len();
    while bytes > Image::MOST_BYTES
        && let Some(key) = earlier.pop()
    {
        bytes -= key.to_bytes().len();
    }
    let roster = earlier.into_iter().chain(newest).chain([whole.certificate()]).cloned().collect();
    let image = write(&enrol(&roster));
    ensure!(
        image.len() <= Image::MOST_BYTES,
        "leaf {} has room for {} bytes of credentials, and the keys of this fleet's posts take {}",
        member.node,
        Image::MOST_BYTES,
        image.len()
    );
    Ok(image)
}

pub(super) fn write_image(folder: &Path, image: &[u8]) -> Result<()> {
    let path = folder.join(LEAFS_CREDENTIALS);
    Draft::holding(&path, 0o600, image).and_then(Draft::keep).with_context(|| path.display().to_string())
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
