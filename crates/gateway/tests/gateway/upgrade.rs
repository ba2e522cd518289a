//! The spools that earlier releases wrote open whole. fixtures/README.md says what is in them.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Now};
use embermesh_gateway::agent::{Agent, Transferred};
use embermesh_gateway::bp::Bundle;
use embermesh_store::{FolderDisk, LogStore};

use crate::rig::{load, settings_text};

#[test]
fn what_was_in_the_spool_before_the_upgrade_is_sent_after_it_however_long_its_peer_is_away() {
    for release in ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"] {
        [0, 1000].into_iter().for_each(|days_away| send_what_was_spooled_by(release, days_away));
    }
}

fn send_what_was_spooled_by(release: &str, days_away: u32) {
    let folder = tempfile::tempdir().unwrap();
    let archive = format!("{}/../../fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive]).current_dir(&folder).status().unwrap().success());
    let written_at: i64 = fs::read_to_string(folder.path().join("written-at")).unwrap().trim().parse().unwrap();
    let settings = Arc::new(load(&settings_text("", "", ""), &[]).unwrap());
    let store = LogStore::open(FolderDisk::open(folder.path().join("spool")).unwrap(), settings.spool_bytes).unwrap();
    let now = Now { mono: Instant::ZERO, wall_ms: (written_at + 60) * 1000 };
    let mut agent = Agent::open(settings, NodeId(5), Box::new(store), now, 0);
    // The node no longer holds any of it.
    agent.handle_end_of_inbox();
    let away = Duration::from_secs(86_400) * days_away;
    agent.set_time(Now { mono: now.mono + away, wall_ms: now.wall_ms + away.as_millis() as i64 });
    agent.handle_timeout();
    let mut sent = Vec::new();
    while let Some(outgoing) = agent.next_for_peer(0, usize::MAX) {
        let bundle = Bundle::decode(&outgoing.bytes).unwrap();
        assert!(bundle.primary.lifetime > bundle.age().unwrap() + Duration::from_secs(86_400));
        sent.push(bundle.payload.data);
        agent.transferred(0, outgoing.ticket, Transferred::Acknowledged);
    }
    sent.sort();
    // From 0.5.0, the node holds an export, and the spool's copy ends with the node's.
    assert_eq!(sent, if release < "0.5.0" { &[b"export-1", b"export-2"][..] } else { &[] });
}
