//! The layout of the three datagrams of rounds. The first byte says which follows.
//!
//! | first byte | kind | from | protected by |
//! | --- | --- | --- | --- |
//! | `0x24` | a [`Call`] | a parent, or any node as its beacon | the fleet key, and each entry by its meeting's keys |
//! | `0x25` | a [`Join`] | a child with no meeting | the fleet key |
//! | from `0x80` | a [frame](FrameHead) | a child | its meeting's keys |

mod call;
mod frame;
mod join;
mod level;
#[cfg(test)]
mod tests;

pub use call::{Answer, Beacon, Brief, CUT_OFF, Call, Depth, Entry, FAR_SEATS, PLAIN_CALL_BYTES, Seat, Terms, Welcome};
use embermesh_bundle::Role;
pub use frame::{FRAME_OVERHEAD, FrameHead, KNOCK_BYTES, Need, Note, RIDER_BYTES, Rank, Size};
pub use join::{ANSWERS_SPREAD, CERTIFICATE_BYTES, CertificateName, JOIN_BYTES, Join, certificate_name};
pub use level::Level;

/// What calls bear in place of a version, so that a node that cannot read them can name their sender.
pub const VERSION: u8 = 9;
pub const CALL: u8 = VERSION << 2;
pub const JOIN: u8 = CALL | 1;

pub const ROLES: [Role; 4] = [Role::Sensor, Role::Drone, Role::Truck, Role::Post];

/// Names one start of a node. Sessions do not outlive it.
pub type Incarnation = [u8; 3];
/// A hash of a node's number under the fleet key. Where two nodes have the same, a frame's tag tells them apart.
pub type Handle = u8;
/// For how many [steps](crate::timing::Timing::hold_step) after a datagram the floor stays taken.
pub type Hold = u8;
pub type ShortTag = [u8; 2];

fn role_bits(role: Role) -> u8 {
    ROLES.iter().take_while(|one| **one != role).count() as u8
}

/// Packs flags from bit `first` up.
fn pack<const N: usize>(first: u8, flags: [bool; N]) -> u8 {
    flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u8::from(flag)) << first
}

fn unpack<const N: usize>(first: u8, bits: u8) -> [bool; N] {
    core::array::from_fn(|index| bits >> first >> index & 1 != 0)
}
