//! Offers the same bytes to every parser. Seed it with `scenarios`, workload tables and traces.

#![no_main]

use std::fs;

use embermesh_workload::import::{Input, Options, import};
use embermesh_workload::{Radio, Workload};

const FOLDER: [(&str, &str); 5] = [
    ("workload.toml", "duration_s = 9\nradios.field = { rate_bps = 9, delay_ms = 9, mtu = 999 }"),
    ("nodes.csv", "node,role,radios,storage_bytes\n1,post,field,9\n2,sensor,field,9"),
    ("contacts.csv", "start_s,end_s,a,b,radio,loss"),
    ("traffic.csv", "at_s,from,to,kind,bytes,lifetime_s,count,every_s"),
    ("faults.csv", "at_s,node,fault,for_s,value"),
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let scratch = tempfile::tempdir().unwrap();
    let write = |name: &str, content: &[u8]| fs::write(scratch.path().join(name), content).unwrap();

    FOLDER.iter().for_each(|(name, good)| write(name, good.as_bytes()));
    for (name, good) in FOLDER {
        write(name, bytes);
        drop(Workload::load(scratch.path()));
        write(name, good.as_bytes());
    }

    write("input", bytes);
    let file = || scratch.path().join("input");
    drop(Workload::load(&file()));
    let radio = Radio::ideal("field", 9, 9.0, 999);
    let options = Options { radio, loss: 0.0, posts: Vec::new(), readings: 3, tasks: 1, duration_s: None, seed: 1 };
    for input in [
        Input::Ion { plan: file(), max_delay_ms: 1000.0 },
        Input::One { trace: file(), sighting_s: 10.0 },
        Input::SocioPatterns { list: file() },
        Input::Gpx { files: vec![file()], range_m: 500.0 },
    ] {
        drop(import(&input, &options));
    }
});
