//! The messages for which room is kept while they arrive, and those that found none.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Seq};
use embermesh_store::Full;

use crate::flow::{Flows, every_epoch_of};
use crate::room::{Arrival, Placement, Room};

const MOST_TURNED_AWAY: usize = 16;
const MOST_RANGES_TURNED_AWAY: usize = 128;
/// Messages of one size differ by a few bytes of head.
const NEEDS_ALIKE_WITHIN: u64 = 32;

/// A message of several pieces that has begun to arrive. The room for the rest is kept for it.
#[derive(Clone, Copy, Debug)]
pub struct Arriving {
    pub pieces: u64,
    /// How many of the missing pieces will take the room of their quarantined copies.
    pub replacing: u64,
    pub bytes_each: u64,
    pub arrival: Arrival,
    /// How many pieces were here at the last look, and when that last changed.
    pub progress: (u64, Instant),
}

/// Pieces that were refused for what only their contents showed. Later offers of them need not be tried out.
#[derive(Debug)]
pub struct TurnedAway {
    pieces: Ranges,
    need: Need,
}

/// What a message needs in order to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub arrival: Arrival,
    pub bytes: u64,
    /// It will have an entry as soon as it is whole.
    pub is_in_turn: bool,
    /// Its flow, and how many of its source's starts may have pieces here.
    pub most_starts: Option<(FlowId, usize)>,
    /// Its flow, and how much its source's starts may have here with it.
    pub most_bytes: Option<(FlowId, u64)>,
}

/// The file that a task waits for, and until when that may come.
#[derive(Clone, Copy, Debug)]
pub struct FileWait {
    pub file: MessageId,
    pub until: Instant,
}

impl Need {
    pub fn place(self, room: Room) -> Result<Placement, Full> {
        if let Some((id, most)) = self.most_starts {
            let starts = room.flows.range(every_epoch_of(id)).filter(|(_, flow)| !flow.held().is_empty());
            if room.flows.get(&id).is_none_or(|flow| flow.held().is_empty()) && starts.take(most).count() == most {
                return Err(Full::Cap);
            }
        }
        if let Some((id, most)) = self.most_bytes {
            let here: u64 = room.flows.range(every_epoch_of(id)).map(|(_, flow)| flow.bytes()).sum();
            if here > 0 && here + self.bytes > most {
                return Err(Full::Cap);
            }
        }
        room.admit_whole(self.arrival, self.bytes).map(|()| Placement::Store).or_else(|full| {
            (self.is_in_turn && room.escape_buffer_can_take(self.bytes)).then_some(Placement::EscapeBuffer).ok_or(full)
        })
    }
}

pub fn pieces_here(flows: &Flows, id: MessageId, pieces: u64) -> u64 {
    flows.get(&id.flow).map_or(0, |flow| flow.held().intersection(&(id.seq..id.seq + pieces).into()).count())
}

#[derive(Debug, Default)]
pub struct Arrivals {
    pub arriving: BTreeMap<MessageId, Arriving>,
    /// By task, whether that is here or has been turned away.
    pub file_waits: BTreeMap<MessageId, FileWait>,
    turned_away: BTreeMap<FlowId, Vec<TurnedAway>>,
}

impl Arrivals {
    pub fn is_arriving(&self, id: FlowId, seq: Seq) -> bool {
        let latest = self.arriving.range(..=MessageId { flow: id, seq }).next_back();
        latest.is_some_and(|(first, arriving)| first.flow == id && seq < first.seq + arriving.pieces)
    }

    pub fn bytes_still_to_come(&self, flows: &Flows) -> u64 {
        let missing = |(id, one): (&MessageId, &Arriving)| {
            (one.pieces - pieces_here(flows, *id, one.pieces)).saturating_sub(one.replacing) * one.bytes_each
        };
        self.arriving.iter().map(missing).sum()
    }

    /// The pieces that would be refused again if they were sent.
    pub fn turned_away<'a>(&'a self, id: FlowId, room: Room<'a>) -> impl Iterator<Item = (Full, Ranges)> {
        let refused = move |one: &TurnedAway| Some((one.need.place(room).err()?, one.pieces.clone()));
        self.turned_away.get(&id).into_iter().flatten().filter_map(refused)
    }

    /// The size of the smallest refused message that would fit if the spares went.
    pub fn bytes_shut_out_by_spares(&self, id: FlowId, room: Room) -> Option<u64> {
        let needs = self.turned_away.get(&id)?.iter().map(|one| one.need);
        let refused = needs.filter(|need| need.arrival != Arrival::InDoubt && need.place(room).is_err());
        let Need { arrival, bytes, .. } = refused.min_by_key(|need| need.bytes)?;
        room.admit_whole(arrival, bytes.saturating_sub(room.spare_bytes())).is_ok().then_some(bytes)
    }

    /// The last piece that was refused as in doubt. The pieces before it are older, and so are in doubt too.
    pub fn last_turned_away_in_doubt(&self, id: FlowId, room: Room) -> Option<Seq> {
        let is_refused = |one: &&TurnedAway| one.need.arrival == Arrival::InDoubt && one.need.place(room).is_err();
        self.turned_away.get(&id)?.iter().filter(is_refused).filter_map(|one| one.pieces.last()).max()
    }

    /// Something has moved in this flow, so what was turned away may now be in turn.
    pub fn reconsider(&mut self, id: FlowId) {
        self.turned_away
            .extract_if(every_epoch_of(id), |_, refused| id.class == Class::Task || refused.len() == MOST_TURNED_AWAY)
            .for_each(drop);
    }

    pub fn turn_away(&mut self, id: FlowId, message: Range<Seq>, need: Need) {
        let refused = self.turned_away.entry(id).or_default();
        let is_alike = |one: &&mut TurnedAway| {
            Need { bytes: need.bytes, ..one.need } == need
                && one.need.bytes.abs_diff(need.bytes) <= NEEDS_ALIKE_WITHIN
                && one.pieces.iter().len() < MOST_RANGES_TURNED_AWAY
        };
        if let Some(alike) = refused.iter_mut().find(is_alike) {
            alike.pieces.insert(message);
            alike.need.bytes = alike.need.bytes.max(need.bytes);
        } else if refused.len() < MOST_TURNED_AWAY {
            refused.push(TurnedAway { pieces: message.into(), need });
        }
    }

    /// A message that was turned away has come again, and is judged afresh.
    pub fn forget_refusal(&mut self, id: FlowId, message: Range<Seq>) {
        if let Some(refused) = self.turned_away.get_mut(&id) {
            refused.retain_mut(|one| {
                one.pieces.remove(message.clone());
                !one.pieces.is_empty()
            });
        }
    }

    pub fn retain_refusals(&mut self, is_known: impl Fn(&FlowId) -> bool) {
        self.turned_away.retain(|id, _| is_known(id));
    }
}
