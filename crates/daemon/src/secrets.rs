//! Reads a node's secret files, unless everyone else can too.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use embermesh_trust::Credentials;

const MIN_TOKEN_CHARACTERS: usize = 16;

pub fn read_credentials(path: &Path) -> Result<Credentials> {
    ensure_private(path)?;
    Ok(Credentials::load(path)?)
}

/// Refuses a file that every user can open.
pub fn read_secret(path: &Path) -> Result<String> {
    ensure_private(path)?;
    fs::read_to_string(path).with_context(|| path.display().to_string())
}

/// What a client must present over TCP.
#[derive(Clone, Copy)]
pub struct Token(blake3::Hash);

impl Token {
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_secret(path)?;
        let token = text.trim();
        ensure!(
            token.len() >= MIN_TOKEN_CHARACTERS && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "{}: a token is one word of at least {MIN_TOKEN_CHARACTERS} ASCII characters",
            path.display()
        );
        Ok(Self(blake3::hash(token.as_bytes())))
    }

    /// Takes the same time however much of the guess is right.
    pub fn matches(&self, presented: &str) -> bool {
        self.0 == blake3::hash(presented.as_bytes())
    }
}

fn ensure_private(path: &Path) -> Result<()> {
    let mode = fs::metadata(path).with_context(|| path.display().to_string())?.permissions().mode();
    ensure!(mode & 0o007 == 0, "{0}: every user can open this secret; run `chmod 600 {0}`", path.display());
    Ok(())
}
