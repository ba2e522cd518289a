//! `embermesh run` as a user meets it: real processes, on small workloads.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;

const EMBERMESH: &str = env!("CARGO_BIN_EXE_embermesh");
const PATIENCE: Duration = Duration::from_secs(120);

/// A post (1) and sensors, each of which hears the post throughout. The last sensor hears nobody.
struct Trial {
    folder: TempDir,
}

impl Trial {
    fn new(sensors: u32, duration_s: u32, traffic: &str, faults: &str) -> Self {
        let trial = Self { folder: TempDir::new().unwrap() };
        let write = |name, text: String| fs::write(trial.path("workload").join(name), text).unwrap();
        fs::create_dir(trial.path("workload")).unwrap();
        let radio = "[radios.field]\nrate_bps = 1000000\ndelay_ms = 5\nmtu = 1200";
        write("workload.toml", format!("duration_s = {duration_s}\nseed = 1\ncapacity_bound = false\n{radio}\n"));
        let nodes: String = (2..=sensors + 1).map(|node| format!("{node},sensor,field,2000000\n")).collect();
        write("nodes.csv", format!("node,role,radios,storage_bytes\n1,post,field,8000000\n{nodes}"));
        let contacts: String = (2..=sensors).map(|node| format!("0,{duration_s},1,{node},field,0\n")).collect();
        write("contacts.csv", format!("start_s,end_s,a,b,radio,loss\n{contacts}"));
        write("traffic.csv", format!("at_s,from,to,kind,bytes,lifetime_s,count,every_s\n{traffic}"));
        write("faults.csv", format!("at_s,node,fault,for_s,value\n{faults}"));
        trial
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Runs with a soft limit on open files that is too low for it.
    fn start(&self, out: &str, options: &[&str]) -> Child {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", r#"ulimit -S -n 16 && exec "$@""#, "sh", EMBERMESH, "run"]).arg(self.path("workload"));
        command.arg("--out").arg(self.path(out)).args(options).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.spawn().unwrap()
    }

    fn start_emulator(&self) -> (Child, String) {
        let mut command = Command::new(EMBERMESH);
        command.args(["emulator", "--quiet", "--listen", "127.0.0.1:0"]).arg(self.path("workload"));
        let mut emulator = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(emulator.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        (emulator, line.replace("listening on ", ""))
    }

    /// Each process whose command line names this trial's folder: its pid, that line, and whether it is paused.
    fn processes(&self) -> Vec<(u32, String, bool)> {
        let describe = |entry: fs::DirEntry| {
            let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let paused = fs::read_to_string(entry.path().join("status")).ok()?.contains("T (stopped)");
            let pid = entry.file_name().to_str()?.parse().ok()?;
            line.contains(self.folder.path().to_str()?).then_some((pid, line, paused))
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(describe).collect()
    }

    /// Waits for a fault to pause a node, which shows that the clock runs. Returns its pid and its folder.
    fn await_paused_node(&self) -> (u32, PathBuf) {
        let (pid, line, _) = eventually(|| self.processes().into_iter().find(|&(.., paused)| paused));
        (pid, Path::new(line.trim_end_matches('\0').rsplit('\0').next().unwrap()).parent().unwrap().into())
    }

    /// The time, message and value of each row of one kind of event at one node.
    fn events(&self, out: &str, event: &str, node: u32) -> Vec<[f64; 3]> {
        let text = fs::read_to_string(self.path(out).join("events.csv")).unwrap();
        let rows = text.lines().map(|line| line.split(',').collect::<Vec<_>>());
        let rows = rows.filter(|row| row[1] == event && row[2] == node.to_string());
        rows.map(|row| [0, 3, 4].map(|column| row[column].parse().unwrap_or(f64::NAN))).collect()
    }

    fn left_in(&self, out: &str) -> Vec<PathBuf> {
        fs::read_dir(self.path(out)).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()).collect()
    }
}

fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(50));
    }
}

fn signal(name: &str, pid: u32) {
    assert!(Command::new("/bin/sh").args(["-c", &format!("kill -s {name} {pid}")]).status().unwrap().success());
}

/// Whether it succeeded with no needless doubt, and all that it printed.
fn finish(child: Child) -> (bool, String) {
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    (status.success() && !text.contains("needless doubt"), text)
}

