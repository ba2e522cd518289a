//! `embermesh sim`: plays a workload in virtual time, or searches for faults.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;
use std::{fs, panic};

use anyhow::Context;
use embermesh_bundle::Class;
use embermesh_heap::Mode;
use embermesh_lab::explore::{Case, FIRST_LEAF, Harm, Search, Trial, search};
use embermesh_lab::sim::{Footprint, Mesh, Options, Spotlight, Whereabouts};
use embermesh_lab::{Progress, Record, Script, Summary};
use embermesh_node::Tuning;
use embermesh_report::{Played, Run};
use embermesh_workload::Workload;

/// The virtual time between looks at the progress line.
const STRIDE_S: f64 = 10.0;
/// About as many as a whole fleet makes in two hours.
const REMEMBERED_SIGNATURES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("mode").required(true))]
pub struct Args {
    /// A workload folder or a scenario file
    #[arg(group = "mode", requires = "out")]
    workload: Option<PathBuf>,
    /// The folder for the run record and the summary
    #[arg(long, value_name = "DIR", conflicts_with = "explore")]
    out: Option<PathBuf>,
    #[command(flatten)]
    tuning: crate::tuning::Args,
    /// How many threads to use, which changes no result [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Log only these nodes. EMBERMESH_LOG says what is logged, such as `debug`
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    log_nodes: Vec<u32>,
    /// Also write footprint.csv: the memory, disk and air that the nodes of each role use, every ten seconds
    #[arg(long, requires = "workload")]
    footprint: bool,
    /// Also write kinds.csv: the airtime that each kind of record takes
    #[arg(long, requires = "workload")]
    kinds: bool,
    /// Limit the datagrams that the whole mesh receives in a second, as overloaded machines do: 30000,3000@60,30000@70
    #[arg(long, value_name = "RATE[@FROM_S],...", value_delimiter = ',', value_parser = limit, requires = "workload")]
    datagram_limit: Vec<Limit>,
    /// Search small random meshes for broken promises
    #[arg(long, group = "mode")]
    explore: bool,
    /// Play one seed of the search, or a case's script; with --out, write the script and a workload beside its record
    #[arg(long, value_name = "SEED|FILE", group = "mode")]
    replay: Option<String>,
    /// Before replaying, take away whatever the symptom that contains this text does not need
    #[arg(long, value_name = "SYMPTOM", num_args = 0..=1, default_missing_value = "")]
    #[arg(conflicts_with_all = ["workload", "explore"])]
    shrink: Option<String>,
    #[command(flatten)]
    search: SearchArgs,
}

#[derive(clap::Args)]
#[group(conflicts_with_all = ["workload", "replay"])]
struct SearchArgs {
    /// How many seeds to explore
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The seed to explore first. Those from 2000000000 are large meshes under overload, those from 3000000000 have damaged stores, those from 4000000000 have uneven delay, and those from 5000000000 have modems and duty cycles
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    first_seed: u64,
    /// List delays, but fail only on a wrong answer or a loss
    #[arg(long)]
    allow_delays: bool,
}

#[derive(Clone, Copy)]
struct Limit {
    datagrams_per_s: f64,
    from_s: f64,
}

