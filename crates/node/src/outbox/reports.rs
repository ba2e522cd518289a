//! The log of reports that the application reads.

use embermesh_bundle::Wire;

use crate::api::{Page, Read, Refusal, Reply, Report, RequestId};
use crate::core::Core;
use crate::log::{Batch, MARKS_BYTES, Marks};
use crate::notes::Note;

pub const PER_BATCH: usize = 32;

impl Batch for Vec<Report> {
    fn len(&self) -> u64 {
        Vec::len(self) as u64
    }

    fn to_note(&self, index: u64) -> Note {
        Note::Reports { index, reports: self.clone() }
    }

    fn marks_note(marks: Marks) -> Note {
        Note::ReportMarks(marks)
    }
}

impl Core {
    /// Appends at most [`PER_BATCH`] reports, if there is room.
    pub fn report(&mut self, reports: Vec<Report>) -> bool {
        if reports.is_empty() {
            return true;
        }
        let fits = self.vault.can_note(reports.to_bytes().len() + MARKS_BYTES);
        if fits {
            self.outbox.reports.append(reports, &mut self.vault);
        }
        fits
    }

    pub fn read_reports(&mut self, request: RequestId, read: &Read) -> Result<(), Refusal> {
        self.room_to_acknowledge(2 * self.outbox.reports.marks_bytes())?;
        let log = &mut self.outbox.reports;
        let index = log.present(read, &mut self.vault);
        log.acknowledge(index, &mut self.vault);
        if let Some(displaced) = log.wait(request, read, self.clock.now()) {
            let page = log.empty_page();
            self.reply_when_synced(displaced.request, Reply::Reports(page));
        }
        self.serve_reports();
        Ok(())
    }

    pub fn serve_reports(&mut self) -> Option<()> {
        let log = &self.outbox.reports;
        let waiter = log.waiter.as_ref()?;
        let items = log.readable(&self.vault)?.flat_map(|(stored, items)| {
            items.map(|item| (stored.batch[item as usize].clone(), log.position(stored.index + item + 1)))
        });
        let page: Page<Report> = log.page(items.take(waiter.max_entries).collect(), self.clock.now())?;
        self.replies.push_back((self.outbox.reports.waiter.take()?.request, Reply::Reports(page)));
        Some(())
    }
}