#[test]
fn a_run_records_the_backlog_the_deliveries_and_what_is_still_held() {
    let traffic = "-60,2,1,reading,300,3600,20,1\n1,1,2,task,80,3600,3,1\n1,2,1,bulk,300000,3600,1,0\n\
                   1,3,1,reading,300,3600,2,1\n";
    let trial = Trial::new(2, 30, traffic, "");
    let out = &["a folder whose name is far too long for the path of a socket"; 4].join("/");
    let (passed, text) = finish(trial.start(out, &[]));
    assert!(passed && text.contains("Every promise was kept") && text.contains("peak PSS"), "{text}");

    assert_eq!(trial.events(out, "accepted", 2).iter().filter(|[t_s, ..]| *t_s < 0.0).count(), 20);
    assert_eq!(trial.events(out, "delivered", 1).len(), 21);
    assert_eq!(trial.events(out, "report_delivered", 1).len(), 3);
    assert_eq!(trial.events(out, "held", 3).iter().map(|[_, msg, _]| *msg).collect::<Vec<_>>(), [24.0, 25.0]);
    assert!(trial.events(out, "disk", 2)[0][2] > 300_000.0);
    assert_eq!((trial.processes(), trial.left_in(out)), (vec![], vec![]));
}

#[test]
fn each_fault_shows_in_the_record_and_breaks_no_promise() {
    let traffic: String = (2..=9).map(|node| format!("0.5,{node},1,reading,300,3600,20,1\n")).collect();
    let faults = "6,2,kill,6,0\n6,3,power_loss,6,0\n6,4,pause,6,0\n6,5,wipe,6,0\n6,6,rollback,6,4\n6,7,app_down,6,0\n\
                  6,8,destroy,0,0\n3,9,clock,15,172800\n6,9,kill,6,0\n";
    let trial = Trial::new(9, 35, &traffic, faults);
    let (passed, text) = finish(trial.start("out", &[]));
    assert!(passed && text.contains("power     cut 1 times"), "{text}");

    for node in 2..=9 {
        let accepted = trial.events("out", "accepted", node);
        assert!(!accepted.iter().any(|[t_s, ..]| (9.0..12.0).contains(t_s)), "node {node} was not down: {accepted:?}");
        assert_eq!(accepted.len() == 20, node != 8, "node {node}: {accepted:?}");
    }
}

/// The sensor hears nobody, so its own syncs are all that keep its readings.
#[test]
fn power_cuts_under_load_lose_nothing_that_was_accepted() {
    let faults: String = (1..=6).map(|cut| format!("{},2,power_loss,0,0\n", cut * 2)).collect();
    let trial = Trial::new(1, 20, "0,2,1,reading,50,3600,3000,0.004\n", &faults);
    let (passed, text) = finish(trial.start("out", &[]));
    assert!(passed && text.contains("cut 6 times"), "{text}");
    assert_eq!(trial.events("out", "held", 2).len(), 3000);
}

#[test]
fn shares_on_one_emulator_each_write_the_whole_record() {
    let trial = Trial::new(3, 20, "-1,2,1,reading,300,3600,5,1\n1,1,2,task,80,3600,3,1\n", "");
    let (emulator, address) = trial.start_emulator();
    let stranger = Trial::new(3, 21, "", "");
    let (passed, text) = finish(stranger.start("out", &["--emulator", &address]));
    assert!(!passed && text.contains("another workload"), "{text}");

    let start = |(out, share)| trial.start(out, &["--emulator", &address, "--share", share]);
    for (passed, text) in [("one", "1/2"), ("two", "2/2")].map(start).map(finish).into_iter().chain([finish(emulator)])
    {
        assert!(passed, "{text}");
    }
    assert_eq!((trial.events("two", "delivered", 1).len(), trial.events("one", "delivered", 2).len()), (5, 3));
    let records = ["one", "two"].map(|out| fs::read(trial.path(out).join("events.csv")).unwrap());
    assert_eq!(records[0], records[1]);
}

#[test]
fn when_one_share_dies_the_others_stop_and_say_which() {
    let trial = Trial::new(3, 600, "", "0,2,pause,600,0\n");
    let (emulator, address) = trial.start_emulator();
    let [one, two] = ["1/2", "2/2"].map(|share| trial.start("out", &["--emulator", &address, "--share", share]));
    trial.await_paused_node();
    signal("TERM", two.id());
    let [one, _, emulator] = [one, two, emulator].map(finish);
    for (passed, text) in [one, emulator] {
        assert!(!passed && text.contains("lost share 2/2"), "{text}");
    }
    assert_eq!(trial.processes(), []);
}

#[test]
fn no_process_or_disk_outlives_a_runner_that_is_interrupted_or_killed() {
    for (name, number) in [("INT", 2), ("TERM", 15), ("KILL", 9)] {
        let trial = Trial::new(3, 600, "", "0,2,pause,600,0\n");
        let mut runner = trial.start("out", &[]);
        trial.await_paused_node();
        signal(name, runner.id());
        assert_eq!(runner.wait().unwrap().signal(), Some(number));
        if name == "KILL" {
            eventually(|| trial.processes().is_empty().then_some(()));
        }
        assert_eq!((trial.processes(), trial.left_in("out")), (vec![], vec![]), "after SIG{name}");
    }
}

