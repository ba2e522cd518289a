//! The inbox by itself, with no relay, no outbox and no link.

mod delivery;
mod device;
mod doubt;
mod precedence;
