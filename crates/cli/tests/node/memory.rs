//! A node that may use little memory.

use std::process::Command;

use embermesh_api::{Refusal, Submission};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{BINARY, Rig, envelope, reading};

#[tokio::test]
async fn a_backlog_that_would_outgrow_a_limit_on_memory_is_refused_and_the_node_starts_again() {
    let rig = Rig::new(&[Post, Sensor]);
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -d 65536; exec \"$0\" node --settings node.toml 2>/dev/null", BINARY]);
    command.current_dir(rig.path(2, ""));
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
