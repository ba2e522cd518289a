//! Measures the store on a real disk. Each run is one experiment, so that the process's memory and I/O are its alone.
//!
//! `cargo run --release -p embermesh-store --example measure -- FOLDER sensor`

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use embermesh_store::{FolderDisk, LogStore, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A 300-byte reading with the node's header.
const READING: [u8; 350] = [0x5A; 350];

#[derive(Parser)]
struct Args {
    /// Empty or missing, except for `reopen`.
    folder: PathBuf,
    experiment: Experiment,
    #[arg(long, default_value_t = 1 << 30)]
    cap_bytes: u64,
    /// How many readings to put. The default suits the experiment.
    #[arg(long)]
    count: Option<usize>,
    #[arg(long, default_value_t = 1000)]
    batch: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Experiment {
    /// A million readings, `--batch` to a commit.
    Batch,
    /// Opens and scans what `batch` left.
    Reopen,
    /// A commit for each reading, which also removes the one from ten readings ago.
    Sensor,
    /// Keeps the store full while removing readings at random, ten to a commit.
    Brim,
}

fn main() -> Result<()> {
    let args = Args::parse();
    fs::create_dir_all(&args.folder)?;
    let (heap_kib, started) = (own_figure("status", "RssAnon")?, Instant::now());
    let mut store = LogStore::open(FolderDisk::open(&args.folder)?, args.cap_bytes)?;
    let mut run =
        Run { store: &mut store, args: &args, commit_micros: Vec::new(), peak_bytes: 0, observing: Duration::ZERO };
    let records = match args.experiment {
        Experiment::Batch => run.batch(args.count.unwrap_or(1_000_000))?,
        Experiment::Reopen => run.scan(),
        Experiment::Sensor => run.sensor(args.count.unwrap_or(5_000))?,
        Experiment::Brim => run.brim(args.count.unwrap_or(20_000))?,
    };
    let seconds = (started.elapsed() - run.observing).as_secs_f64();

    print!("{records} records in {seconds:.3} s, {:.0}/s", records as f64 / seconds);
    run.commit_micros.sort_unstable();
    if let Some(last) = run.commit_micros.len().checked_sub(1) {
        let [median, p99] = [50, 99].map(|percent| run.commit_micros[last * percent / 100]);
        print!("; {} commits, median {median} us, p99 {p99} us; files at most {} B", last + 1, run.peak_bytes);
        let [written, dirtied] = [own_figure("io", "wchar")?, own_figure("io", "write_bytes")?];
        print!("; a record wrote {} B and dirtied {} B", written / records as u64, dirtied / records as u64);
    }
    println!(
        "; heap +{} KiB, peak RSS {} KiB",
        own_figure("status", "RssAnon")? - heap_kib,
        own_figure("status", "VmHWM")?
    );
    Ok(())
}

struct Run<'a> {
    store: &'a mut dyn Store,
    args: &'a Args,
    commit_micros: Vec<u32>,
    peak_bytes: u64,
    /// The time spent measuring files, which is not the store's.
    observing: Duration,
}

impl Run<'_> {
    fn batch(&mut self, count: usize) -> Result<usize> {
        for serial in 1..=count {
            self.store.put(&READING)?;
            if serial % self.args.batch == 0 || serial == count {
                self.commit()?;
            }
        }
        Ok(count)
    }

    fn scan(&mut self) -> usize {
        let mut count = 0;
        self.store.scan(&mut |_, record| count += usize::from(record == READING));
        count
    }

    fn sensor(&mut self, count: usize) -> Result<usize> {
        let mut waiting = VecDeque::new();
        for _ in 0..count {
            waiting.push_back(self.store.put(&READING)?);
            waiting.drain(..waiting.len().saturating_sub(10)).for_each(|id| self.store.remove(id));
            self.commit()?;
        }
        Ok(count)
    }

    fn brim(&mut self, count: usize) -> Result<usize> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut held, mut puts) = (Vec::new(), 0);
        while puts < count {
            while let Ok(id) = self.store.put(&READING) {
                held.push(id);
                puts += 1;
            }
            self.commit()?;
            for _ in 0..held.len().min(10) {
                self.store.remove(held.swap_remove(random.random_range(0..held.len())));
            }
        }
        Ok(puts)
    }

    /// Commits, and goes on for as long as the store asks. Files are measured between commits.
    fn commit(&mut self) -> Result<()> {
        loop {
            let started = Instant::now();
            let commit = self.store.begin_commit();
            self.store.end_commit(commit.run())?;
            self.commit_micros.push(started.elapsed().as_micros() as u32);
            let committed = Instant::now();
            let sizes = fs::read_dir(&self.args.folder)?.map(|file| Ok(file?.metadata()?.len()));
            self.peak_bytes = self.peak_bytes.max(sizes.sum::<Result<u64>>()?);
            self.observing += committed.elapsed();
            if !self.store.wants_commit() {
                return Ok(());
            }
        }
    }
}

/// A line of one of this process's files in /proc.
fn own_figure(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    Ok(line.and_then(|line| line.split_whitespace().next()).with_context(|| format!("no {name} in {file}"))?.parse()?)
}
