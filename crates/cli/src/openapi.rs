//! `embermesh openapi`

use std::process::ExitCode;

pub fn run() -> anyhow::Result<ExitCode> {
    println!("{}", embermesh_post::http::openapi().to_pretty_json()?);
    Ok(ExitCode::SUCCESS)
}
