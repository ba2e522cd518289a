//! Telling a post which of the starts that its folder names are of this disk.

use std::collections::BTreeSet;

use embermesh_api::{Reply, RequestId};
use embermesh_bundle::{Class, Epoch, Wire, wire_struct};
use embermesh_vault::{Note, NoteSlot, Origin, Vault};

use super::Source;
use crate::flow::Held;
use crate::io::Io;

/// The last answer. The clock names only a few starts, and a folder can fail to save through any number of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ToldStartsNote(Vec<Epoch>);
wire_struct!(ToldStartsNote { 0 });

impl Note for ToldStartsNote {
    const TAG: u8 = 145;
}

#[derive(Default)]
pub struct ToldStarts(ToldStartsNote, NoteSlot);

impl ToldStarts {
    pub fn recover(&mut self, note: ToldStartsNote, slot: NoteSlot, vault: &mut Vault) {
        vault.erase(std::mem::replace(self, Self(note, slot)).1);
    }
}

pub fn recall(source: &mut Source, request: RequestId, mut known: Vec<Epoch>) -> Option<Reply> {
    let (ToldStarts(told, slot), io) = (&mut source.outbox.told_starts, &mut source.io);
    let with_files = starts_with_files(io);
    known.retain(|start| io.clock.place(*start, 0).is_some() || with_files.contains(start) || told.0.contains(start));
    let note = ToldStartsNote(known.iter().copied().filter(|&start| start != io.epoch).chain([io.epoch]).collect());
    if note != *told
        && let Ok(permit) = io.vault.permit_to_note(note.to_bytes().len())
    {
        io.vault.rewrite_note(&permit, slot, &note);
        *told = note;
    }
    io.reply_when_synced(request, Reply::Starts { known, present: io.epoch })
}

/// The starts in which this very disk accepted a file that it still has, however long ago they were.
fn starts_with_files(io: &Io) -> BTreeSet<Epoch> {
    let own = io.flows.iter().filter(|(id, _)| id.class == Class::Bulk && id.source == io.me);
    let is_first_try = |held: &Held| {
        held.origin == Origin::AcceptedWithReceipt && !held.retried.is_one() && held.stamp.is_first_hand()
    };
    own.filter(|(_, flow)| flow.all().any(is_first_try)).map(|(id, _)| id.epoch).collect()
}
