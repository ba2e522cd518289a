//! Sending one body to many nodes.

use std::collections::BTreeMap;

use embermesh_api::{Accepted, Booking, Fingerprint, Group, Refusal};
use embermesh_bundle::NodeId;

use crate::sending::{Tries, awaiting_keys};
use crate::{Client, Error, json};

impl Client {
    /// Like [`Client::send`], for every member of `group` or for none. Returns the message to each.
    ///
    /// The bookings stay in `group`. Sending that again yields the same messages, even if the node has lost its disk.
    pub async fn send_to_group(&self, group: &mut Group, body: &[u8]) -> Result<BTreeMap<NodeId, Accepted>, Error> {
        let mut tries = Tries::default();
        loop {
            if group.bookings.is_empty() {
                let (len, fingerprint) = (body.len() as u64, Fingerprint::of(body));
                group.bookings = awaiting_keys(|| self.book_group(group.clone(), len, fingerprint)).await?;
                group.set_first_try(true);
            }
            let this_try = group.clone();
            group.set_first_try(false);
            match self.submit_group(this_try.clone(), body.to_vec()).await {
                Ok(accepted) => return Ok(accepted),
                // This refusal alone says that no try was accepted.
                Err(Error::Refused(Refusal::BookingLapsed)) => (group.bookings, tries.silence) = (Vec::new(), None),
                Err(error) => {
                    if !error.may_have_taken_effect() {
                        *group = this_try;
                    }
                    tries.pause_after(error).await?;
                }
            }
        }
    }

    /// Obtains an id for the message to each member, for a body of `len` bytes.
    pub async fn book_group(&self, group: Group, len: u64, body: Fingerprint) -> Result<Vec<Booking>, Error> {
        let (bytes, sha256) = (Some(len), Some(format!("{:016x}", u64::from_be_bytes(body.0))));
        let intent = json::GroupMessage { bytes, sha256, ..json::GroupMessage::of(group) };
        Ok(self.0.post::<json::GroupBookings>("/v1/groups/bookings", &intent).await?.bookings)
    }

    /// One try. Returns once the messages to all members are synced to the node's disk.
    pub async fn submit_group(&self, group: Group, body: Vec<u8>) -> Result<BTreeMap<NodeId, Accepted>, Error> {
        let message = json::GroupMessage { base64: Some(json::Base64(body)), ..json::GroupMessage::of(group) };
        let reply: json::GroupAccepted = self.0.post("/v1/groups/messages", &message).await?;
        Ok(reply.members.into_iter().map(|(member, accepted)| (member, accepted.into())).collect())
    }
}
