//! What a spreader is told of its node, and what it asks of it.

use embermesh_bundle::{NodeId, Ranges};
use embermesh_link::{Air, CastingTurns};
use embermesh_wire::object::{Burden, Content, KeepingTalk, PartTalk, SYMBOL_BYTES, ShortName};

/// What these multiply a link's cost by.
const POOR: u32 = 8;
const METERED: u32 = 1024;
/// Wi-Fi sends broadcasts at its lowest rate, so on a faster radio a cast would cost more than several copies.
const FASTEST_CASTING_BPS: f64 = 2e6;

/// The parts on a node's disk.
pub trait PartStore {
    fn held(&self, content: Content) -> Ranges;
    /// A part that turns out to be damaged is held no more.
    fn read(&mut self, content: Content, part: u64) -> Option<Vec<u8>>;
    /// Returns whether there was room. The part has been checked.
    fn keep(&mut self, content: Content, part: u64, bytes: &[u8]) -> bool;
    fn discard(&mut self, content: Content, parts: &Ranges);
}

/// Why a node would fetch an object that no neighbour has asked it for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    None,
    /// It may be of use later, so it is taken from a neighbour that keeps it anyway.
    Offered,
    Needed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stance {
    pub interest: Interest,
    /// Without room for the whole object, a node passes parts on through its memory.
    pub has_room: bool,
    /// It then stores up to so many for those who are cut off.
    pub load_parts: u64,
    /// Where they last needed a load to begin, which may have been before a restart.
    pub load_from: Option<u64>,
    /// The issuer for which it is a second disk, or would be unless relieved.
    pub guards_for: Option<(NodeId, Burden)>,
    /// What it has is on its disk and is never evicted, so a whole copy counts as a second disk.
    pub is_lasting: bool,
}

/// The link to a neighbour.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contact {
    pub air: Air,
    pub is_poor: bool,
    pub is_metered: bool,
}

impl Contact {
    /// Microseconds of airtime for one symbol. It leaves out the load, which a transfer itself changes.
    pub(crate) fn cost(&self) -> u32 {
        let clean = self.air.frame.as_micros() as u64 * SYMBOL_BYTES as u64 / self.air.frame_bytes as u64;
        let factor = if self.is_poor { POOR } else { 1 } * if self.is_metered { METERED } else { 1 };
        (clean as u32).max(1).saturating_mul(factor)
    }

    pub(crate) fn suits_casts(&self) -> bool {
        let rate_bps = 8.0 * self.air.frame_bytes as f64 / self.air.frame.as_secs_f64();
        !self.is_poor && !self.is_metered && rate_bps <= FASTEST_CASTING_BPS
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// It must keep its order with the symbols, unless it is `Crowded`.
    Tell(NodeId, ShortName, PartTalk),
    /// It must keep its order with `Tell`.
    TellOfKeeping(NodeId, ShortName, KeepingTalk),
    /// [`Spreader::pull`](crate::Spreader::pull) has something.
    Wake(NodeId),
    /// [`Spreader::pull_cast`](crate::Spreader::pull_cast) has something for this radio.
    WakeCasts(usize),
    /// The supplier on this modem casts in these turns.
    ExpectCasts(usize, CastingTurns),
    /// A part did not match its hash, and was dropped.
    Rejected,
}
