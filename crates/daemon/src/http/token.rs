//! The secret that opens the HTTP interface over TCP.

use std::path::Path;

use anyhow::{Result, ensure};
use embermesh_trust::read_secret;

const MIN_TOKEN_CHARACTERS: usize = 16;

#[derive(Clone, Copy)]
pub struct Token(blake3::Hash);

impl Token {
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_secret(path)?;
        let token = text.trim_start_matches('\u{feff}').trim();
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
