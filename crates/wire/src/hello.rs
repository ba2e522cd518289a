//! What a node says of itself when it meets another.

use alloc::vec::Vec;

use embermesh_bundle::{Bar, NodeId, wire_struct};
use embermesh_clock::{RunName, TimeReport, Timekeeping};
use embermesh_routing::Profile;

/// Opens a meeting, and is repeated when something in it has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    pub time: TimeReport,
    pub monotonic_ms: u64,
    /// See [`Clock::former_runs`](embermesh_clock::Clock::former_runs).
    pub former_runs: Vec<(RunName, u64)>,
    pub card: Card,
    /// A digest of the decrees that the sender holds.
    pub decrees: u64,
}
wire_struct!(Hello { time, monotonic_ms, former_runs, card, decrees });

/// One byte that ends a hello or a want list. Its lowest bit is always set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    pub timekeeping: Timekeeping,
    /// The sender marks the routes that cross a metered link. Release 0.5.0 only raises their price.
    pub marks_paid_routes: bool,
    /// The sender takes runs with more than the [usual](crate::Patience::USUAL) patience.
    pub waits_long: bool,
    /// The sender would rather not relay or mirror.
    pub saves_power: bool,
    /// What the sender's radio may not carry in this meeting, in either direction.
    pub bar: Bar,
}

impl Traits {
    pub fn to_byte(self) -> u8 {
        1 | (self.timekeeping as u8) << 1
            | u8::from(self.waits_long) << 3
            | u8::from(self.marks_paid_routes) << 4
            | u8::from(self.saves_power) << 5
            | (self.bar as u8) << 6
    }

    /// From what follows the record. A later release may add more, and those up to 0.4.0 send none.
    pub fn read(rest: &[u8]) -> Option<Self> {
        let bits = *rest.first()?;
        let timekeeping = match bits >> 1 & 3 {
            1 => Timekeeping::Battery,
            2 => Timekeeping::Lost,
            _ => Timekeeping::WhileOn,
        };
        let [waits_long, marks_paid_routes, saves_power] = [3, 4, 5].map(|bit| bits >> bit & 1 != 0);
        Some(Self { timekeeping, waits_long, marks_paid_routes, saves_power, bar: Bar::from_bits(bits >> 6) })
    }
}

/// What a node says of itself, in a hello or a summary.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Card {
    pub profile: Profile,
    /// The posts whose bulletins it has, and how many seconds old those are.
    pub bulletins: Vec<(NodeId, u16)>,
    /// From a sensor to a hub: the lowest number on its island.
    pub island: Option<NodeId>,
}
wire_struct!(Card { profile, bulletins, island });
