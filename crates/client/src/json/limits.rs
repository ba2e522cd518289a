//! What the HTTP interface allows. Together they bound the memory that clients can make a node use.

use std::time::Duration;

pub const MAX_JSON_BYTES: usize = 4 << 20;
/// For a call that has the file for a group in base64, with a booking for each member.
pub const MAX_JSON_WITH_FILE_BYTES: usize = embermesh_api::MAX_GROUP_BYTES as usize / 3 * 4 + MAX_JSON_BYTES;
/// Requests above this size take turns, [`MAX_LARGE_REQUESTS`] at a time. Smaller ones never wait behind them.
pub const SMALL_JSON_BYTES: usize = 128 << 10;
pub const MAX_LARGE_REQUESTS: usize = 4;
pub const MAX_BATCH_MESSAGES: usize = 10_000;
pub const MAX_KEY_BYTES: usize = 256;
pub const DEFAULT_PAGE_ENTRIES: usize = 1_000;
pub const MAX_PAGE_ENTRIES: usize = 10_000;
/// Reads of the inbox and the reports that wait, or whose replies have not all been taken. One reader needs two.
pub const MAX_PAGES_UNDER_WAY: usize = 8;
/// Counted apart, so that watchers never keep the owner waiting.
pub const MAX_WATCHES_UNDER_WAY: usize = 16;
pub const MAX_WAIT: Duration = Duration::from_secs(3600);
/// For each of the Unix socket and TCP, so that strangers on the network cannot shut out local applications.
pub const MAX_CONNECTIONS: usize = 128;
/// How long a connection may take to send its headers, its JSON or more of a file, or to take more of a reply.
pub const IDLE_CONNECTION: Duration = Duration::from_secs(60);
