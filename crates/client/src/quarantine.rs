//! The calls for messages whose keys are revoked.

use embermesh_api::QuarantineName;
use embermesh_bundle::MessageId;
use tokio::io::AsyncWrite;

use crate::{Client, Error, json};

impl Client {
    /// The next page of the quarantine. Only an empty one shows the end.
    pub async fn quarantined(&self, after: Option<MessageId>) -> Result<Vec<json::Quarantined>, Error> {
        let query = json::QuarantineQuery { after, max: None };
        Ok(self.0.get::<json::Quarantine>("/v1/quarantine", &query).await?.messages)
    }

    /// Writes the body of a message in the quarantine. Returns its length.
    pub async fn download_quarantined(
        &self,
        name: QuarantineName,
        sink: &mut (impl AsyncWrite + Unpin),
    ) -> Result<u64, Error> {
        self.download_whole(&format!("/v1/quarantine/{name}/body"), sink).await
    }

    /// Deletes messages from the quarantine, and passes over any that are not there.
    pub async fn drop_quarantined(&self, names: Vec<QuarantineName>) -> Result<(), Error> {
        self.0.post("/v1/quarantine/drop", &json::QuarantineDrop { names }).await.map(|json::Done {}| ())
    }
}
