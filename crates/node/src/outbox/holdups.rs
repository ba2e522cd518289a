//! What devices say holds up their tasks. An issuer shows it, and can cancel whatever is named.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Ranges, Seq, Wire, wire_struct};
use embermesh_vault::{Note, NoteSlot};
use embermesh_wire::control::Holdup;
use embermesh_wire::piece::Span;

use super::fates::Fates;
use crate::io::Io;

/// This many spans keep the message to one piece.
pub const MOST_BLOCKERS: usize = 48;
/// Of one device. The rest are shown once these have gone.
const MOST_SHOWN: usize = 1000;
/// A device repeats itself many times in this, given a path.
const BELIEVED_FOR: Duration = Duration::from_secs(24 * 3600);
/// The part of the store that these may take. Beyond that they are kept in memory, and a restart waits for the repeat.
const STORE_SHARE: u64 = 64;

/// What a device has last said holds up its tasks.
#[derive(Clone, Debug)]
pub struct HeldUpNote {
    pub device: NodeId,
    pub holdup: Holdup,
}
wire_struct!(HeldUpNote { device, holdup });

impl Note for HeldUpNote {
    const TAG: u8 = 82;
}

#[derive(Default)]
pub struct Holdups(BTreeMap<NodeId, Heard>);

struct Heard {
    holdup: Holdup,
    /// The message that brought it, unless that was before this start.
    message: Option<MessageId>,
    at: Instant,
    /// The blockers that the device has since said it is done with. It may have restarted, and forgotten naming them.
    ended: BTreeSet<MessageId>,
    slot: NoteSlot,
}

impl Holdups {
    /// The tasks from issuer `me` that hold up others on `device`, or cannot run themselves, each with its pieces.
    fn blockers(&self, me: NodeId, device: NodeId, fates: &Fates) -> impl Iterator<Item = (MessageId, Range<Seq>)> {
        let flow = FlowId { destination: device, source: me, class: Class::Task, epoch: Epoch::default() };
        let heard = self.0.get(&device).filter(|heard| !Self::is_over(flow, &heard.holdup, fates));
        let each = move |span: &Span| {
            let flow = span.flow(flow);
            span.each_message().map(move |pieces| (MessageId { flow, seq: pieces.start }, pieces))
        };
        let named = heard.into_iter().flat_map(|heard| &heard.holdup.blocking).flat_map(each).take(MOST_SHOWN);
        named.filter(move |(id, _)| heard.is_some_and(|heard| !heard.ended.contains(id)))
    }

    fn is_over(flow: FlowId, holdup: &Holdup, fates: &Fates) -> bool {
        let has_ended =
            |&(epoch, seq): &(Epoch, Seq)| fates.knows_outcome(MessageId { flow: FlowId { epoch, ..flow }, seq });
        holdup.waiting.iter().all(has_ended)
    }

    pub fn blocking_tasks(&self, me: NodeId, fates: &Fates) -> Vec<MessageId> {
        self.0.keys().flat_map(|&device| self.blockers(me, device, fates)).map(|(id, _)| id).collect()
    }

    /// The blockers on the device of one of this node's open tasks, but for itself and those known to come after it.
    pub fn blocking(&self, task: MessageId, fates: &Fates) -> Vec<MessageId> {
        let all = self.blockers(task.flow.source, task.flow.destination, fates).map(|(id, _)| id);
        all.filter(|id| id.flow != task.flow || id.seq < task.seq).collect()
    }

    /// Whether the device has named one of these tasks of this node's, whose outcome is not known here.
    pub fn awaits_a_blocker_among(&self, flow: FlowId, pieces: &Ranges, fates: &Fates) -> bool {
        let mut named = self.blockers(flow.source, flow.destination, fates).map(|(id, _)| id);
        named.any(|id| id.flow == flow && pieces.contains(id.seq) && !fates.knows_outcome(id))
    }

    /// The pieces of one of this node's tasks, if its device has named it.
    pub fn as_blocker(&self, task: MessageId, fates: &Fates) -> Option<Range<Seq>> {
        self.blockers(task.flow.source, task.flow.destination, fates)
            .find(|(id, _)| *id == task)
            .map(|(_, pieces)| pieces)
    }

    pub fn hear_holdup(&mut self, message: MessageId, mut holdup: Holdup, io: &mut Io) {
        let (device, at) = (message.flow.source, io.now());
        let last = self.0.get(&device).and_then(|heard| heard.message);
        if !io.keyring.me().issuer || last.is_some_and(|last| last.flow == message.flow && last.seq > message.seq) {
            return;
        }
        holdup.blocking.truncate(MOST_BLOCKERS);
        holdup.waiting.truncate(MOST_BLOCKERS);
        self.0.remove(&device).into_iter().for_each(|old| io.vault.erase(old.slot));
        let saved = self.0.values().filter(|heard| heard.slot.is_written());
        let bytes: usize = saved.map(|heard| &heard.holdup).chain([&holdup]).map(|one| one.to_bytes().len() + 32).sum();
        let is_saved = bytes as u64 <= io.vault.store().capacity_bytes() / STORE_SHARE && !holdup.is_empty();
        let slot = match io.vault.permit_to_note(holdup.to_bytes().len()) {
            Ok(permit) if is_saved => io.vault.write_note(&permit, &HeldUpNote { device, holdup: holdup.clone() }),
            _ => NoteSlot::default(),
        };
        self.0.insert(device, Heard { holdup, message: Some(message), at, ended: BTreeSet::new(), slot });
    }

    /// The device has answered a cancellation, or a question, with how some tasks ended.
    pub fn unname(&mut self, flow: FlowId, pieces: &Ranges, fates: &Fates, io: &Io) {
        let named = self.blockers(io.me, flow.destination, fates).map(|(id, _)| id);
        let ended: Vec<MessageId> = named.filter(|id| id.flow == flow && pieces.contains(id.seq)).collect();
        self.0.entry(flow.destination).and_modify(|heard| heard.ended.extend(ended));
    }

    pub(super) fn recover_holdup(&mut self, device: NodeId, holdup: Holdup, slot: NoteSlot, io: &mut Io) {
        let heard = Heard { holdup, message: None, at: io.now(), ended: BTreeSet::new(), slot };
        self.0.insert(device, heard).into_iter().for_each(|other| io.vault.erase(other.slot));
    }

    pub fn forget_holdups(&mut self, fates: &Fates, io: &mut Io) {
        let now = io.now();
        for device in self.0.keys().copied().collect::<Vec<_>>() {
            let is_stale = now - self.0[&device].at > BELIEVED_FOR;
            if is_stale || self.blockers(io.me, device, fates).next().is_none() {
                self.0.remove(&device).into_iter().for_each(|heard| io.vault.erase(heard.slot));
            }
        }
    }
}
