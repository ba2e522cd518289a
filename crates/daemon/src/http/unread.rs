//! Many clients read no reply until they have sent their whole body, and would see only a broken pipe if the node hung up
//! first. So whatever a call leaves unread is taken and discarded while its reply goes out.

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header;
use embermesh_client::json::limits::IDLE_CONNECTION;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

pub async fn discard_unread(request: Request) -> Request {
    let is_coming = !request.headers().contains_key(header::EXPECT);
    request.map(|body| Body::new(Drained { body, is_coming, heard_at: Instant::now() }))
}

struct Drained {
    body: Body,
    /// A client that waits for "100 Continue" sends nothing unless the body is read.
    is_coming: bool,
    heard_at: Instant,
}

impl HttpBody for Drained {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        self.is_coming = true;
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        (self.is_coming, self.heard_at) = (matches!(frame, Some(Ok(_))), Instant::now());
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        if self.is_coming
            && !self.is_end_stream()
            && let Ok(runtime) = Handle::try_current()
        {
            let mut body = mem::take(&mut self.body);
            let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
            let until = self.heard_at + IDLE_CONNECTION;
            runtime.spawn(async move { timeout_at(until, discard).await });
        }
    }
}
