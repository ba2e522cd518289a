//! Where the parts of objects lie in the store, and which stored pieces are *stubs* that name one.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{FlowId, Malformed, NodeId, Ranges, Reader, Seq, Wire};
use embermesh_clock::Stamp;
use embermesh_store::{RECORD_OVERHEAD, RecordId};
use embermesh_wire::object::Content;

use crate::{Note, Origin, StoredPiece};

/// One part of an object. Unlike other notes it is written once, since it can be fetched again.
#[derive(Clone, Debug)]
pub struct PartNote {
    pub content: Content,
    pub part: u64,
    pub bytes: Vec<u8>,
}

impl Wire for PartNote {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.content, (self.part, self.bytes.len())).encode(out);
        out.extend_from_slice(&self.bytes);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (content, (part, len)) = input.get()?;
        Ok(Self { content, part, bytes: input.take(len)?.to_vec() })
    }
}

impl Note for PartNote {
    const TAG: u8 = 210;
}

/// What is kept in memory of a stub.
#[derive(Clone, Copy, Debug)]
pub struct HeldStub {
    pub content: Content,
    pub flow: FlowId,
    pub seq: Seq,
    pub origin: Origin,
    pub stamp: Stamp,
    pub lifetime_ms: u32,
}

#[derive(Debug, Default)]
struct StoredObject {
    held: Ranges,
    /// Each part's record, and the room that it takes.
    records: BTreeMap<u64, (RecordId, u16)>,
    /// The parts that wait in memory at a member whose store is full.
    in_memory: BTreeMap<u64, Vec<u8>>,
    bytes: u64,
    is_spare: bool,
}

#[derive(Debug, Default)]
pub struct ObjectIndex {
    objects: BTreeMap<Content, StoredObject>,
    /// Each with whether it keeps its object.
    stubs: BTreeMap<RecordId, (HeldStub, bool)>,
    /// How many stubs of an object have that node at either end.
    claims: BTreeMap<(NodeId, Content), u32>,
    /// A stub has come or gone, or a part has gone or found no room.
    pub has_news: bool,
    /// Those that have had to make way since the node last looked.
    pub evicted: BTreeSet<Content>,
    /// Those that can never be whole here, so that a stub is no reason to keep their parts.
    pub oversize: BTreeSet<Content>,
}

impl ObjectIndex {
    pub fn contents(&self) -> impl Iterator<Item = Content> {
        self.objects.keys().copied()
    }

    pub fn held(&self, content: Content) -> Ranges {
        self.objects.get(&content).map(|object| object.held.clone()).unwrap_or_default()
    }

    pub fn bytes(&self) -> u64 {
        self.objects.values().map(|object| object.bytes).sum()
    }

    /// The room taken by the objects that may be evicted.
    pub fn spare_bytes(&self) -> u64 {
        self.objects.values().filter(|object| object.is_spare).map(|object| object.bytes).sum()
    }

    pub fn set_spare(&mut self, content: Content, is_spare: bool) {
        self.objects.entry(content).and_modify(|object| object.is_spare = is_spare);
    }

    /// The smallest object that may be evicted at node `me`.
    pub fn next_to_evict(&self, me: NodeId) -> Option<Content> {
        let is_needed = |content| self.is_claimed(me, content) && !self.oversize.contains(&content);
        let spares = self.objects.iter().filter(|&(&content, object)| object.is_spare && !is_needed(content));
        spares.min_by_key(|(_, object)| object.bytes).map(|(&content, _)| content)
    }

    pub fn stub_in(&self, record: RecordId) -> Option<&HeldStub> {
        self.stubs.get(&record).map(|(stub, _)| stub)
    }

    pub fn stubs(&self) -> impl Iterator<Item = &HeldStub> {
        self.stubs.values().filter(|(_, claims)| *claims).map(|(stub, _)| stub)
    }

    /// Whether a stub from or for `node` names the object.
    pub fn is_claimed(&self, node: NodeId, content: Content) -> bool {
        self.claims.contains_key(&(node, content))
    }

