//! The generations of the posts' joint key, for which messages to any post are sealed.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use embermesh_bundle::{NodeId, Role};
use embermesh_trust::{Authority, Ruling};

use super::{Fleet, Member, next_generation, replace_file};

const GENERATION: &str = "any_post";

/// What a new joint key leaves to be done.
pub struct NewJointKey {
    /// These have new credentials.
    pub posts: Vec<NodeId>,
    pub announcement: PathBuf,
    /// The first key of a fleet that an old release founded replaces none.
    pub revocation: Option<PathBuf>,
    /// It says which generation is the newest.
    pub record: PathBuf,
}

/// The key as the member that it is certified as, unless the fleet has none.
pub(super) fn read(folder: &Path, authority: &Authority) -> Result<Option<Member>> {
    let path = folder.join(GENERATION);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Ok((!authority.admits_old_releases()).then(|| member(authority, 0)))
        }
        text => {
            let generation = text.with_context(|| path.display().to_string())?.trim().parse();
            let generation =
                generation.with_context(|| format!("{} should hold a generation, such as 1", path.display()))?;
            Ok(Some(member(authority, generation)))
        }
    }
}

fn member(authority: &Authority, generation: u16) -> Member {
    let certificate = authority.certify_joint_key(generation);
    Member { generation, issuer: certificate.issuer, ..Member::new(certificate.node, certificate.role) }
}

impl Fleet {
    /// The generation is written last, so a rotation that is interrupted is finished by repeating it.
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
