//! `embermesh openapi`

use std::io::Write;
use std::process::ExitCode;

pub fn run() -> anyhow::Result<ExitCode> {
    writeln!(std::io::stdout(), "{}", embermesh_post::http::openapi().to_pretty_json()?)?;
    Ok(ExitCode::SUCCESS)
}
