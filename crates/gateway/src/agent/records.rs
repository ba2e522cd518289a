//! The gateway's own bundles: status reports and custody signals.
//!
//! A report is spooled in the same commit as what it tells of. With no room for the report, that waits.

use std::mem;
use std::time::Duration;

use super::{Agent, dating};
use crate::bp::status::{Event, Subject};
use crate::bp::{Bundle, CreationTimestamp, Eid, Id};
use crate::routes::Hop;
use crate::spool::Origin;

const RECORD_LIFETIME: Duration = Duration::from_secs(86_400);
/// More than a report takes, unless its endpoints have very long names.
const REPORT_BYTES: u64 = 4 << 10;

impl Agent {
    /// Whether [`Self::report`] would succeed.
    pub(super) fn can_report(&self, subject: &Subject, event: Event) -> bool {
        let is_owed = || subject.report(event, self.wall_ms).is_some() && self.reaches(&subject.report_to);
        !self.settings.status_reports || self.has_room_for_a_report() || !is_owed()
    }

    pub(super) fn has_room_for_a_report(&self) -> bool {
        self.spool.has_room_for(Origin::Gateway) && self.spool.fits(Origin::Gateway, REPORT_BYTES)
    }

    /// Returns false if a report is owed, and the spool has no room for it.
    pub(super) fn report(&mut self, subject: &Subject, event: Event) -> bool {
        let record = self.settings.status_reports.then(|| subject.report(event, self.wall_ms)).flatten();
        record.is_none_or(|record| self.originate(&subject.report_to, record))
    }

    /// Those that have no room wait in memory. A custodian offers its bundle again if a crash loses one.
    pub(super) fn send_signals(&mut self) {
        let mut signals = mem::take(&mut self.unsent_signals);
        signals.retain(|custodian, signal| !self.originate(custodian, signal.encode()));
        self.unsent_signals = signals;
    }

    /// Sends an administrative record if there is a route. Returns false if there is no room.
    fn originate(&mut self, to: &Eid, record: Vec<u8>) -> bool {
        if !self.reaches(to) {
            tracing::warn!("no peer or other gateway reaches {to}, so it gets no reports or custody signals");
            return true;
        }
        self.next_sequence_number = self.next_sequence_number.wrapping_add(1);
        let timestamp = CreationTimestamp::from_parts(None, self.next_sequence_number.into());
        let id = Id { source: self.own.clone(), timestamp, fragment_info: None };
        let mut bundle = Bundle::new(id, to.clone(), Eid::Null, RECORD_LIFETIME, record);
        bundle.primary.flags.is_admin_record = true;
        let age =
            if self.trusts_its_date() { Duration::ZERO } else { dating::leave_undated(&mut bundle, Duration::ZERO) };
        self.spool.has_room_for(Origin::Gateway) && self.hold(Origin::Gateway, &bundle, age, None).is_ok()
    }

    fn reaches(&self, endpoint: &Eid) -> bool {
        matches!(self.routes.hop(endpoint), Some(Hop::Peer(_) | Hop::Gateway(_)))
    }
}
