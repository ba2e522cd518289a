//! The `embermesh` command. Each subcommand is one file, with its `Args` and its `run`.

mod compile;
mod completions;
mod import;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A store-carry-forward mesh with custody transfer, for links that never hold steady.
#[derive(Parser)]
#[command(name = "embermesh", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Turn a scenario into a workload folder, or just check it
    Compile(compile::Args),
    /// Turn recorded contacts or GPX tracks into a workload folder
    Import(import::Args),
    /// Print completions for a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Compile(args) => compile::run(args),
        Command::Import(args) => import::run(args),
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
