//! A store of an earlier release loses nothing when it is first opened, and works again if it was jammed. fixtures/README.md says what is in them.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, iter};

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_api::{Delivery, Entry, Read, Reply, Request, RequestId};
use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, Instant, Now};
use embermesh_store::{Disk, LogStore, PeekDisk, SimDisk};
use embermesh_trust::{Authority, Credentials};
use tempfile::TempDir;

use super::mesh::{Mesh, RADIO, ROGUE};
use super::rogue::black_hole;
use crate::{Config, Node, Tuning};

const CAP_BYTES: u64 = 4_000_000;

fn unpack(fixture: &str) -> TempDir {
    let fleet = tempfile::tempdir().unwrap();
    let archive = &format!("{}/../../fixtures/{fixture}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&fleet).status().unwrap().success());
    fleet
}

fn a_minute_after(fleet: &TempDir) -> i64 {
    let written_at: i64 = fs::read_to_string(fleet.path().join("written-at")).unwrap().trim().parse().unwrap();
    (written_at + 60) * 1000
}

fn copy_of(folder: &Path) -> SimDisk {
    let (real, disk) = (PeekDisk::open(folder).unwrap(), SimDisk::new());
    for file in real.list().unwrap() {
        let mut bytes = vec![0; real.length(file).unwrap() as usize];
        real.read(file, 0, &mut bytes).unwrap();
        disk.create(file).and(disk.write(file, 0, &bytes)).and(disk.sync(file)).unwrap();
    }
    disk.sync_folder().unwrap();
    disk
}

/// Returns `None` if the power goes first.
fn commit(node: &mut Node, now: Now) -> Option<()> {
    while let Some(commit) = node.poll_commit(now) {
        node.handle_committed(now, commit.run()).ok()?;
    }
    Some(())
}

fn open(disk: &SimDisk, credentials: &Credentials, now: Now) -> Option<Node> {
    let config = Config {
        credentials: credentials.clone(),
        radios: vec![RADIO],
        tuning: Tuning::default(),
        memory_bytes: u64::MAX,
        expiry_reports: true,
        wake_every: None,
        enrolled_ms: 0,
        has_battery_clock: true,
        location: None,
    };
    let store = LogStore::open(disk.clone(), CAP_BYTES).ok()?;
    let mut node = Node::open(config, Box::new(store), now, [1; 32]).ok()?;
    commit(&mut node, now).map(|()| node)
}

fn without_age(entry: &Entry) -> Entry {
    match entry {
        Entry::Message(delivery) => Entry::Message(Delivery { age: Duration::ZERO, ..delivery.clone() }),
        other => other.clone(),
    }
}

/// What the node holds, would serve and has in doubt.
fn contents(mut node: Node, now: Now) -> String {
    let holdings = node.holdings();
    let read = Read { from: None, max_entries: 100, wait: Duration::ZERO };
    let requests = [Request::ListInDoubt { max_entries: 100 }, Request::ReadInbox(read), Request::ReadReports(read)];
    iter::zip(0.., requests).for_each(|(id, request)| node.handle_request(now, RequestId(id), request));
    commit(&mut node, now).unwrap();
    let shown = iter::from_fn(|| node.poll_reply()).map(|(_, reply)| match reply {
        Reply::Inbox(page) => {
            format!("{:?}", page.items.iter().map(|(entry, _)| without_age(entry)).collect::<Vec<_>>())
        }
        Reply::Reports(page) => format!("{:?}", page.items.iter().map(|(report, _)| report).collect::<Vec<_>>()),
        other => format!("{other:?}"),
    });
    let shown: Vec<String> = shown.collect();
    format!("{holdings:?} {shown:?} lost at {:?}", node.core.inbox().lost_at())
}

#[test]
fn a_power_cut_at_any_write_of_the_first_start_loses_nothing() {
    cut_power_at_every_write("0.2.0", &[1, 2, 3, 4]);
    cut_power_at_every_write("0.3.0", &[1, 2, 3, 4, 8]);
    cut_power_at_every_write("0.4.0", &[1, 2, 3, 4, 8]);
    cut_power_at_every_write("0.6.0", &[1, 2, 3, 4, 8]);
    cut_power_at_every_write("0.7.0", &[1, 2, 3, 4, 8]);
}

fn stored_by(release: &str, node: u32) -> (SimDisk, Credentials, Now) {
    let fleet = unpack(release);
    let now = Now { mono: Instant::ZERO, wall_ms: a_minute_after(&fleet) };
    let folder = fleet.path().join(format!("nodes/{node}"));
    (copy_of(&folder.join("data")), Credentials::load(&folder.join("credentials")).unwrap(), now)
}

#[test]
fn after_the_first_start_one_bad_sector_takes_no_note_and_no_trace_of_an_own_message() {
    for (release, node) in [("0.2.0", 1), ("0.2.0", 3), ("0.3.0", 1), ("0.3.0", 3), ("0.4.0", 1), ("0.4.0", 3)] {
        let (disk, credentials, now) = stored_by(release, node);
        let own_messages = |node: &Node| -> Vec<_> {
            let own = node
                .core
                .common()
                .flows
                .iter()
                .filter(|(id, _)| id.source == node.core.common().me && id.class != Class::Control);
            own.flat_map(|(&id, flow)| flow.all().filter(|held| held.is_first).map(move |held| (id, held.seq)))
                .collect()
        };
        let expected = own_messages(&open(&disk, &credentials, now).unwrap());
        for position in (0..disk.data_bytes()).step_by(128) {
            let damaged = disk.snapshot();
            damaged.scramble_at(position, 512);
            let found = open(&damaged, &credentials, now).unwrap();
            assert_eq!(own_messages(&found), expected, "{release}, node {node}, byte {position}");
            assert!(found.core.inbox().lost_at().is_none(), "{release}, node {node}, byte {position}");
        }
    }
}

fn cut_power_at_every_write(release: &str, nodes: &[u32]) {
    for &node in nodes {
        let (old, credentials, now) = stored_by(release, node);
        let uncut = open(&old.snapshot(), &credentials, now).unwrap();
        assert!(!uncut.holdings().is_empty() && uncut.core.inbox().lost_at().is_some() == [4, 8].contains(&node));
        let expected = contents(uncut, now);
        let is_cut_short = |&steps: &u64| {
            let outcomes = (0..16).map(|seed| {
                let disk = old.snapshot();
                disk.cut_power_after(steps);
                let is_cut_short = open(&disk, &credentials, now).is_none();
                disk.power_loss(seed);
                let found = contents(open(&disk, &credentials, now).unwrap(), now);
                assert_eq!(found, expected, "node {node}, cut after {steps} steps, seed {seed}");
                is_cut_short
            });
            outcomes.fold(false, |any, this| any | this)
        };
        assert!((0..).take_while(is_cut_short).count() >= 3);
    }
}

#[test]
fn stores_that_0_3_0_had_jammed_report_all_that_they_accepted_and_work_again() {
    let fleet = unpack("0.3.0-jammed");
    for node in [2, 3, 4] {
        let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor, Sensor], &[], &[(node, 128_000)]);
        mesh.authority = Authority::load(&fleet.path().join("authority")).unwrap();
        mesh.roster = mesh.roster.iter().map(|old| mesh.authority.certify(old.node, old.role, old.issuer, 0)).collect();
        mesh.began_ms = a_minute_after(&fleet);
        mesh.hosts.clear();
        mesh.start(1);
        mesh.start_on(node, copy_of(&fleet.path().join(format!("nodes/{node}/data"))));
        mesh.connect(1, node);
        mesh.run_for(90);

        let accepted = fs::read_to_string(fleet.path().join(format!("accepted-{node}"))).unwrap_or_default();
        assert_eq!(accepted.lines().count() > 1000, node != 4);
        for id in accepted.lines() {
            assert_eq!(mesh.outcomes(id.parse().unwrap()).last(), Some(&Expired), "{id}");
        }
        assert_eq!(mesh.core(node).common().keyring.revocations().len() > 400, node == 4);
        mesh.cut(1, node);
        let mut ids: Vec<_> = (0..100).map(|_| mesh.send(node, 1, Reading, &[b'x'; 300])).collect();
        ids.push(mesh.send(1, node, Task, b"task"));
        mesh.connect(1, node);
        mesh.run_for(90);
        assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]), "{node}");
    }
}

#[test]
fn a_neighbour_of_0_4_0_is_refused_and_named_until_it_is_upgraded() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let reading = mesh.send(2, 1, Class::Reading, b"41 C");
    mesh.capture(&[2], black_hole);
    mesh.rogue().voice.traits = None;
    mesh.run_for(60);
    let status = mesh.status(2);
    assert_eq!((status.neighbours.len(), status.counters.pieces_sent), (0, 0));
    let problems = Vec::from_iter(status.strangers.iter().map(|one| &one.problem[..]));
    assert_eq!(problems, [format!("node {ROGUE} runs release 0.4.0 or an older one: upgrade that node")]);
    assert!(mesh.owes(2, reading));

    mesh.capture(&[2], black_hole);
    mesh.run_for(60);
    let status = mesh.status(2);
    assert!(status.strangers.is_empty() && status.neighbours.len() == 1 && status.counters.pieces_sent > 0);
}
