//! A pattern crosses a link once, however many runs have it.
//!
//! Every run opens with its patterns. As a record goes onto a lane, each that the lane has already carried is replaced
//! by the number of the slot in which the receiver keeps it, and the receiver puts it back. A lane delivers in order, so
//! the two agree for as long as their meeting lasts. Nothing else ever sees a run without its patterns.
//!
//! A parcel is the exception. The nodes on its way store nothing, so it only *names* the patterns that its addressee has.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{FlowId, Malformed, Reader, Role, Wire, wire_struct};
use embermesh_hop::lane::MAX_RECORD_BYTES;

use crate::parcel::Contents;
use crate::run::{PATTERN, encode_pattern, take_pattern};
use crate::{Pattern, Record};

/// A slot follows, and then the pattern that is to be kept there.
const KEEP: u8 = PATTERN + 1;
/// A slot follows.
const KEPT: u8 = PATTERN + 2;
/// A pattern's name follows. Only the addressee of a parcel reads it.
const NAMED: u8 = PATTERN + 3;
/// A flow's fresh readings and its backlog take turns, and may have different patterns.
const SLOTS_A_FLOW: usize = 2;

/// How many patterns a node keeps for one lane of one neighbour. Those of a usual reading take 50 kB on a sensor.
fn slots_of(role: Role) -> usize {
    if role == Role::Sensor { 192 } else { 4096 }
}

/// What a neighbour has in its slots.
#[derive(Debug, Default)]
pub struct PatternsSent {
    slots: Vec<Sent>,
    uses: u32,
}

#[derive(Debug)]
struct Sent {
    hash: u64,
    /// It only guides the choice of a slot, so two flows may share one.
    flow: u32,
    last_use: u32,
}

impl PatternsSent {
    /// Rewrites the record that `out` has from `start`, if it has patterns. It must then be sent on this lane.
    pub fn abridge(&mut self, receiver: Role, out: &mut Vec<u8>, start: usize) {
        let abridged = rewrite_runs(&out[start..], |flow, run, out| {
            while let Some(pattern) = take_pattern(run)? {
                match self.slot_for(flow, pattern, slots_of(receiver)) {
                    (slot, true) => (KEPT, slot).encode(out),
                    (slot, false) => {
                        (KEEP, slot).encode(out);
                        encode_pattern(pattern, out);
                    }
                }
            }
            Ok(())
        });
        match abridged {
            Ok(Some(record)) => _ = out.splice(start.., record),
            Ok(None) => {}
            // Another node's parcel goes on as it came, so the neighbour lacks what has just been noted.
            Err(_) => self.slots.clear(),
        }
    }

    /// Its slot, and whether the pattern is there already.
    fn slot_for(&mut self, flow: FlowId, pattern: &[u8], most: usize) -> (usize, bool) {
        self.uses = self.uses.wrapping_add(1);
        let sent = Sent { hash: hash_of(pattern), flow: hash_of(&flow.to_bytes()) as u32, last_use: self.uses };
        let its_flows: Vec<usize> = (0..self.slots.len()).filter(|&slot| self.slots[slot].flow == sent.flow).collect();
        let known = its_flows.iter().copied().find(|&slot| self.slots[slot].hash == sent.hash);
        let is_full = self.slots.len() == most;
        let stalest = its_flows.iter().copied().min_by_key(|&slot| self.slots[slot].last_use);
        let own = stalest.filter(|_| is_full || its_flows.len() >= SLOTS_A_FLOW);
        // Flows come round in turn, so displacing the stalest of all would always displace the next.
        let slot = known.or(own).unwrap_or(if is_full { sent.hash as usize % most } else { self.slots.len() });
        match self.slots.get_mut(slot) {
            Some(place) => *place = sent,
            None => self.slots.push(sent),
        }
        (slot, known.is_some())
    }
}

/// The slots that a node keeps for one lane of one neighbour.
#[derive(Debug, Default)]
pub struct PatternsHeard(Vec<Box<[u8]>>);

impl PatternsHeard {
    /// The record with its patterns in place, or `None` if it has none.
    pub fn restore(&mut self, me: Role, record: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let mut pattern_bytes = 0;
        rewrite_runs(record, |_, run, out| {
            while let [mark @ (KEEP | KEPT), ..] = *run.rest() {
                let (_, slot): (u8, usize) = run.get()?;
                if mark == KEEP && slot < slots_of(me) {
                    self.0.resize(self.0.len().max(slot + 1), Box::default());
                    self.0[slot] = take_pattern(run)?.ok_or(Malformed("a slot is given no pattern"))?.into();
                }
                let pattern = self.0.get(slot).ok_or(Malformed("a run names a pattern that was never sent"))?;
                pattern_bytes += pattern.len();
                if pattern_bytes > MAX_RECORD_BYTES {
                    return Err(Malformed("a record is too large with its patterns"));
                }
                encode_pattern(pattern, out);
            }
            Ok(())
        })
    }
}

