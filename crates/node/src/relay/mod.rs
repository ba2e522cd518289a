//! Custody between neighbours.
//!
//! A holder offers ranges, the neighbour says which it wants, a run carries them, and a custody signal answers
//! once they are synced. What no other node can be sending skips the offer. Delivery notices travel back along
//! whatever path the pieces took, and also answer any later offer of them.

mod asking;
mod backpressure;
mod chain;
mod dispute;
mod meeting;
mod mirror;
mod notices;
mod parcels;
mod plan;
mod receive;
mod send;
mod summary;
mod suspicion;
mod wishes;

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{Class, Instant, NodeId, Ranges};

use crate::core::Core;
use crate::vault::Ticket;
use crate::wire::Terms;

pub use chain::{Probe, Vigil};
pub use mirror::mirrors_for;
use notices::NoticeBoard;
pub use parcels::Parcel;
use parcels::Standing;
pub use plan::may_split;
pub use suspicion::Stall;
pub use wishes::Wish;
use wishes::Wishing;

#[derive(Default)]
pub struct Relay {
    /// Custody signals that wait for their sync.
    signals: BTreeMap<(Ticket, NodeId, Terms), Ranges>,
    /// When to sync for signals that a notice has not made needless by then.
    signals_at: Option<Instant>,
    board: NoticeBoard,
    pub wishing: Wishing,

    standing: Vec<Standing>,

    /// The neighbours that have been asked to hold back, by destination and class.
    holding: BTreeMap<(NodeId, Class), BTreeSet<NodeId>>,
    review_holds_at: Option<Instant>,
    intake: backpressure::Intake,
    rounds: u32,
    /// As they were when the flows were last planned.
    uplinks: [Option<NodeId>; 2],
    /// The posts that can be reached now, and since when.
    pub reachable_since: BTreeMap<NodeId, Instant>,
}

impl Relay {
    pub fn deadline(&self) -> Option<Instant> {
        [self.signals_at, self.review_holds_at, self.wishing.next_at].into_iter().flatten().min()
    }

    fn new_round(&mut self) -> u32 {
        self.rounds = self.rounds.wrapping_add(1);
        self.rounds
    }
}

impl Core {
    pub fn handle_relay_timeout(&mut self) {
        let now = self.now();
        if self.relay.signals_at.take_if(|at| *at <= now).is_some() {
            self.sync_for_signals();
        }
        if self.relay.review_holds_at.take_if(|at| *at <= now).is_some() {
            self.review_holds();
        }
        if self.relay.wishing.next_at.take_if(|at| *at <= now).is_some() {
            self.send_wish();
        }
    }
}
