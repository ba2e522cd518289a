//! A client of a node's HTTP interface. It speaks in the node's own types and runs on tokio.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use embermesh_api::{Entry, Read};
//! # async fn example() -> Result<(), embermesh_client::Error> {
//! let client = embermesh_client::Client::unix("/run/embermesh/api.sock");
//! // With this, a node that has lost its disk can tell what the application has had.
//! let mut recorder = embermesh_client::Recorder::open("inbox.record").map_err(embermesh_client::Error::Local)?;
//! let mut from = recorder.position();
//! loop {
//!     let page = recorder.read(&client, Read { from, max_entries: 1000, wait: Duration::from_secs(30) }).await?;
//!     for (entry, _) in page.items {
//!         let Entry::Message(message) = entry else { continue };
//!         let mut body = message.body.unwrap_or_default();
//!         // A large body is not in the page, and is gone once the page is acknowledged.
//!         if (body.len() as u64) < message.len {
//!             assert_eq!(client.download(message.id, &mut body).await?, message.len);
//!         }
//!         println!("{} {}", message.id, body.escape_ascii());
//!     }
//!     from = Some(page.next); // Presenting this acknowledges the page.
//! }
//! # }
//! ```

mod calls;
mod error;
mod files;
mod groups;
pub mod json;
mod lookout;
pub mod net;
mod owner;
mod quarantine;
mod recorder;
mod sending;
mod stopwatch;
pub mod tls;
mod transport;

pub use calls::Client;
pub use embermesh_store::ensure_lasting;
pub use error::Error;
pub use lookout::Lookout;
pub use owner::{Owner, Settled};
pub use recorder::{RecordFile, Recorder};
pub use sending::intent_of_file;
pub use transport::Address;
