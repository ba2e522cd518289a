//! What a command post adds to a node. A node with no `[post]` table in its settings runs none of it.
//!
//! The post keeps a picture of the fleet by watching the node's inbox and reports, and acknowledges neither. The
//! console, GeoJSON and Cursor-on-Target are views of that picture. The MQTT bridge is different: it is an application,
//! and takes that place.

mod absence;
mod alarm;
pub mod archive;
pub mod backup;
mod catch_up;
pub mod clock;
mod cot;
mod cupboard;
mod follow;
pub mod heard;
pub mod http;
pub mod memory;
mod mqtt;
mod once;
pub mod orders;
pub mod picture;
mod post;
mod settings;
pub mod share;
pub mod shares;
pub mod shelf;
mod troubles;
mod watch;

pub use absence::{await_folder, await_repair};
pub use post::Post;
pub use settings::Settings;
pub use watch::{Calls, Watcher, trace};

/// Windows editors begin a UTF-8 file with one, and JSON has no place for it.
pub fn without_byte_order_mark(json: &[u8]) -> &[u8] {
    json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json)
}

fn xml_text(text: &str) -> String {
    // XML 1.0 cannot hold these at all, even escaped.
    let is_forbidden = |c: char| (c < ' ' && !matches!(c, '\t' | '\n' | '\r')) || matches!(c, '\u{fffe}' | '\u{ffff}');
    quick_xml::escape::escape(text.replace(is_forbidden, "\u{fffd}")).into_owned()
}
