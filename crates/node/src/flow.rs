//! What a node holds of one flow.
//!
//! [`Holdings`] has the pieces and the promises about them. What else the outbox, the inbox and the relay know of a
//! flow is in a part of its own, which is declared in its owner's folder and which only that folder can change at will.

mod census;
mod holdings;
mod table;

use std::ops::{Deref, RangeInclusive};
use std::time::Duration;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Port, Ranges, Role};
use embermesh_vault::{Ticket, Vault};

use crate::inbox::part::DestinationPart;
use crate::invariants::{Broken, require, require_within};
use crate::outbox::part::SourcePart;
use crate::relay::part::RelayPart;

pub use embermesh_vault::Held;
pub use holdings::{Holdings, Proof};
pub use table::Flows;

/// See [`Flow::port`].
pub fn port_of(flows: &Flows, id: FlowId) -> Option<Port> {
    flows.get(&id)?.port()
}

/// The ids of all flows to `destination`.
pub fn flows_to(destination: NodeId) -> RangeInclusive<FlowId> {
    let first = FlowId { destination, source: NodeId(0), class: Class::Task, epoch: Epoch::new(0) };
    first..=FlowId { source: NodeId(u32::MAX), class: Class::Control, epoch: Epoch::new(u64::MAX), ..first }
}

/// The ids of the flows that differ from `flow` only in their epoch.
pub fn every_epoch_of(flow: FlowId) -> RangeInclusive<FlowId> {
    FlowId { epoch: Epoch::new(0), ..flow }..=FlowId { epoch: Epoch::new(u64::MAX), ..flow }
}

#[derive(Debug, Default)]
pub struct Flow {
    /// Every flow in the table has it.
    id: Option<FlowId>,
    pub holdings: Holdings,
    pub source: SourcePart,
    pub destination: DestinationPart,
    pub relay: RelayPart,
    /// Too old by the wall clocks, which may yet be put right. They are kept, but their chain is not checked.
    pub too_old: Ranges,
    /// Covers everything stored for this flow so far.
    pub written: Ticket,
    pub sweep_at: Option<Instant>,
}

/// Anyone may read a flow's holdings as its own.
impl Deref for Flow {
    type Target = Holdings;

    fn deref(&self) -> &Holdings {
        &self.holdings
    }
}

impl Flow {
    /// A flow of `pieces`, which are in order, all owed, and all at their depth limit.
    pub fn recovered(id: FlowId, pieces: Vec<Held>, now: Instant) -> Self {
        let holdings = Holdings::recovered(pieces);
        Self { id: Some(id), relay: RelayPart::recovered(&holdings), holdings, sweep_at: Some(now), ..Self::default() }
    }

    /// The service that the pieces here are for. A source never mixes ports in a flow, nor a port with the application.
    pub fn port(&self) -> Option<Port> {
        self.all().next()?.port
    }

    /// Deletes pieces, but remembers what neighbours have to do with them.
    pub fn discard(&mut self, pieces: &Ranges, proof: Proof, vault: &mut Vault) {
        self.discard_with(pieces, proof, vault, |held, vault| vault.remove(held.record));
    }

    /// The same, but each piece's record is left to `dispose`.
    pub fn discard_with(
        &mut self,
        pieces: &Ranges,
        proof: Proof,
        vault: &mut Vault,
        mut dispose: impl FnMut(Held, &mut Vault),
    ) {
        let removed = self.holdings.remove(pieces, proof, |held| dispose(held, vault));
        self.id.into_iter().for_each(|id| vault.unlist(id, &removed));
        self.too_old.subtract(&removed);
        self.source.forget(&removed);
        self.destination.handle_removed(&removed);
        self.relay.handle_removed(&removed, &self.holdings, vault);
    }

    /// Checks which combinations of a piece's sets are legal, beyond those that [`Holdings`] states.
    pub fn check(&self, id: FlowId, me: NodeId, role: Role) -> Result<(), Broken> {
        let ends_here = id.ends_at(me, role);
        self.holdings.check(ends_here)?;
        let (held, kept) = (("held", self.held()), ("kept", self.kept()));
        require_within(("too_old", &self.too_old), held)?;
        require_within(("in_doubt", &self.in_doubt()), held)?;
        require_within(("warned", &self.source.pieces()), kept)?;
        if id.source == me {
            require_within(held, kept)?;
        } else {
            let of_a_source = [self.embargoed(), &self.source.pieces()];
            require(of_a_source.iter().all(|set| set.is_empty()), "only a source embargoes or warns")?;
        }
        let misplaced = if ends_here { self.relay.in_doubt() } else { self.destination.in_doubt() };
        require(misplaced.is_empty(), "a destination doubts by its ledger, and any other node by a notice")?;
        self.relay.check(id, me, ends_here, &self.holdings)
    }

    /// The pieces that their destination has in doubt, by whichever part this node knows that.
    pub fn in_doubt(&self) -> Ranges {
        self.relay.in_doubt().union(self.destination.in_doubt())
    }

    pub fn sweep_by(&mut self, at: Instant) {
        // The lower bound on an age leaves out a millisecond.
        (at + Duration::from_millis(1)).bring_forward(&mut self.sweep_at);
    }
}
