//! A member that has gone back to release 0.4.0 cannot read a stub, so its file is written out under the same id.

use embermesh_bundle::{FlowId, MessageId, PIECE_BYTES, Wire};
use embermesh_keyring::plain_body;
use embermesh_spread::Layout;
use embermesh_wire::piece::{Extension, Head};

use super::refill::write_again;
use crate::flow::Held;
use crate::outbox::Source;
use crate::outbox::accept::stored_bytes;

/// The numbers after a stub's are left free, one for each piece of its file. That is sure only of this start's flows,
/// since release 0.5.0 used them.
pub fn unfold_stubs(source: &mut Source, id: FlowId) {
    let pieces =
        source.io.flows.get(&id).filter(|_| id.epoch == source.io.epoch).into_iter().flat_map(|flow| flow.all());
    let stubs: Vec<Held> =
        pieces.filter(|held| source.io.vault.objects.stub_in(held.record).is_some()).copied().collect();
    stubs.into_iter().for_each(|stub| _ = unfold(source, id, &stub));
}

fn unfold(source: &mut Source, flow: FlowId, stub: &Held) -> Option<()> {
    let piece = source.io.vault.get_piece(stub.record)?.piece;
    let (content, key) = (piece.head.object()?, Wire::from_bytes(&plain_body(&piece)?).ok()?);
    let mut head = Head { len: content.len, first: Some(stub.seq), ..piece.head };
    head.extensions.retain(|one| *one != Extension::naming_object(content));
    source.admit_own(flow, stored_bytes(content.len, 0)).ok()?;
    let file = Layout::of(content).open(&key, 0..content.len, |part| source.io.vault.get_part(content, part))?;
    // The first piece takes the stub's place, so it goes last.
    for (place, body) in file.chunks(PIECE_BYTES).enumerate().rev() {
        write_again(source, MessageId { flow, seq: stub.seq + place as u64 }, stub, head.clone(), body, false).ok()?;
    }
    Some(())
}