#[test]
fn a_broken_promise_fails_the_run() {
    let trial = Trial::new(2, 10, "", "0,2,pause,600,0\n");
    let runner = trial.start("out", &[]);
    let (_, home) = trial.await_paused_node();
    fs::write(home.join("data/ballast"), vec![0; 3_000_000]).unwrap();
    let (passed, text) = finish(runner);
    assert!(!passed && text.contains("BROKEN"), "{text}");
    assert!(trial.events("out", "disk", 2)[0][2] >= 3e6);
}

#[test]
fn a_node_that_ends_without_a_fault_fails_the_run() {
    let trial = Trial::new(2, 10, "", "0,2,pause,600,0\n");
    let runner = trial.start("out", &[]);
    signal("KILL", trial.await_paused_node().0);
    let (passed, text) = finish(runner);
    assert!(!passed && text.contains("node 2 ended by itself"), "{text}");
}

/// Three posts behind a truck. In turn, one is cut off, one is killed and one loses power, and so does a source.
#[test]
fn alerts_for_all_posts_and_readings_for_the_best_arrive_once_under_load_while_posts_fail() {
    let trial = Trial { folder: TempDir::new().unwrap() };
    let scenario = r#"
        duration_s = 100
        capacity_bound = false
        radios.field = { rate_bps = 5000000, delay_ms = 2, mtu = 1200, loss = 0.02 }
        nodes = [{ role = "post", count = 3 }, { role = "truck" }, { role = "sensor", count = 6 }]
        contacts = [
            { radio = "field", a = "truck", b = ["sensor", 2, 3] },
            { radio = "field", a = 1, b = [4, 5, 6, 7], when = { until_s = 15 } },
            { radio = "field", a = 1, b = 4, when = { from_s = 45 } },
        ]
        traffic = [
            { kind = "reading", from = "sensor", to = "best_post", bytes = 300, lifetime_s = 3600, every_s = 0.05, until_s = 55 },
            { kind = "alert", from = "sensor", to = "all_posts", bytes = 500, lifetime_s = 3600, every_s = 2, until_s = 55 },
        ]
        faults = [
            { fault = "kill", nodes = 2, at_s = 25, for_s = 15 },
            { fault = "power_loss", nodes = [3, 5], at_s = 35, for_s = 3 },
        ]
        "#;
    fs::write(trial.path("workload"), scenario).unwrap();
    let (passed, text) = finish(trial.start("out", &[]));
    assert!(passed && text.contains("Every promise was kept"), "{text}");
    let played = embermesh_workload::Workload::load(&trial.path("out/as-played")).unwrap();
    let mut arrivals: Vec<_> = (1..=3)
        .flat_map(|post| trial.events("out", "delivered", post).into_iter().map(move |[_, msg, _]| (msg as u32, post)))
        .collect();
    arrivals.sort_unstable();
    assert!(arrivals.into_iter().eq((0..).zip(played.messages().map(|sent| sent.to.0))), "{text}");
    let choices = || played.messages().filter(|sent| sent.from.0 == 6 && sent.bytes == 300);
    assert!(choices().any(|sent| sent.to.0 == 1), "it used the post beside it");
    assert!(choices().any(|sent| sent.to.0 != 1 && (15.0..45.0).contains(&sent.at_s)), "it moved on");
}

#[test]
fn sensors_that_sleep_keep_every_promise_and_the_record_says_how_long_they_slept() {
    let trial = Trial::new(3, 60, "25,2,1,reading,100,600,3,7\n30,1,3,task,100,600,2,9\n", "");
    let settings = trial.path("workload").join("workload.toml");
    fs::write(&settings, format!("wake_every_s = 4\n{}", fs::read_to_string(&settings).unwrap())).unwrap();
    let output = trial.start("out", &[]).wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!([1, 3].map(|node| trial.events("out", "delivered", node).len()), [3, 2]);
    let air = fs::read_to_string(trial.path("out").join("air.csv")).unwrap();
    let asleep_s = ["1", "2", "3", "4"].map(|node| {
        let rows = air.lines().filter(|row| row.split(',').nth(1) == Some(node));
        rows.map(|row| row.rsplit(',').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    });
    assert!(asleep_s[0] == 0.0 && asleep_s[1..].iter().all(|s| (15.0..50.0).contains(s)), "{asleep_s:?}");
}
