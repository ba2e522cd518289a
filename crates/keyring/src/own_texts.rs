//! Text that this node leaves with a neighbour, and that only it is to read.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};

use crate::Keyring;

impl Keyring {
    /// The outcome is text too, since a neighbour keeps nothing else in a text's place. Equal texts look different in each `context`.
    pub fn hide(&self, context: &[u8], text: &str) -> String {
        let key = self.credentials.keys_for_itself().next().expect("every node has a secret");
        let mut bytes = Vec::from(text);
        let tag = key.encrypt(0, context, &mut bytes);
        bytes.extend(tag);
        BASE64_STANDARD_NO_PAD.encode(bytes)
    }

    /// `None` unless this node hid it, under any of its keys.
    pub fn reveal(&self, context: &[u8], hidden: &str) -> Option<String> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(hidden).ok()?;
        let (bytes, &tag) = bytes.split_last_chunk()?;
        String::from_utf8(self.credentials.keys_for_itself().find_map(|key| key.decrypt(0, context, bytes, tag))?).ok()
    }
}
