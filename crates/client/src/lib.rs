//! A client of a node's HTTP interface. It speaks in the node's own types and runs on tokio.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use embermesh_node::api::Read;
//! # async fn example() -> Result<(), embermesh_client::Error> {
//! let client = embermesh_client::Client::unix("/run/embermesh/api.sock");
//! let mut from = None;
//! loop {
//!     let page = client.inbox(Read { from, max_entries: 1000, wait: Duration::from_secs(30) }).await?;
//!     page.items.iter().for_each(|(entry, _)| println!("{entry:?}"));
//!     from = Some(page.next); // Presenting this acknowledges the page.
//! }
//! # }
//! ```

mod calls;
mod error;
mod files;
pub mod json;
pub mod tls;
mod transport;

pub use calls::Client;
pub use error::Error;
pub use transport::Address;
