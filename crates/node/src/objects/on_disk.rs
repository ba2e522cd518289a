//! What stopped nodes hold of objects, for the checkers of `sim` and `run`.

use std::collections::BTreeMap;

use embermesh_bundle::{Malformed, MessageId, Ranges, Reader, Wire};
use embermesh_spread::Layout;
use embermesh_vault::ObjectIndex;
use embermesh_wire::object::Content;

/// Of one disk, or of several together.
#[derive(Clone, Debug, Default)]
pub struct ObjectsOnDisk {
    stubs: BTreeMap<MessageId, Content>,
    parts: BTreeMap<Content, Ranges>,
}

impl Wire for ObjectsOnDisk {
    fn encode(&self, out: &mut Vec<u8>) {
        (Vec::from_iter(self.stubs.clone()), Vec::from_iter(self.parts.clone())).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (stubs, parts): (Vec<_>, Vec<_>) = input.get()?;
        Ok(Self { stubs: stubs.into_iter().collect(), parts: parts.into_iter().collect() })
    }
}

impl ObjectsOnDisk {
    pub(crate) fn of(index: &ObjectIndex) -> Self {
        Self {
            stubs: index.stubs().map(|stub| (MessageId { flow: stub.flow, seq: stub.seq }, stub.content)).collect(),
            parts: index.contents().map(|content| (content, index.held(content))).collect(),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.stubs.extend(&other.stubs);
        other.parts.iter().for_each(|(&content, parts)| self.parts.entry(content).or_default().add(parts));
    }

    pub fn has_stub(&self, id: MessageId) -> bool {
        self.stubs.contains_key(&id)
    }

    /// Whether the message is a stub, and a part of its file is on none of these disks.
    pub fn lacks_file_of(&self, id: MessageId) -> bool {
        self.stubs.get(&id).is_some_and(|&content| self.parts.get(&content) != Some(&Layout::of(content).all()))
    }
}
