//! The files that hold an authority, credentials, a decree or some other secret.
//!
//! The first three are text, so that they survive pasting: a line such as `embermesh decree 1`, which gives the kind
//! and the version of its format, and then the content and a checksum in base64.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use embermesh_bundle::{Malformed, Wire};

use crate::credentials::{Filed, FiledWithJoint};
use crate::identity::FiledIdentityKeys;
use crate::keys::{Secret, derive};
use crate::{Authority, Credentials, DecreeFile, Draft};

const CHECKSUM_BYTES: usize = 8;
/// Encodes to lines of 76 characters.
const BYTES_PER_LINE: usize = 57;

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub problem: FileProblem,
}

#[derive(Debug, thiserror::Error)]
pub enum FileProblem {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line 1 should begin \"embermesh {0}\"; this is some other kind of file")]
    WrongKind(&'static str),
    #[error("line 1 gives format {0}, which this program cannot read; use a newer embermesh")]
    UnknownVersion(u32),
    #[error("the content is damaged or cut short; copy the file again")]
    Damaged,
    #[error("this is a folder, where a file is needed")]
    Folder,
    #[error("every user can open this secret; run `chmod 600` on it")]
    Exposed,
}

/// Reads a token, a password or a key of another format.
pub fn read_secret(path: &Path) -> Result<String, FileError> {
    ensure_private(path)?;
    fs::read_to_string(path).map_err(|io| FileError { path: path.to_owned(), problem: io.into() })
}

/// Refuses a file that every user can open.
pub fn ensure_private(path: &Path) -> Result<(), FileError> {
    let problem = match fs::metadata(path) {
        Err(io) => io.into(),
        Ok(facts) if facts.is_dir() => FileProblem::Folder,
        Ok(facts) if facts.permissions().mode() & 0o007 != 0 => FileProblem::Exposed,
        Ok(_) => return Ok(()),
    };
    Err(FileError { path: path.to_owned(), problem })
}

#[derive(Clone, Copy)]
struct Kind {
    name: &'static str,
    /// A file is written in the oldest format that can hold it, so that earlier releases can read it.
    version: u32,
    newest_version: u32,
    mode: u32,
    replaceable: bool,
}

/// Format 2 is for a fleet that admits no release before 0.5.0, and format 3 for one that has identity keys.
const AUTHORITY: Kind = Kind { name: "authority", version: 1, newest_version: 3, mode: 0o600, replaceable: false };
/// Format 2 has decrees. Format 3 is the same, for a fleet that admits no release before 0.5.0. Format 4 has the
/// posts' joint key, and format 5 has identity keys too.
const CREDENTIALS: Kind = Kind { name: "credentials", version: 1, newest_version: 5, mode: 0o600, replaceable: true };
/// Format 3 has the list of revoked keys. There is no format 2, which release 0.4.0 would have called damaged.
const DECREE: Kind = Kind { name: "decree", version: 1, newest_version: 3, mode: 0o644, replaceable: true };

impl Authority {
    /// Refuses to replace a file, because a lost authority means enrolling the whole fleet again.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let version = match self.gives_identity_keys {
            true => 3,
            false if self.admits_old_releases => 1,
            false => 2,
        };
        Kind { version, ..AUTHORITY }.save(path, &self.seed)
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        let (version, Secret(seed)) = AUTHORITY.load(path)?;
        Ok(match version {
            1 => Self::from_seed(seed).admitting_old_releases(),
            2 => Self::from_seed(seed).without_identity_keys(),
            _ => Self::from_seed(seed),
        })
    }
}

impl Credentials {
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        if let Some(keys) = self.identity_keys.clone() {
            return Kind { version: 5, ..CREDENTIALS }
                .save(path, &(FiledIdentityKeys(keys), FiledWithJoint(self.clone())));
        }
        if self.joint_certificate().is_some() {
            return Kind { version: 4, ..CREDENTIALS }.save(path, &FiledWithJoint(self.clone()));
        }
        let version = match self.decrees() {
            _ if !self.admit_old_releases() => 3,
            [] => 1,
            _ => 2,
        };
        Kind { version, ..CREDENTIALS }.save(path, &Filed(self.clone()))
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        CREDENTIALS.load_with(path, |version, content| {
            if version == 5 {
                let (FiledIdentityKeys(keys), FiledWithJoint(mut credentials)) = Wire::from_bytes(content)?;
                credentials.identity_keys = Some(keys);
                return Ok(credentials);
            }
            if version == 4 {
                return Ok(FiledWithJoint::from_bytes(content)?.0);
            }
            let Filed(filed) = Filed::from_bytes(content)?;
            Ok(Self::new(filed.issued().clone(), None, filed.decrees().to_vec(), version < 3))
        })
    }
}

impl DecreeFile {
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let version = if self.list.is_empty() { DECREE.version } else { DECREE.newest_version };
        Kind { version, ..DECREE }.save(path, self)
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        DECREE.load(path).map(|(_, decree)| decree)
    }
}

impl Kind {
    fn save(self, path: &Path, value: &impl Wire) -> Result<(), FileError> {
        let keep = if self.replaceable { Draft::keep } else { Draft::keep_as_new };
        let draft = Draft::holding(path, self.mode, self.to_text(value).as_bytes());
        draft.and_then(keep).map_err(|io| FileError { path: path.to_owned(), problem: io.into() })
    }

    /// Returns the file's format too.
    fn load<T: Wire>(self, path: &Path) -> Result<(u32, T), FileError> {
        self.load_with(path, |version, content| Ok((version, T::from_bytes(content)?)))
    }

    fn load_with<T>(self, path: &Path, decode: impl Fn(u32, &[u8]) -> Result<T, Malformed>) -> Result<T, FileError> {
        let read = || {
            let (version, content) = self.parse(&fs::read_to_string(path)?)?;
            decode(version, &content).map_err(|_| FileProblem::Damaged)
        };
        read().map_err(|problem| FileError { path: path.to_owned(), problem })
    }

    fn to_text(self, value: &impl Wire) -> String {
        let mut bytes = value.to_bytes();
        bytes.extend(checksum(&bytes));
        let body: String = bytes.chunks(BYTES_PER_LINE).map(|line| BASE64_STANDARD.encode(line) + "\n").collect();
        format!("embermesh {} {}\n{body}", self.name, self.version)
    }

    fn parse(self, text: &str) -> Result<(u32, Vec<u8>), FileProblem> {
        let mut words = text.trim_start_matches('\u{feff}').split_whitespace();
        if (words.next(), words.next()) != (Some("embermesh"), Some(self.name)) {
            return Err(FileProblem::WrongKind(self.name));
        }
        let version = words.next().and_then(|word| word.parse().ok()).ok_or(FileProblem::Damaged)?;
        if !(1..=self.newest_version).contains(&version) {
            return Err(FileProblem::UnknownVersion(version));
        }
        let bytes = BASE64_STANDARD.decode(words.collect::<String>()).map_err(|_| FileProblem::Damaged)?;
        let intact = bytes.split_last_chunk().filter(|(content, sum)| checksum(content) == **sum);
        intact.map(|(content, _)| (version, content.to_vec())).ok_or(FileProblem::Damaged)
    }
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = derive("embermesh 1 file checksum", bytes);
    std::array::from_fn(|index| hash[index])
}
