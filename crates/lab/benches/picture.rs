//! What it costs twelve posts to share the picture of 4,000 sensors: `cargo bench -p embermesh-lab --bench picture [SEED]`.
//!
//! The posts' nodes and their trunk are simulated, and every byte on air counts. The sensors' readings, their health and
//! 2,000 tasks an hour are shown to their own posts directly.

use std::time::Duration;

use embermesh_api::{Delivery, Health, Outcome, Report};
use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options, Posts};
use embermesh_post::picture::Excerpt;
use embermesh_workload::Radio;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const POSTS: u32 = 12;
const SENSORS: u32 = 4000;
const EVERY_S: u64 = 30;
const MEASURED_S: u64 = 300;
/// A weather station's fields, each with a usual value and how far stations differ from that.
const FIELDS: [(&str, f64, f64); 12] = [
    ("air_temp_c", 28.0, 6.0),
    ("humidity_pct", 22.0, 10.0),
    ("wind_mps", 6.0, 5.0),
    ("wind_dir_deg", 180.0, 180.0),
    ("pressure_hpa", 900.0, 60.0),
    ("solar_wm2", 700.0, 200.0),
    ("reflected_wm2", 120.0, 40.0),
    ("direct_wm2", 650.0, 200.0),
    ("diffuse_wm2", 90.0, 30.0),
    ("sky_ir_wm2", 320.0, 20.0),
    ("ground_ir_wm2", 480.0, 40.0),
    ("case_temp_c", 33.0, 6.0),
];

/// Whether two posts hear each other. The first has the lower number.
type Ground = fn(u32, u32) -> bool;

fn main() {
    let seed = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(1);
    let grounds: [(&str, Ground); 5] = [
        ("all linked", |_, _| true),
        ("3 by 4", |a, b| b == a + 4 || (b == a + 1 && a % 4 != 0)),
        ("ring", |a, b| b == a + 1 || (a, b) == (1, POSTS)),
        ("chain", |a, b| b == a + 1),
        ("star", |a, _| a == 1),
    ];
    println!("ground      kB/s sent: mean   most   s to agree after: the last news   a 10-minute cut   a replacement");
    grounds.into_par_iter().for_each(|(name, are_linked)| {
        let pairs = (1..=POSTS).flat_map(|a| (a + 1..=POSTS).map(move |b| (a, b)));
        let links: Vec<_> = pairs.filter(|&(a, b)| are_linked(a, b)).collect();
        let across = || links.iter().filter(|&&(a, b)| a <= POSTS / 2 && b > POSTS / 2);
        let mut fire = Fire::new(seed);
        links.iter().for_each(|&(a, b)| fire.posts.harness.connect_with_loss(a, b, 0.02));
        fire.burn_for(120);
        fire.take_sent_bytes();
        fire.burn_for(MEASURED_S);
        let rates = fire.take_sent_bytes().map(|bytes| bytes as f64 / 1e3 / MEASURED_S as f64);
        let settled_s = fire.time_to_agree();
        across().for_each(|&(a, b)| fire.posts.harness.cut(a, b));
        fire.burn_for(600);
        across().for_each(|&(a, b)| fire.posts.harness.connect_with_loss(a, b, 0.02));
        let healed_s = fire.time_to_agree();
        [Action::Kill, Action::Erase, Action::Start].into_iter().for_each(|action| fire.posts.act(NodeId(6), action));
        let (mean, most) = (rates.iter().sum::<f64>() / f64::from(POSTS), rates.into_iter().fold(0.0, f64::max));
        println!("{name:12}{mean:15.1}{most:7.1}{settled_s:34}{healed_s:18}{:16}", fire.time_to_agree());
    });
}

struct Fire {
    posts: Posts,
    dice: ChaCha8Rng,
    /// Each sensor's start, and how many readings it has made.
    sensors: Vec<(u64, u64)>,
    second: u64,
}

