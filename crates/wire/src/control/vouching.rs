//! What a device and an issuer say when lost disks leave the order of tasks unclear.

use alloc::vec::Vec;

use embermesh_bundle::{Epoch, FlowId, Ranges, Seq, wire_struct};

use crate::piece::Retry;

/// A device's question. The answer repeats it, and counts only while the device would still ask the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub flow: FlowId,
    pub tasks: Ranges,
    /// The device's start. A word that was given to a lost disk proves nothing.
    pub start: Epoch,
    /// The issuer's start from which the device last ran a task.
    pub last_run: Option<Epoch>,
    /// The steady time of the device's loss, and how long ago that was at least.
    pub loss: Option<(u64, u64)>,
}
wire_struct!(Query { flow, tasks, start, last_run, loss });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voucher {
    pub may_run: Ranges,
    /// The issuer's tasks for this device that have no outcome yet, by start.
    pub open: Vec<(Epoch, Ranges)>,
    /// Those of them that were surely accepted after the device's loss.
    pub since_loss: Vec<(Epoch, Ranges)>,
    /// The retries among `may_run`. Only a device of 0.6.0 or earlier reads this, to give them a later place.
    pub retries: Vec<(Seq, Retry)>,
}
wire_struct!(Voucher { may_run, open, since_loss, retries });

/// What an issuer can prove of the tasks that it does not vouch for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hindsight {
    /// It knows how these ended.
    pub over: Ranges,
    /// These starts came after the one that was asked about.
    pub later: Vec<Epoch>,
}
wire_struct!(Hindsight { over, later });
