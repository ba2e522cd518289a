//! Reads the books of release 0.7.0, which were one note.
//!
//! That note stays until every part has been written anew, and each part has the same slot at every reading. So the power may
//! be cut at any time.

use alloc::vec::Vec;

use embermesh_bundle::{Epoch, FlowId, Malformed, MessageId, NodeId, Ranges, Reader, Seq};
use embermesh_clock::Stamp;
use embermesh_wire::Tally;

use crate::books::{Books, General};
use crate::errands::SpentErrand;
use crate::flow::OwnFlow;
use crate::issuer::{Issuer, Ledger};

/// With so many, it may have forgotten others.
const MOST_ERRANDS: usize = 16;

type OldLedger = ((FlowId, Tally), (Option<Stamp>, (u64, Seq)));
type OldErrand = ([u8; 8], u64);

/// Also returns the steady time at which they were written.
pub fn read_books(bytes: &[u8]) -> Result<(Books, u64), Malformed> {
    let (mut input, mut books) = (Reader::new(bytes), Books::new(General::default()));
    for slot in 0..input.get::<u8>()? {
        books.put_flow(read_flow(&mut input, slot)?);
    }
    let ledgers: Vec<OldLedger> = input.get()?;
    let last_runs: Vec<(NodeId, (Epoch, Vec<Epoch>))> = input.get()?;
    let (errands, horizon): (Vec<OldErrand>, _) = input.get()?;
    let (running, running_errand): (Option<MessageId>, Option<OldErrand>) = input.get()?;
    let (skipped, (post, saved_at)): (Vec<(FlowId, Ranges)>, (_, u64)) = input.get()?;
    let spent = |&(name, ends_at): &OldErrand| SpentErrand {
        name,
        at: saved_at.min(ends_at),
        left_ms: ends_at.saturating_sub(saved_at),
    };
    books.general = General { horizon, post, errands: errands.iter().map(spent).collect() };
    let mut amend = |node, change: &mut dyn FnMut(&mut Issuer)| {
        let mut issuer = books.issuer(node);
        change(&mut issuer);
        books.slot_of(node).into_iter().for_each(|slot| books.shelve(slot, &issuer, true));
    };
    for ((flow, tally), (horizon, (changed_at, run_below))) in ledgers {
        let skipped = skipped.iter().filter(|(id, _)| *id == flow).flat_map(|(_, tasks)| tasks.iter()).collect();
        let named_from = if errands.len() < MOST_ERRANDS { 0 } else { run_below };
        let ledger = Ledger { start: flow.epoch, tally, horizon, changed_at, run_below, named_from, skipped };
        amend(flow.source, &mut |issuer| issuer.ledgers.push(ledger.clone()));
    }
    for (node, (start, earlier)) in last_runs {
        amend(node, &mut |issuer| (issuer.last_run, issuer.earlier) = (Some(start), earlier.clone()));
    }
    if let Some(task) = running {
        let errand = running_errand.as_ref().map(spent);
        amend(task.flow.source, &mut |issuer| (issuer.running, issuer.running_errand) = (running, errand.clone()));
    }
    Ok((books, saved_at))
}

fn read_flow(input: &mut Reader, slot: u8) -> Result<OwnFlow, Malformed> {
    let ((id, next), (stored, awaited)): (_, (Ranges, Ranges)) = input.get()?;
    let (since, (_overdue, doubted)): (u64, (Ranges, _)) = input.get()?;
    Ok(OwnFlow {
        next,
        open: stored.union(&awaited),
        awaited_since: (!awaited.is_empty()).then_some(since),
        doubted,
        unread: [input.get()?, input.get()?, input.get()?, input.get()?],
        resends: input.get()?,
        is_unsaved: true,
        ..OwnFlow::new(id, 0, slot)
    })
}
