//! A folder whose disk hangs must not keep a fire from anybody.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Post;
use crate::troubles::Part;

const HUNG_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// For work in the folder that alerts must not wait behind. `None` if the folder hangs, before or during the work.
pub async fn unless_hung<T>(post: &Post, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = until_hung(post) => None,
        done = work => Some(done),
    }
}

/// It times saves, which are small. Other work may only be slow.
async fn until_hung(post: &Post) {
    while !post.troubles.has(Part::Writing) {
        if timeout(HUNG_AFTER, post.save()).await.is_ok() {
            sleep(LOOK_EVERY).await;
            continue;
        }
        post.troubles.begin(Part::Writing, "a write does not end, so new alerts are shown and paged, but not saved");
        let post = post.clone();
        tokio::spawn(async move {
            _ = post.save().await;
            post.troubles.end(Part::Writing);
        });
    }
}
