//! The generations of the posts' joint key, for which messages to any post are sealed.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use embermesh_bundle::{NodeId, Role};
use embermesh_trust::{Authority, Ruling};

use super::{DECREES, Fleet, Member, next_generation, replace_file};

const GENERATION: &str = "any_post";

/// What a new joint key leaves to be done.
pub struct NewJointKey {
    /// These have new credentials.
    pub posts: Vec<NodeId>,
    pub announcement: PathBuf,
    /// The first key of a fleet that an old release founded replaces none.
    pub revocation: Option<PathBuf>,
    /// It says which generation is the newest, and so do the decrees.
    pub record: PathBuf,
}

/// The key as the member that it is certified as, unless the fleet has none.
///
/// A restored folder may lack either record of the generation. Going back would issue a captured key as the new one.
pub(super) fn read(folder: &Path, authority: &Authority) -> Result<Option<Member>> {
    let first = (!authority.admits_old_releases()).then_some(0);
    let newest = first.max(recorded(&folder.join(GENERATION))?).max(announced(&folder.join(DECREES))?);
    Ok(newest.map(|generation| member(authority, generation)))
}

fn recorded(path: &Path) -> Result<Option<u16>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => {
            let generation = text.with_context(|| path.display().to_string())?.trim().parse();
            generation.map(Some).with_context(|| format!("{} should hold a generation, such as 1", path.display()))
        }
    }
}

fn announced(decrees: &Path) -> Result<Option<u16>> {
    let files: Vec<_> = match fs::read_dir(decrees).and_then(Iterator::collect) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        files => files.with_context(|| decrees.display().to_string())?,
    };
    Ok(files.iter().filter_map(|file| file.file_name().to_str()?.strip_prefix("announce-0-")?.parse().ok()).max())
}

fn member(authority: &Authority, generation: u16) -> Member {
    let certificate = authority.certify_joint_key(generation);
    Member { generation, issuer: certificate.issuer, ..Member::new(certificate.node, certificate.role) }
}

impl Fleet {
    /// Repeating a rotation that was interrupted skips a generation. Its revocation ends all earlier ones.
    pub fn rotate_joint_key(&mut self) -> Result<NewJointKey> {
        let posts: Vec<Member> =
            self.members.values().filter(|one| one.role == Role::Post && !one.is_vacant()).cloned().collect();
        ensure!(!posts.is_empty(), "the fleet has no post");
        let new = member(&self.authority, self.joint.as_ref().map_or(Ok(0), next_generation)?);
        let (announcement, revocation) = match self.joint.replace(new.clone()) {
            Some(old) => self.write_key_decrees(&old, &new).map(|keys| (keys.announcement, Some(keys.revocation)))?,
            None => (self.write_decree(Ruling::Announce(self.certify(&new, 0)))?, None),
        };
        let (register, record) = (self.register(&self.members)?, self.folder.join(GENERATION));
        posts.iter().try_for_each(|post| self.write_identity(post, &register))?;
        replace_file(&record, format!("{}\n", new.generation).as_bytes())?;
        Ok(NewJointKey { posts: posts.iter().map(|post| post.node).collect(), announcement, revocation, record })
    }
}
