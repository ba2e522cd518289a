//! A node that may use little memory.

use std::process::Command;
use std::time::Duration;

use embermesh_api::{Group, Refusal, Submission};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, NodeId};

use crate::rig::{BINARY, Rig, envelope, reading};

fn with_memory(rig: &Rig, node: u32, mib: u32) -> Command {
    let mut command = Command::new("sh");
    let line = format!("ulimit -d {}; exec \"$0\" node --settings node.toml 2>/dev/null", mib << 10);
    command.args(["-c", &line, BINARY]).current_dir(rig.path(node, ""));
    command
}

#[tokio::test]
async fn groups_files_that_come_together_are_accepted_or_refused_within_a_limit_on_memory() {
    for (memory_mib, longest) in [(64, 3_100_000), (128, 8_600_000), (216, 16 << 20)] {
        let rig = Rig::new(&[Post, Sensor, Sensor]);
        let post = rig.start_with(1, &mut with_memory(&rig, 1, memory_mib)).await;
        let group = Group::new([NodeId(2), NodeId(3)], Class::Bulk, Duration::from_secs(3600));
        let send = |byte, len| post.client.submit_group(group.clone(), vec![byte; len]);
        let refusal = send(0, 16 << 20).await.err().map(|error| error.to_string().contains("memory"));
        assert_eq!(refusal, (longest < 16 << 20).then_some(true));
        tokio::try_join!(send(1, longest), send(2, longest), send(3, longest), send(4, longest)).unwrap();
    }
}

#[tokio::test]
async fn a_backlog_that_would_outgrow_a_limit_on_memory_is_refused_and_the_node_starts_again() {
    let rig = Rig::new(&[Post, Sensor]);
    let mut command = with_memory(&rig, 2, 64);
    let (sensor, mut accepted) = (rig.start_with(2, &mut command).await, 0);
    let refusal = loop {
        let results = sensor.client.submit_batch(vec![reading(1, b"41"); 1000]).await.unwrap();
        accepted += results.iter().flatten().count() as u64;
        if let Some(refusal) = results.into_iter().find_map(Result::err) {
            break refusal;
        }
    };
    assert_eq!((refusal, accepted > 20_000), (Refusal::MemoryFull, true));
    sensor.client.submit(Submission { envelope: envelope(1, Class::Alert), body: "fire".into() }).await.unwrap();
    drop(sensor);
    let status = rig.start_with(2, &mut command).await.client.status().await.unwrap();
    assert_eq!(status.owed.iter().map(|backlog| backlog.messages).sum::<u64>(), accepted + 1);
}
