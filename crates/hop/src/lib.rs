//! One hop over a narrow radio: what a node and a microcontroller share. It needs only `core` and `alloc`.
//!
//! Like the link above it, it does no I/O and reads no clock. `docs/internals/rounds.md` explains the design.
//!
//! | module | job |
//! | --- | --- |
//! | `lane` | records in a stream of bytes that frames cut anywhere |
//! | `seal`, `cipher` | what the fleet key protects, and what a meeting's keys do |
//! | `noise`, `handshake` | where those keys come from |
//! | `wire` | the layout of calls, joins and frames |
//! | `meeting`, `ditto` | either end of a meeting: its lanes, what is in flight, and the record that need not be spelled out |
//! | `vigil` | when silence calls for a probe, and when it ends a meeting |
//! | `timing`, `floor`, `busy`, `station` | a modem's times, when its channel is open, and all that its parent and children share |
//! | `duty` | the airtime that a duty cycle leaves |
//! | `child` | the child's side of rounds |

#![no_std]

extern crate alloc;
#[cfg(test)]
extern crate std;

mod busy;
pub mod child;
pub mod cipher;
pub mod ditto;
pub mod duty;
pub mod floor;
pub mod handshake;
pub mod lane;
pub mod meeting;
pub mod noise;
pub mod seal;
pub mod station;
pub mod timing;
pub mod vigil;
pub mod wire;
