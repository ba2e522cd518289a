//! Joins the objects to their port, on which their parts [get past old relays](crate::objects).

use embermesh_bundle::{FlowId, Instant, Port};

use super::Core;
use crate::io::STALL;

pub fn handle_timeout(core: &mut Core) {
    core.curator().handle_timeout();
    for dispatch in core.curator().poll_dispatches() {
        if core.source().send_on_port(Port::OBJECTS, &dispatch.submission).is_ok() {
            core.objects.detours.handle_sent(&dispatch);
        }
    }
}

/// Takes the whole messages of a flow that ends here, if it is on that port. Returns when to try again.
pub fn receive(core: &mut Core, id: FlowId) -> Option<Instant> {
    core.common.flows.get(&id).filter(|flow| flow.port() == Some(Port::OBJECTS))?;
    let messages = core.destination().read_on_port(Port::OBJECTS, id);
    messages.iter().for_each(|message| core.curator().hear_on_port(message));
    let ids = Vec::from_iter(messages.iter().map(|message| message.id));
    core.destination().acknowledge_on_port(Port::OBJECTS, &ids).is_err().then(|| core.common.now() + STALL)
}
