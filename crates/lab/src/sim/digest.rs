//! A running hash of all that a node does, which shows whether a change has only moved code.

use std::fmt::{self, Write as _};
use std::hash::{Hash, Hasher};
use std::io::Write as _;

use embermesh_api::Reply;
use rustc_hash::FxHasher;

#[derive(Clone, Default)]
pub struct Digest(FxHasher);

impl Digest {
    pub fn add(&mut self, fact: impl Hash) {
        fact.hash(&mut self.0);
    }

    /// A reply is hashed as it prints, so that no new field can be left out.
    pub fn add_reply(&mut self, reply: &Reply) {
        match reply {
            Reply::Body(bytes) => self.add(bytes),
            _ => write!(self, "{reply:?}").expect("hashing cannot fail"),
        }
    }

    pub fn value(&self) -> u64 {
        self.0.finish()
    }
}

impl fmt::Write for Digest {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.write(text.as_bytes());
        Ok(())
    }
}

/// Adds a line with the running test's name to the file that `.ci/digests` collects, if that is what runs the test.
pub fn list(digest: u64) {
    let Some(path) = std::env::var_os("EMBERMESH_DIGESTS") else { return };
    let line = format!("{} {digest:016x}\n", std::thread::current().name().unwrap_or("unnamed"));
    let file = std::fs::File::options().append(true).open(path);
    file.and_then(|mut file| file.write_all(line.as_bytes())).expect("EMBERMESH_DIGESTS names a file");
}
