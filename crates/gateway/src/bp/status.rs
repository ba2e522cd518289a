//! Bundle status reports (RFC 9171, 6.1.1).

use embermesh_bundle::{Malformed, Reader, Wire};
use hardy_bpv7::dtn_time::DtnTime;
use hardy_bpv7::status_report::{AdministrativeRecord, BundleStatusReport, StatusAssertion};

use super::{Bundle, CreationTimestamp, DTN_EPOCH_UNIX_MS, Eid, Flags, FragmentInfo, Id, ReasonCode};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Received,
    /// Received with a block that the gateway does not know, and that asks for a report in that case.
    ReceivedUnknownBlock,
    Forwarded,
    Delivered,
    Deleted(ReasonCode),
}

/// All that a report needs from a bundle, so that it can be written after the bundle has gone.
#[derive(Clone, Debug, PartialEq)]
pub struct Subject {
    /// A report names a fragment by its own length, so that stands here in place of the total.
    pub id: Id,
    pub report_to: Eid,
    flags: Flags,
}

impl Subject {
    pub fn of(bundle: &Bundle) -> Self {
        let mut id = bundle.primary.id.clone();
        if let Some(fragment) = &mut id.fragment_info {
            fragment.total_adu_length = bundle.payload.data.len() as u64;
        }
        Self { id, report_to: bundle.primary.report_to.clone(), flags: bundle.primary.flags.clone() }
    }

    pub fn wants_outcome(&self) -> bool {
        self.flags.delivery_report_requested || self.flags.delete_report_requested
    }

    /// The administrative record, if the bundle asked to hear of this.
    pub fn report(&self, event: Event, wall_ms: i64) -> Option<Vec<u8>> {
        let mut report = BundleStatusReport { bundle_id: self.id.clone(), ..Default::default() };
        let (wanted, status) = match event {
            Event::Received => (self.flags.receipt_report_requested, &mut report.received),
            Event::ReceivedUnknownBlock => {
                report.reason = ReasonCode::BlockUnsupported;
                (true, &mut report.received)
            }
            Event::Forwarded => (self.flags.forward_report_requested, &mut report.forwarded),
            Event::Delivered => (self.flags.delivery_report_requested, &mut report.delivered),
            Event::Deleted(reason) => {
                report.reason = reason;
                (self.flags.delete_report_requested, &mut report.deleted)
            }
        };
        let time = DtnTime::new((wall_ms - DTN_EPOCH_UNIX_MS).max(0) as u64);
        *status = Some(StatusAssertion(self.flags.report_status_time.then(|| time.into())));
        wanted.then(|| hardy_cbor::encode::emit(&AdministrativeRecord::BundleStatusReport(report)).0)
    }
}

impl Wire for Subject {
    fn encode(&self, out: &mut Vec<u8>) {
        let Id { source, timestamp, fragment_info } = &self.id;
        hardy_cbor::encode::emit(&(source, timestamp, &self.report_to, &self.flags)).0.encode(out);
        fragment_info.as_ref().map(|fragment| (fragment.offset, fragment.total_adu_length)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (names, fragment): (Vec<u8>, Option<(u64, u64)>) = input.get()?;
        let fragment_info = fragment.map(|(offset, total_adu_length)| FragmentInfo { offset, total_adu_length });
        let parsed = hardy_cbor::decode::parse_array(&names, |fields, _, _| {
            let id = Id { source: fields.parse()?, timestamp: fields.parse::<CreationTimestamp>()?, fragment_info };
            Ok::<_, hardy_bpv7::Error>(Self { id, report_to: fields.parse()?, flags: fields.parse()? })
        });
        parsed.map(|(subject, _)| subject).map_err(|_| Malformed("not the subject of a status report"))
    }
}
