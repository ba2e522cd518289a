//! Logs in virtual time.

use std::{env, fmt, io};

use tracing_subscriber::filter::{ParseError, Targets, dynamic_filter_fn};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use super::Spotlight;

/// Logs what `EMBERMESH_LOG` asks for, of these nodes or else of all. Only the first call has an effect.
pub fn log_in_virtual_time(nodes: Vec<u32>) -> Result<(), ParseError> {
    let Ok(wanted) = env::var("EMBERMESH_LOG") else { return Ok(()) };
    let stamp: fn(&mut Writer) -> fmt::Result = |line| {
        let Spotlight { node, t_s } = Spotlight::current();
        write!(line, "{t_s:11.6} node {node}")
    };
    let chosen = dynamic_filter_fn(move |_, _| nodes.is_empty() || nodes.contains(&Spotlight::current().node.0));
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_ansi(false).with_timer(stamp);
    _ = tracing_subscriber::registry().with(wanted.parse::<Targets>()?).with(lines.with_filter(chosen)).try_init();
    Ok(())
}