impl Fire {
    fn new(seed: u64) -> Self {
        let mut workload = Harness::workload(&[Role::Post; POSTS as usize]);
        (workload.seed, workload.radios) = (seed, vec![Radio::ideal("trunk", 20_000_000, 2.0, 1400)]);
        workload.nodes.iter_mut().for_each(|post| post.storage_bytes = 4_000_000_000);
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let sensors = (0..SENSORS).map(|_| (dice.random::<u64>() >> 16, dice.random_range(0..100_000))).collect();
        let posts = Posts::new(Harness::packing(workload.clone(), Options::default()), &workload, |_| 0.0);
        Self { posts, dice, sensors, second: 0 }
    }

    fn burn_for(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.second += 1;
            ((self.second % EVERY_S) as u32..SENSORS).step_by(EVERY_S as usize).for_each(|sensor| self.read(sensor));
            self.dice.random_ratio(2000, 3600).then(|| self.task());
            self.posts.run_for(1.0);
        }
    }

    fn read(&mut self, sensor: u32) {
        let (node, post, (start, seq)) = (100 + sensor, 1 + sensor * POSTS / SENSORS, self.sensors[sensor as usize]);
        self.sensors[sensor as usize].1 += 1;
        let (dice, time) = (&mut self.dice, format!("2027-08-11T14:{:02}:{:02}Z", self.second / 60, self.second % 60));
        let fields = FIELDS.map(|(name, usual, by)| format!(r#""{name}":{:.1}"#, usual + dice.random_range(-by..by)));
        let body = format!(r#"{{"station":"em-{node:04}","time":"{time}","seq":{seq},{}}}"#, fields.join(","));
        let health = Health {
            version: "0.5.0".into(),
            awake_percent: None,
            store_percent: dice.random_range(0..9),
            backlog: dice.random_range(0..4),
            oldest_s: dice.random_range(0..30),
            neighbours: dice.random_range(1..9),
            gauges: [("battery".into(), dice.random_range(40..100) as f32)].into(),
            via: Some(NodeId(node + dice.random_range(1..20))),
        };
        let reading = Delivery {
            id: format!("{node}-{post}-reading-{start:012x}-{seq}").parse().unwrap(),
            len: body.len() as u64,
            body: Some(body.into()),
            hops: dice.random_range(1..9),
            age: Duration::from_millis(dice.random_range(0..1000)),
            lifetime: Duration::from_secs(86_400),
            later_start: None,
            source_date_s: None,
            prior_age: None,
            health: (seq % 20 == 0).then(|| Box::new(health)),
            name: None,
            may_be_older: false,
        };
        self.posts.with(NodeId(post), |picture, now| picture.hear(&reading, false, now));
    }

    fn task(&mut self) {
        let (post, device) = (self.dice.random_range(1..=POSTS), 100 + self.dice.random_range(0..SENSORS));
        let id = format!("{post}-{device}-task-00c0ffee1234-{}", self.second).parse().unwrap();
        self.posts.with(NodeId(post), |picture, now| {
            picture.tasks.accept(id, Some((Excerpt::of(b"raise the sample rate"), Duration::from_secs(3600))), now);
            picture.tasks.report(&Report::new(id, Outcome::Delivered));
        });
    }

    fn take_sent_bytes(&mut self) -> [u64; POSTS as usize] {
        let (now, mut sent) =
            (Instant::ZERO + Duration::from_secs_f64(self.posts.now_s().round()), [0; POSTS as usize]);
        let rows = self.posts.harness.mesh().airspace().take_rows(now);
        rows.iter().for_each(|row| sent[row.node.0 as usize - 1] += row.sent_bytes);
        sent
    }

    fn time_to_agree(&mut self) -> u64 {
        let mut agree = || {
            self.posts.run_for(1.0);
            let mut shown = |post| {
                self.posts.with(NodeId(post), |picture, _| {
                    let readings = picture.nodes.all().filter_map(|known| Some(known.reading?.body.clone()));
                    (Vec::from_iter(readings), picture.tasks.counts())
                })
            };
            let first = shown(1).filter(|(readings, _)| readings.len() == SENSORS as usize);
            (2..=POSTS).all(|post| shown(post) == first)
        };
        (1..600).find(|_| agree()).expect("the posts never agreed")
    }
}