    /// Whether a stub in the quarantine names the object.
    pub fn is_quarantined(&self, content: Content) -> bool {
        self.stubs.values().any(|(stub, _)| (stub.content, stub.origin) == (content, Origin::Quarantined))
    }

    /// The stub in `record` stays, but keeps its object no longer.
    pub fn give_up_claim(&mut self, record: RecordId) {
        let Some((stub, claims @ true)) = self.stubs.get_mut(&record) else { return };
        (*claims, self.has_news) = (false, true);
        for key in [stub.flow.source, stub.flow.destination].map(|end| (end, stub.content)) {
            let left = self.claims.remove(&key).map(|count| (key, count - 1));
            self.claims.extend(left.filter(|(_, count)| *count > 0));
        }
    }

    /// `stub` is `None` for any other piece.
    pub fn add_piece(&mut self, record: RecordId, stub: Option<HeldStub>) {
        let Some(stub) = stub else { return };
        let claims = stub.origin != Origin::Quarantined;
        for end in [stub.flow.source, stub.flow.destination].into_iter().filter(|_| claims) {
            *self.claims.entry((end, stub.content)).or_default() += 1;
        }
        self.stubs.insert(record, (stub, claims));
        self.has_news = true;
    }

    /// Returns the record that it displaces, if damage has brought a removed one back.
    pub fn add_part(&mut self, content: Content, part: u64, record: RecordId, record_bytes: usize) -> Option<RecordId> {
        let displaced = self.objects.get(&content).is_some_and(|it| it.held.contains(part));
        let displaced = displaced.then(|| self.remove_part(content, part)).flatten();
        let (object, bytes) = (self.objects.entry(content).or_default(), record_bytes as u64 + RECORD_OVERHEAD);
        object.held.insert_one(part);
        object.records.insert(part, (record, bytes as u16));
        object.bytes += bytes;
        displaced
    }

    /// Whether none of the parts that are here waits in memory.
    pub fn is_all_on_disk(&self, content: Content) -> bool {
        self.objects.get(&content).is_none_or(|object| object.in_memory.is_empty())
    }

    pub fn parts_in_memory(&self) -> u64 {
        self.objects.values().map(|object| object.in_memory.len() as u64).sum()
    }

    pub fn keep_in_memory(&mut self, content: Content, part: u64, bytes: &[u8]) {
        let object = self.objects.entry(content).or_default();
        object.held.insert_one(part);
        object.in_memory.insert(part, bytes.to_vec());
    }

    pub fn drop_from_memory(&mut self, content: Content) {
        let parts = self.objects.get(&content).into_iter().flat_map(|object| object.in_memory.keys().copied());
        parts.collect::<Vec<_>>().into_iter().for_each(|part| _ = self.remove_part(content, part));
    }

    pub(crate) fn in_memory(&self, content: Content, part: u64) -> Option<&Vec<u8>> {
        self.objects.get(&content)?.in_memory.get(&part)
    }

    pub(crate) fn record_of(&self, content: Content, part: u64) -> Option<RecordId> {
        Some(self.objects.get(&content)?.records.get(&part)?.0)
    }

    pub(crate) fn remove_piece(&mut self, record: RecordId) {
        self.give_up_claim(record);
        self.has_news |= self.stubs.remove(&record).is_some();
    }

    pub(crate) fn remove_part(&mut self, content: Content, part: u64) -> Option<RecordId> {
        let object = self.objects.get_mut(&content)?;
        let (record, bytes) = object.records.remove(&part).unzip();
        object.in_memory.remove(&part);
        object.held.remove(part..part + 1);
        object.bytes -= u64::from(bytes.unwrap_or(0));
        if object.held.is_empty() {
            self.objects.remove(&content);
        }
        self.has_news = true;
        record
    }
}

impl HeldStub {
    pub fn of(stored: &StoredPiece) -> Option<Self> {
        let (&StoredPiece { flow, origin, stamp, .. }, head) = (stored, &stored.piece.head);
        let content = head.object()?;
        Some(Self { content, flow, seq: stored.piece.seq, origin, stamp, lifetime_ms: head.lifetime_ms })
    }
}
