//! Neighbours, sessions and paced, reliable lanes over half-duplex datagram radios.

mod api;

pub use api::{Lane, MAX_RECORD_BYTES, MIN_MTU, Outbound, RadioSpec, Transmit};
