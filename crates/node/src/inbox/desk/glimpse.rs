//! Reads a piece for a [glimpse](crate::inbox::books::glimpses).

use embermesh_api::Delivery;
use embermesh_bundle::{FlowId, MessageId};
use embermesh_clock::Age;
use embermesh_keyring::plain_body;
use embermesh_wire::piece::Piece;

use super::bodies::{about, delivery};
use crate::inbox::clerk::Clerk;

/// `None` unless the piece is a whole message for the application, and its seal is good.
pub fn message_in(clerk: &mut Clerk, id: FlowId, piece: &Piece, age: Age) -> Option<Delivery> {
    let (head, clock) = (&piece.head, clerk.io.clock);
    let age = clock.age(clock.stamp(age));
    let is_whole = head.is_understood() && head.port().is_none() && head.first.is_none();
    let body = (is_whole && clerk.io.keyring.is_genuine(&id, piece)).then(|| plain_body(piece))??;
    let message = delivery(MessageId { flow: id, seq: piece.seq }, about(piece, &body), age, head.lifetime_ms.into());
    Some(Delivery { body: Some(body.into_owned()), ..message })
}
