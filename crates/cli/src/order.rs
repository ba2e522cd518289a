//! Sends an order under bookings, and keeps those in the user's state folder. So the command can be repeated even if
//! the whole post has been replaced.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use embermesh_api::{Booking, Fingerprint, MAX_LIFETIME, Refusal};
use embermesh_client::Client;
use embermesh_post::http::groups::{NewOrder, OrderBookings, OrderView};
use embermesh_post::picture::groups::fold;
use embermesh_trust::Draft;
use serde::{Deserialize, Serialize};

use crate::bookmark::state_folder;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Saved {
    For {
        group: String,
        bookings: Vec<Booking>,
    },
    /// As 0.3.0 kept them.
    Bare(Vec<Booking>),
}

pub async fn send(client: &Client, mut order: NewOrder) -> Result<OrderView> {
    let folder = state_folder(&client.status().await?);
    let file_for = |identity: &[u8]| {
        let name = format!("orders/{:016x}", u64::from_be_bytes(Fingerprint::of(identity).0));
        folder.as_ref().map(|folder| folder.join(name))
    };
    let group = fold(order.group.as_deref().unwrap_or_default());
    // The key and the text make it the same order, however its group or lifetime is typed. 0.3.0 named it by all.
    let of_file = order.base64.as_ref().map(|body| format!("{:?} {:?}", order.file, Fingerprint::of(&body.0).0));
    let file = file_for(&serde_json::to_vec(&(&order.key, of_file.as_ref().or(order.text.as_ref())))?);
    let older = file_for(&serde_json::to_vec(&order)?);
    if let Some((file, saved)) = file.iter().chain(&older).find_map(|file| Some((file, fs::read(file).ok()?))) {
        order.bookings = Some(match serde_json::from_slice(&saved).with_context(|| file.display().to_string())? {
            // A post that has lost the order would take the members of both groups to have had this one.
            Saved::For { group: other, .. } if other != group => {
                bail!("the key {:?} already names an order for the group {other:?}; choose another", order.key)
            }
            Saved::For { bookings, .. } | Saved::Bare(bookings) => bookings,
        });
    }
    loop {
        let OrderBookings { mut bookings } = client.json("POST", "/v1/post/bookings", Some(&order)).await?;
        // An order must not wait for a home folder, and the post's own records cover all but the loss of the post.
        let kept = file.as_ref().map_err(ToString::to_string);
        if let Err(cause) = kept.and_then(|file| {
            keep(file, &Saved::For { group: group.clone(), bookings: bookings.clone() })
                .map_err(|it| format!("{}: {it}", file.display()))
        }) {
            eprintln!("warning: cannot keep the bookings, so do not repeat this if the post is replaced: {cause}");
        }
        order.bookings = Some(bookings.clone());
        let sent: OrderView = client.json("POST", "/v1/post/orders", Some(&order)).await?;
        let refusals =
            sent.members.iter().filter_map(|member| Some((member.node, member.refused.as_ref()?.refusal()?)));
        let lapsed: BTreeSet<_> =
            refusals.filter(|(_, why)| *why == Refusal::BookingLapsed).map(|(node, _)| node).collect();
        if lapsed.is_empty() || sent.cancelled {
            return Ok(sent);
        }
        bookings.retain(|booking| !lapsed.contains(&booking.id().flow.destination.0));
        order.bookings = Some(bookings);
    }
}

/// It also forgets the orders whose tasks must all have ended.
fn keep(file: &Path, saved: &Saved) -> io::Result<()> {
    let folder = file.with_file_name("");
    fs::create_dir_all(&folder)?;
    for entry in fs::read_dir(&folder)?.flatten() {
        if entry
            .metadata()
            .and_then(|it| it.modified())
            .is_ok_and(|at| at.elapsed().is_ok_and(|age| age > MAX_LIFETIME))
        {
            let _ = fs::remove_file(entry.path());
        }
    }
    Draft::holding(file, 0o600, &serde_json::to_vec(saved)?)?.keep()
}
