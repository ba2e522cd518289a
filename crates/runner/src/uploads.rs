//! Turns the steps of an application's upload into one streamed HTTP request.

use std::collections::BTreeMap;

use embermesh_api::{Accepted, Envelope, Refusal, Reply};
use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId};
use embermesh_client::{Client, Error};
use futures_util::stream;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::io::StreamReader;

const PIPE_BYTES: usize = 256 << 10;

pub struct Uploads {
    client: Client,
    open: Mutex<BTreeMap<MessageId, Upload>>,
}

struct Upload {
    pipe: DuplexStream,
    bytes_left: u64,
    request: JoinHandle<Result<Accepted, Error>>,
}

impl Uploads {
    pub fn new(client: Client) -> Self {
        Self { client, open: Mutex::default() }
    }

    /// Replies `Uploading` only once the node asks for the body, so that a refused try is not taken for a begun one.
    pub async fn begin(&self, envelope: Envelope, len: u64) -> Result<Reply, Error> {
        // The real id comes with the last reply. Until then any name will do, and there is one upload for each flow.
        let (destination, source) = envelope.to.destination().map_or((NodeId(0), NodeId(1)), |to| (to, to));
        let flow = FlowId { destination, source, class: envelope.class, epoch: Epoch::new(0) };
        let name = MessageId { flow, seq: 0 };

        let (pipe, body) = tokio::io::duplex(PIPE_BYTES);
        let (on_first_read, first_read) = oneshot::channel();
        let tripwire = StreamReader::new(stream::once(async {
            on_first_read.send(()).ok();
            std::io::Result::Ok(&[][..])
        }));
        let client = self.client.clone();
        let request = tokio::spawn(async move { client.upload(envelope, len, tripwire.chain(body)).await });
        let mut upload = Upload { pipe, bytes_left: len, request };
        tokio::select! {
            Ok(()) = first_read => Ok(self.keep(name, upload)),
            reply = outcome(&mut upload.request) => reply,
        }
    }

    pub async fn extend(&self, name: MessageId, bytes: &[u8]) -> Result<Reply, Error> {
        let Some(mut upload) = self.open.lock().remove(&name) else {
            return Ok(Reply::Refused(Refusal::UnknownMessage));
        };
        upload.bytes_left -= bytes.len() as u64;
        tokio::select! {
            written = upload.pipe.write_all(bytes) => match written {
                Ok(()) if upload.bytes_left > 0 => Ok(self.keep(name, upload)),
                _ => {
                    drop(upload.pipe);
                    outcome(&mut upload.request).await
                }
            },
            reply = outcome(&mut upload.request) => reply,
        }
    }

    fn keep(&self, name: MessageId, upload: Upload) -> Reply {
        self.open.lock().insert(name, upload);
        Reply::Uploading(name)
    }
}

async fn outcome(request: &mut JoinHandle<Result<Accepted, Error>>) -> Result<Reply, Error> {
    match request.await.map_err(|error| Error::Local(error.into()))? {
        Ok(accepted) => Ok(Reply::Submitted(vec![Ok(accepted)])),
        Err(Error::Refused(refusal)) => Ok(Reply::Refused(refusal)),
        Err(error) => Err(error),
    }
}
