//! The `embermesh` command. Each subcommand is one file, with its `Args` and its `run`.

mod completions;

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
    /// Print completions for a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