/// The first bytes of a pattern's hash. It only has to tell the patterns of one flow apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PatternName([u8; 4]);
wire_struct!(PatternName { 0 });

impl PatternName {
    pub fn of(pattern: &[u8]) -> Self {
        Self((hash_of(pattern) as u32).to_le_bytes())
    }
}

/// The run with each of the `known` patterns replaced by its name.
pub fn name_patterns(run: &[u8], known: &[PatternName]) -> Result<Vec<u8>, Malformed> {
    let (mut run, mut out) = (Reader::new(run), Vec::new());
    while let Some(pattern) = take_pattern(&mut run)? {
        match PatternName::of(pattern) {
            name if known.contains(&name) => (NAMED, name).encode(&mut out),
            _ => encode_pattern(pattern, &mut out),
        }
    }
    out.extend_from_slice(run.rest());
    Ok(out)
}

/// The run with its patterns in place, or `None` if it names one that is not `known`.
pub fn restore_named<'a>(
    run: &[u8],
    known: impl Iterator<Item = &'a Pattern> + Clone,
) -> Result<Option<Vec<u8>>, Malformed> {
    let (mut run, mut out) = (Reader::new(run), Vec::new());
    while out.len() <= MAX_RECORD_BYTES {
        if let [NAMED, ..] = run.rest() {
            let (_, name): (u8, PatternName) = run.get()?;
            let Some(pattern) = known.clone().find(|pattern| PatternName::of(pattern) == name) else { return Ok(None) };
            encode_pattern(pattern, &mut out);
        } else if let Some(pattern) = take_pattern(&mut run)? {
            encode_pattern(pattern, &mut out);
        } else {
            out.extend_from_slice(run.rest());
            return Ok(Some(out));
        }
    }
    Err(Malformed("a run is too large with its patterns"))
}

/// Skips the slot numbers that open an abridged run, and returns their bytes.
pub(crate) fn take_kept_patterns<'a>(run: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let mut ahead = run.clone();
    while let [KEPT, ..] = ahead.rest() {
        ahead.get::<(u8, usize)>()?;
    }
    run.take(run.rest().len() - ahead.rest().len())
}

/// Has `rewrite` replace the opening of each run in a record. `None` if no run opens with a pattern.
fn rewrite_runs(
    record: &[u8],
    mut rewrite: impl FnMut(FlowId, &mut Reader, &mut Vec<u8>) -> Result<(), Malformed>,
) -> Result<Option<Vec<u8>>, Malformed> {
    let has_patterns = |run: &[u8]| run.first().is_some_and(|&mark| mark >= PATTERN);
    let mut rewrite = |flow, run: &[u8], mut out: Vec<u8>| {
        let mut run = Reader::new(run);
        rewrite(flow, &mut run, &mut out)?;
        out.extend_from_slice(run.rest());
        Ok(out)
    };
    let mut input = Reader::new(record);
    match Record::may_have_runs(record).then(|| input.get().ok()).flatten() {
        Some(Record::Run(header) | Record::PatientRun { header, .. }) if has_patterns(input.rest()) => {
            let (before, run) = record.split_at(record.len() - input.rest().len());
            rewrite(header.terms.flow, run, before.to_vec()).map(Some)
        }
        Some(Record::Parcel(mut parcel)) => match &mut parcel.contents {
            Contents::Pieces { runs, .. } if runs.iter().any(|(_, run)| has_patterns(run)) => {
                for (flow, run) in runs {
                    *run = rewrite(*flow, run, Vec::new())?;
                }
                Ok(Some(Record::Parcel(parcel).to_bytes()))
            }
            _ => Ok(None),
        },
        _ => Ok(None),
    }
}

fn hash_of(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(core::array::from_fn(|index| hash.as_bytes()[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_pattern_comes_back_only_where_it_is_known() {
        let [old, new]: [Pattern; 2] = [[1; 200], [2; 200]].map(|bytes| bytes.as_slice().into());
        let mut run = Vec::new();
        [&old, &new].into_iter().for_each(|pattern| encode_pattern(pattern, &mut run));
        run.extend([7, 8, 9]);
        let named = name_patterns(&run, &[PatternName::of(&old)]).unwrap();
        assert_eq!(run.len() - named.len(), 198);
        assert_eq!(restore_named(&named, [&old].into_iter()), Ok(Some(run)));
        assert_eq!(restore_named(&named, [&new].into_iter()), Ok(None));
        let bomb = (NAMED, PatternName::of(&old)).to_bytes().repeat(MAX_RECORD_BYTES / 100);
        assert!(restore_named(&bomb, [&old].into_iter()).is_err());
    }
}
