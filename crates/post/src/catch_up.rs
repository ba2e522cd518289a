//! Brings the picture and the node together, since either may have been restored or lost.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Legacy, Reply, Request};
use embermesh_bundle::MessageId;
use embermesh_store::BackupMark;
use tokio::time::sleep;

use crate::picture::history::SAMPLE_EVERY;
use crate::picture::{Excerpt, Picture};
use crate::{Post, watch};

/// The age of one loss is known only roughly, and differently in each start.
const SAME_LOSS_WITHIN: Duration = Duration::from_secs(60);

/// It goes on looking, since a carrier may bring a task back at any time. `began_empty` speaks of the post's folder.
pub async fn run(post: Post, folder: PathBuf, began_empty: bool) -> Result<()> {
    let (mut mark, began) = (BackupMark::find(&folder).unwrap_or_default(), post.now());
    let note_setback = |at| post.with(|picture, _| picture.tasks.note_setback(at, SAME_LOSS_WITHIN));
    if mark.is_some() {
        note_setback(began);
    }
    loop {
        if let Ok(Reply::Legacy(legacy)) = post.node.call(Request::ListLegacy).await {
            // The node's disk may be from before these cancellations.
            for id in post.with(|picture, _| cancelled_among(&legacy.sending, picture)) {
                let _ = post.node.call(Request::Cancel(id)).await;
            }
            legacy.since_loss.into_iter().for_each(|ago| note_setback(post.now().minus(ago)));
            if list_unknown(&post, &legacy).await && began_empty {
                note_setback(began);
            }
        }
        if mark.is_some() && post.save().await.is_ok() {
            // One that stays only repeats the warning at the next start.
            _ = mark.take().map(BackupMark::remove);
        }
        sleep(SAMPLE_EVERY).await;
    }
}

fn cancelled_among(tasks: &[MessageId], picture: &Picture) -> Vec<MessageId> {
    tasks.iter().copied().filter(|id| picture.tasks.get(id).is_some_and(|task| task.cancelled)).collect()
}

/// Gives a row to each task that the node knows of. Returns whether any lacked one.
async fn list_unknown(post: &Post, legacy: &Legacy) -> bool {
    let (unknown, wordless) = post.with(|Picture { tasks, history, .. }, _| {
        let blocking = history.latest.iter().flat_map(|status| &status.blocking_tasks);
        let is_unknown = |id: &&MessageId| tasks.get(id).is_none();
        // To add more than it can keep would only push out others, again and again.
        let open = legacy.sending.iter().chain(&legacy.awaited).filter(is_unknown).take(tasks.room());
        let unknown = Vec::from_iter(open.chain(blocking.filter(is_unknown)).copied());
        unknown.iter().for_each(|&id| tasks.find(id));
        let is_wordless = |id: &MessageId| tasks.get(id).is_some_and(|it| it.body.is_none());
        (unknown, Vec::from_iter(legacy.sending.iter().copied().filter(is_wordless)))
    });
    for id in wordless {
        if let Ok(Reply::Recalled(Some(task))) = post.node.call(Request::Recall(id)).await {
            let body = task.body.as_deref().map_or(Excerpt { bytes: task.len, text: None }, Excerpt::of);
            post.with(|picture, now| picture.tasks.describe(id, body, task.lifetime, now.minus(task.age)));
        }
    }
    // The next round of traces makes up for a node that is unavailable.
    let _ = watch::trace(post, &unknown).await;
    !unknown.is_empty()
}
