//! Those who are heard, and with whom no sound meeting is possible. Only an operator can mend that, so they are reported.

use std::fmt;
use std::mem::discriminant;
use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Reader};

use embermesh_hop::wire::VERSION as MODEM_VERSION;

use crate::MAX_PEERS;
use crate::wire::{CallSeal, Incarnation, OLD_MODEM_VERSION, VERSION, call_version};

/// One odd call may be noise, or have been overtaken by its sender's restart.
const LEAST_CALLS: u32 = 3;
const REMEMBERED_FOR: Duration = Duration::from_secs(300);
/// Of each kind, so that another fleet's crowd cannot hide a clone.
const MOST_STRANGERS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Oddity {
    /// Its calls do not open with this fleet's key.
    OtherFleet,
    OtherVersion {
        node: NodeId,
        version: u8,
    },
    /// It speaks this wire, but runs release 0.4.0 or an earlier one.
    TooOld {
        node: NodeId,
    },
    /// Two starts of one node are calling at once.
    Clone {
        node: NodeId,
    },
    /// Its beacons come, and it has long been called in vain.
    Unanswering {
        node: NodeId,
    },
    /// This node has [`MAX_PEERS`] neighbours already.
    TooMany,
}

impl fmt::Display for Oddity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::OtherFleet => write!(f, "a neighbour was enrolled in another fleet"),
            Self::OtherVersion { node, version: VERSION | MODEM_VERSION } => {
                write!(f, "only one of this node and node {node} takes their radio for a modem: check the settings")
            }
            Self::OtherVersion { node, version: OLD_MODEM_VERSION } => {
                write!(f, "node {node} runs release 0.6.0 or an older one on its modem: upgrade that node")
            }
            Self::OtherVersion { node, version } => {
                let older = if version < VERSION { "that node" } else { "this node" };
                write!(f, "node {node} speaks wire version {version}, not {VERSION}: upgrade {older}")
            }
            Self::TooOld { node } => write!(f, "node {node} runs release 0.4.0 or an older one: upgrade that node"),
            Self::Clone { node } => write!(f, "two machines are running as node {node}: stop one"),
            Self::Unanswering { node } => write!(f, "node {node} is heard and does not answer"),
            Self::TooMany => write!(f, "a caller is ignored, since this node has {MAX_PEERS} neighbours: add a hub"),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Stranger {
    pub oddity: Oddity,
    pub address: SocketAddr,
    pub heard_at: Instant,
    calls: u32,
}

impl fmt::Display for Stranger {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let advice = match self.oddity {
            // A serial modem's datagrams come from no address.
            Oddity::Unanswering { .. } if self.address.ip().is_unspecified() => {
                ": check both modems and their antennas"
            }
            Oddity::Unanswering { .. } => ": check addresses, routes, firewalls and signal",
            _ => "",
        };
        write!(f, "{}{advice}", self.oddity)
    }
}

#[derive(Default)]
pub struct Strangers(Vec<Stranger>);

impl Strangers {
    pub fn note(&mut self, heard_at: Instant, address: SocketAddr, oddity: Oddity) {
        self.0.retain(|one| heard_at - one.heard_at < REMEMBERED_FOR);
        let is_same =
            |one: &&mut Stranger| one.oddity == oddity && (oddity != Oddity::OtherFleet || one.address == address);
        if let Some(known) = self.0.iter_mut().find(is_same) {
            *known = Stranger { oddity, address, heard_at, calls: known.calls.saturating_add(1) };
            if known.calls == LEAST_CALLS {
                tracing::warn!(%address, "{known}");
            }
        } else if self.0.iter().filter(|one| discriminant(&one.oddity) == discriminant(&oddity)).count()
            < MOST_STRANGERS
        {
            self.0.push(Stranger { oddity, address, heard_at, calls: 1 });
        }
    }

    /// Returns the body of a call that `seal` opens. The sender of any other call is noted.
    pub fn open_call<'a>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        seal: &CallSeal,
        datagram: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let version = call_version(*datagram.first()?)?;
        let is_ours = version == seal.version();
        let oddity = match if is_ours { seal.open(datagram) } else { seal.with_version(version).open(datagram) } {
            Some(body) if is_ours => return Some(body),
            Some(body) => Oddity::OtherVersion { node: Reader::new(body).get().ok()?, version },
            None => Oddity::OtherFleet,
        };
        self.note(now, from, oddity);
        None
    }

    pub fn forget(&mut self, oddity: Oddity) {
        self.0.retain(|one| one.oddity != oddity);
    }

    pub fn recent(&self, now: Instant) -> impl Iterator<Item = &Stranger> {
        self.0.iter().filter(move |one| one.calls >= LEAST_CALLS && now - one.heard_at < REMEMBERED_FOR)
    }
}

/// The last two starts of one peer that were heard, the latest first, each with its highest counter.
#[derive(Default)]
pub struct Starts([(Incarnation, u32); 2]);

impl Starts {
    pub fn has_seen(&self, incarnation: Incarnation, counter: u32) -> bool {
        self.0.iter().any(|(start, highest)| *start == incarnation && counter <= *highest)
    }

    /// Whether this is a new call from a start that another had followed. After a true restart the old one is silent.
    pub fn runs_twice(&mut self, incarnation: Incarnation, counter: u32) -> bool {
        let ([latest, former], heard) = (self.0, (incarnation, counter));
        let is_former = incarnation == former.0;
        if incarnation == latest.0 {
            self.0[0] = heard.max(latest);
        } else if !is_former || heard > former {
            self.0 = [heard, latest];
            return is_former;
        }
        false
    }
}
