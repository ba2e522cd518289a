//! The keys that a stored piece brings, or asks for.

use embermesh_bundle::{Class, FlowId, Wire};
use embermesh_wire::control::Control;
use embermesh_wire::piece::{Piece, SealKind};

use super::ends::Ends;
use crate::common::Common;
use crate::introductions::learn_key;

pub(super) fn heed_keys(common: &mut Common, ends: &mut dyn Ends, id: FlowId, piece: &Piece) {
    let SealKind::Signature(enclosed) = &piece.head.seal else { return };
    match id.class {
        // The task's result will need it.
        Class::Task if id.destination == common.me && !common.keyring.encrypts_by_number() => {
            enclosed.iter().for_each(|issuers| learn_key(&mut common.io(), issuers));
        }
        Class::Control if is_passing_question(common, id, piece) => ends.tell_key(common, id),
        _ => {}
    }
}

/// Its destination answers one when it obeys it.
fn is_passing_question(common: &mut Common, id: FlowId, piece: &Piece) -> bool {
    ![id.source, id.destination].contains(&common.me)
        && common.keyring.knows(id.destination)
        && Control::from_bytes(piece.body()) == Ok(Control::AskKey)
        && common.keyring.is_genuine(&id, piece)
}
