//! The `embermesh` command. Each subcommand is one file, with its `Args` and its `run`.

// The standard macros panic on a closed pipe, as in `embermesh sim … | head`. These let the command finish its work.
// Output that is acknowledged afterwards must go through `Target::print`, which fails instead.
#[macro_use(eprint, eprintln, println)]
extern crate anstream;

mod alerts;
mod backup;
mod bookmark;
mod cancel;
mod check;
mod compile;
mod completions;
mod demo;
mod doubt;
mod emulator;
mod enrol;
mod finish;
mod gateway;
mod group;
mod health;
mod import;
mod init;
mod man;
mod node;
mod openapi;
mod order;
mod plan;
mod post;
mod power;
mod progress;
mod publish;
mod quarantine;
mod range_test;
mod reader;
mod recv;
mod rekey;
mod reports;
mod retire;
mod run;
mod send;
mod sim;
mod status;
mod survey;
mod target;
mod trace;
mod tuning;
mod words;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static HEAP: embermesh_heap::Heap = embermesh_heap::Heap;

/// A store-carry-forward mesh with custody transfer, for links that never hold steady.
#[derive(Parser)]
#[command(name = "embermesh", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch 30 real nodes on narrow radios carry readings and an order, through jamming and a fire
    Demo(demo::Args),
    /// Play a workload on real processes, in real time, and judge it
    Run(run::Args),
    /// Stand in for the radios of a run that is spread over machines
    Emulator(emulator::Args),
    /// Create a fleet's authority
    Init(init::Args),
    /// Make credentials and a data folder for one node, or for a list
    Enrol(enrol::Args),
    /// Sign the decree that tells other nodes a node's key
    Announce(rekey::AnnounceArgs),
    /// Give a node new keys
    Rotate(rekey::Args),
    /// Sign the decree that shuts a lost or captured node out
    Revoke(rekey::RevokeArgs),
    /// Hand decrees to a running node, which spreads them through the mesh
    Publish(publish::Args),
    /// Check a node's settings, credentials and data folder
    Check(check::Args),
    /// Run a node
    Node(node::Args),
    /// Exchange standard bundles with other DTN nodes, beside a running node
    Gateway(gateway::Args),
    /// Submit a message or a file, and print its id once it is on disk
    Send(send::Args),
    /// Print what is in the inbox, and acknowledge it
    Recv(recv::Args),
    /// Print what became of this node's messages, and acknowledge it
    Reports(reports::Args),
    /// List the alerts that this truck or drone has heard, whoever they are for
    Alerts(alerts::Args),
    /// End a message's lifetime now
    Cancel(cancel::Args),
    /// Name groups of devices at a post, and send them tasks and files
    Group(group::Args),
    /// See a post's alerts and files, and change its map
    Post(post::Args),
    /// Write off burnt nodes at every post, so that no group, order or list of the silent waits for them
    Retire(retire::Args),
    /// Tell a task's issuer how it went
    Finish(finish::Args),
    /// Tell carriers when they will be in reach of which post
    Plan(plan::Args),
    /// Say where a message is known to be, and why it waits
    Trace(trace::Args),
    /// Settle messages that may have been delivered before a disk was lost
    Doubt(doubt::Args),
    /// See or take the readings, alerts and files whose keys are revoked
    Quarantine(quarantine::Args),
    /// Show a node's store, backlog and neighbours
    Status(status::Args),
    /// Log a neighbour's signal on a modem as CSV, while you walk
    RangeTest(range_test::Args),
    /// Add numbers, such as a battery's charge, to the health that this node sends its post
    Health(health::Args),
    /// Spare a sensor's weak battery, or keep the sensor from sleeping
    Power(power::Args),
    /// Plan masts, channels and drone routes for a list of sites on real terrain
    Survey(survey::Args),
    /// Play a workload on simulated nodes in virtual time, or search for faults
    Sim(sim::Args),
    /// Turn a scenario into a workload folder, or just check it
    Compile(compile::Args),
    /// Turn recorded contacts or GPX tracks into a workload folder
    Import(import::Args),
    /// Print the OpenAPI document of the HTTP interface
    Openapi,
    /// Write the manual pages
    Man(man::Args),
    /// Print completions for a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Init(args) => init::run(args),
        Command::Enrol(args) => enrol::run(args),
        Command::Announce(args) => rekey::announce(args),
        Command::Rotate(args) => rekey::rotate(args),
        Command::Revoke(args) => rekey::revoke(args),
        Command::Publish(args) => publish::run(args),
        Command::Check(args) => check::run(args),
        Command::Node(args) => node::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Send(args) => send::run(args),
        Command::Recv(args) => recv::run(args),
        Command::Reports(args) => reports::run(args),
        Command::Alerts(args) => alerts::run(args),
        Command::Cancel(args) => cancel::run(args),
        Command::Group(args) => group::run(args),
        Command::Post(args) => post::run(args),
        Command::Retire(args) => retire::run(args),
        Command::Finish(args) => finish::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Trace(args) => trace::run(args),
        Command::Quarantine(args) => quarantine::run(args),
        Command::Doubt(args) => doubt::run(args),
        Command::Status(args) => status::run(args),
        Command::RangeTest(args) => range_test::run(args),
        Command::Health(args) => health::run(args),
        Command::Power(args) => power::run(args),
        Command::Survey(args) => survey::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Compile(args) => compile::run(args),
        Command::Import(args) => import::run(args),
        Command::Openapi => openapi::run(),
        Command::Man(args) => man::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Run(args) => run::run(args),
        Command::Emulator(args) => emulator::run(args),
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
