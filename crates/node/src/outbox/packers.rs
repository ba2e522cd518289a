//! Packs what applications submit. Nothing here is stored, since each piece has all that unpacking it needs.

use std::collections::VecDeque;

use embermesh_api::status::Counters;
use embermesh_bundle::{Class, FlowId, PIECE_BYTES, Role, Seq};
use embermesh_keyring::{Body, Timing};
use embermesh_pack::{Packed, Packer, pack_alone};
use embermesh_trust::CIPHER_TAG_BYTES;
use embermesh_wire::Pattern;
use embermesh_wire::piece::{Head, Piece};

use super::siblings::Raised;
use crate::io::Io;

const _: () = assert!(PIECE_BYTES == embermesh_pack::MAX_BODY_BYTES);

/// No pattern would hold much of a longer message.
const LONGEST_LEARNT_BYTES: u64 = 4 * PIECE_BYTES as u64;
/// Most large files are compressed already, so after a piece that does not shrink, so many are not tried.
const PIECES_PASSED_OVER: u8 = 7;

#[derive(Default)]
pub struct Packers {
    /// The one that was used last comes first.
    of_flows: VecDeque<Box<OfFlow>>,
    to_pass_over: Option<(FlowId, u8)>,
}

struct OfFlow {
    flow: FlowId,
    packer: Packer,
    last_pattern: Option<Pattern>,
}

impl Packers {
    /// Packs, encrypts and seals one piece. Its bytes go in `buffer`, which is empty.
    pub fn make_piece<'a>(
        &mut self,
        (flow, seq): (FlowId, Seq),
        (mut head, raised): (Head, Option<Raised>),
        plain: &[u8],
        is_secret: bool,
        buffer: &'a mut Vec<u8>,
        io: &mut Io,
    ) -> Piece<'a> {
        let is_private = is_secret && matches!(flow.class, Class::Alert | Class::Control);
        if flow.class == Class::Alert && !is_secret {
            let raised = raised.unwrap_or_else(|| Raised::now(io.clock));
            let timing = Timing::new(&head, raised.uptime, raised.is_date_confirmed);
            io.keyring.sign_alert(&flow, &mut head, plain, timing);
        }
        io.keyring.name_later_keys(&flow, &mut head);
        let packed = match flow.class {
            _ if is_private || !(io.tuning.packing && io.keyring.may_code(&flow)) => None,
            Class::Task if io.keyring.is_leaf(flow.destination) => None,
            Class::Bulk => self.pack_part(flow, plain, head.message(seq).start == seq),
            // A pattern of one flow would give each member other bytes.
            _ if head.group_tag().is_some() => pack_alone(plain),
            _ if head.len > LONGEST_LEARNT_BYTES => self.pack_part(flow, plain, head.message(seq).start == seq),
            _ => self.of_flow(flow, io.role).pack(plain, seq, head.room_in(seq), io.counters),
        };
        let body = if is_private { Body::Private(plain) } else { Body::of(plain, packed.as_ref()) };
        let piece = io.keyring.make_piece(&flow, seq, head, body, buffer);
        if is_secret && flow.class != Class::Control {
            io.counters.bytes_before_packing += plain.len() as u64;
            io.counters.bytes_after_packing += piece.body().len() as u64;
        }
        piece
    }

    fn pack_part(&mut self, flow: FlowId, plain: &[u8], is_first: bool) -> Option<Packed> {
        if let Some((_, left @ 1..)) = self.to_pass_over.as_mut().filter(|(of, _)| *of == flow && !is_first) {
            *left -= 1;
            return None;
        }
        let packed = pack_alone(plain);
        self.to_pass_over = packed.is_none().then_some((flow, PIECES_PASSED_OVER));
        packed
    }

    fn of_flow(&mut self, flow: FlowId, role: Role) -> &mut OfFlow {
        let all = &mut self.of_flows;
        let known = all.iter().position(|one| one.flow == flow).and_then(|place| all.remove(place));
        // Sensors that start together would all send a new pattern in the same minute, which a full cell has no room for.
        let lot = (flow.source.0.wrapping_mul(0x9e37_79b9) >> 24) as u8;
        let packer =
            || if flow.class == Class::Reading { Packer::for_series().staggered(lot) } else { Packer::default() };
        all.push_front(known.unwrap_or_else(|| Box::new(OfFlow { flow, packer: packer(), last_pattern: None })));
        all.truncate(if role == Role::Sensor { 4 } else { 256 });
        &mut all[0]
    }
}

impl OfFlow {
    fn pack(&mut self, plain: &[u8], seq: Seq, room: usize, counters: &mut Counters) -> Option<Packed> {
        let packed = self.packer.pack(plain, seq)?;
        if packed.pattern.as_ref().is_some_and(|pattern| pattern.len() + CIPHER_TAG_BYTES + packed.bytes.len() > room) {
            return pack_alone(plain);
        }
        if let Some(new) = packed.pattern.as_ref().filter(|&pattern| self.last_pattern.as_ref() != Some(pattern)) {
            counters.bytes_after_packing += self.last_pattern.insert(new.clone()).len() as u64;
        }
        Some(packed)
    }
}