fn limit(text: &str) -> anyhow::Result<Limit> {
    let (rate, from) = text.split_once('@').unwrap_or((text, "0"));
    let (rate, from): (NonZero<u32>, u32) = (rate.parse()?, from.parse()?);
    Ok(Limit { datagrams_per_s: rate.get().into(), from_s: from.into() })
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // A leaf's heap is held to its bound.
    let is_metered = args.footprint || args.replay.is_some() || args.search.first_seed >= FIRST_LEAF;
    embermesh_heap::switch(if is_metered { Mode::Metered } else { Mode::Fast });
    embermesh_trust::remember_signatures(REMEMBERED_SIGNATURES);
    let tuning = args.tuning.into();
    rayon::ThreadPoolBuilder::new().num_threads(args.jobs.map_or(0, NonZero::get)).build_global()?;
    let passed = match (&args.workload, args.out.as_deref(), args.replay.as_deref()) {
        (Some(workload), Some(out), _) => simulate(workload, out, &args)?,
        (_, out, Some(case)) => replay(shrunk(find_case(case, tuning)?, args.shrink)?, out, args.log_nodes)?,
        _ => explore(&args.search, tuning)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn simulate(workload: &Path, out: &Path, args: &Args) -> anyhow::Result<bool> {
    let script = Arc::new(Script::new(Workload::load(workload)?));
    crate::compile::warn_of_strain(&script.workload);
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    log_in_virtual_time(args.log_nodes.clone())?;

    let (began, duration_s) = (Instant::now(), script.workload.duration_s);
    let mut progress = Progress::default();
    let mut footprint = args.footprint.then(|| Footprint::create(out)).transpose()?;
    let options = Options { tuning: args.tuning.into(), counts_kinds: args.kinds, ..Options::default() };
    let mut mesh = Mesh::new(Arc::clone(&script), options)?;
    let mut whereabouts = Whereabouts::default();
    let mut limits = args.datagram_limit.clone();
    limits.sort_by(|one, other| other.from_s.total_cmp(&one.from_s));
    for stride in 1..=(duration_s / STRIDE_S).ceil() as u64 {
        let until_s = duration_s.min(stride as f64 * STRIDE_S);
        while let Some(limit) = limits.pop_if(|limit| limit.from_s < until_s) {
            mesh.run_until(limit.from_s)?;
            mesh.airspace().set_limit(Some(limit.datagrams_per_s));
        }
        mesh.run_watched(until_s, &mut whereabouts)?;
        footprint.iter_mut().try_for_each(|footprint| mesh.measure(footprint))?;
        progress.show_run(mesh.now_s(), duration_s, mesh.log().accepted_count(), mesh.log().delivered_count());
    }
    drop(progress);
    eprintln!(
        "Simulated {} events in {:.1} s. Digest: {:016x}",
        mesh.events(),
        began.elapsed().as_secs_f64(),
        mesh.digest()
    );
    if args.kinds {
        mesh.spending().save(&script.workload.radios, out)?;
    }

    whereabouts.learn_numbers(mesh.log());
    let (record, inside) = mesh.finish()?;
    let summary = Summary::new(&script, &record, Some(&inside));
    save(&script, &record, &summary, out)?;
    let run = Run {
        source: workload,
        played: Played::InSimulation(&whereabouts),
        script: &script,
        record: &record,
        summary: &summary,
    };
    println!("{summary}\nReport: {}", run.write_report(out)?.display());
    Ok(summary.passed())
}

fn save(script: &Script, record: &Record, summary: &Summary, out: &Path) -> anyhow::Result<()> {
    record.save(script, out)?;
    Ok(summary.save(out)?)
}

fn explore(args: &SearchArgs, tuning: Tuning) -> anyhow::Result<bool> {
    let seeds = args.first_seed..args.first_seed.saturating_add(args.seeds);
    let (began, mut progress) = (Instant::now(), Progress::default());
    let show = move |so_far: &Search| {
        progress.show(|| format!("{} of {} seeds, {} failed", so_far.tried, args.seeds, so_far.failed()));
    };
    let found = with_quiet_panics(|| search(seeds, tuning, show));

    for (name, failures) in &found.failures {
        println!("{name}: {} seeds, such as {}\n    {}", failures.count, failures.seed, failures.detail);
        println!("    the first seeds: {:?}", failures.lowest);
    }
    println!("{} of {} seeds failed, in {:.0} s.", found.failed(), found.tried, began.elapsed().as_secs_f64());
    eprintln!("Digest: {:016x}", found.digest);
    if found.failed() > 0 {
        let [wrong, doubt, late] =
            [Harm::Wrong, Harm::NeedlessDoubt, Harm::Delay].map(|harm| found.failed.get(&harm).unwrap_or(&0));
        println!(
            "The worst in each: a loss or a wrong answer in {wrong}, needless doubt in {doubt}, a delay in {late}."
        );
        println!("To see one: embermesh sim --replay SEED --shrink");
    }
    Ok(found.failed.keys().all(|&harm| harm == Harm::Delay && args.allow_delays))
}

fn find_case(seed_or_file: &str, tuning: Tuning) -> anyhow::Result<Case> {
    let read = || anyhow::Ok(Case::from_script(&fs::read_to_string(seed_or_file)?, tuning)?);
    match seed_or_file.parse() {
        Ok(seed) => Ok(Case::from_seed(seed, tuning)),
        Err(_) => read().with_context(|| format!("cannot read the case in {seed_or_file}")),
    }
}

fn shrunk(case: Case, symptom: Option<String>) -> anyhow::Result<Case> {
    let Some(text) = symptom else { return Ok(case) };
    let shrunk = with_quiet_panics(|| {
        let symptom = case.symptoms().into_iter().find(|symptom| symptom.name.contains(&text))?;
        Some(case.shrink(&symptom.name))
    });
    shrunk.context("this seed shows no such symptom")
}

/// A node's panic is a symptom, and is reported with its seed.
fn with_quiet_panics<T>(work: impl FnOnce() -> T) -> T {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let outcome = work();
    panic::set_hook(report_panic);
    outcome
}

fn replay(case: Case, out: Option<&Path>, log_nodes: Vec<u32>) -> anyhow::Result<bool> {
    println!("{case}");
    if let Some(out) = out {
        let mut workload = case.workload.clone();
        workload.traffic.iter_mut().filter(|row| row.kind == Class::Alert).for_each(|row| row.kind = Class::Reading);
        workload.save(&out.join("workload"))?;
        case.write_script(&mut fs::File::create(out.join("case.jsonl"))?)?;
    }
    log_in_virtual_time(log_nodes)?;
    let Trial { script, record, summary, .. } = case.play()?;
    if let Some(out) = out {
        save(&script, &record, &summary, out)?;
    }
    println!("{summary}");
    let symptoms: Vec<_> = summary.failings().map(|finding| finding.what).collect();
    if !symptoms.is_empty() {
        println!("The case fails: {}", symptoms.join("; "));
    }
    Ok(symptoms.is_empty())
}

/// Stamps log lines and panics with the node that was running, and its time.
fn log_in_virtual_time(nodes: Vec<u32>) -> anyhow::Result<()> {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let Spotlight { node, t_s } = Spotlight::current();
        eprintln!("\nwhile running node {node} at {t_s:.6} s:");
        report_panic(info);
    }));
    embermesh_lab::sim::log_in_virtual_time(nodes).context("EMBERMESH_LOG")
}
