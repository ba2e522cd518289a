//! Reading a flash at a start.

use alloc::vec::Vec;
use core::ops::ControlFlow;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Epoch, Instant, MAX_LIFETIME, Now, Wire};
use embermesh_clock::{Calendar, Clock, Past};
use embermesh_keyring::Keyring;
use embermesh_trust::{Decree, Generations, Image};

use super::Store;
use super::records::*;
use crate::books::{Books, General, SLOTS};
use crate::decrees::{Decrees, obey};
use crate::errands::Batch;
use crate::flow::OwnFlow;
use crate::log::{Log, Tier, Unwritten};
use crate::released;

impl<F: NorFlash> Store<F> {
    pub fn open(mut log: Log<F>, mut keyring: Keyring, epoch: Epoch, now: Instant) -> Result<Self, Unwritten> {
        let mut latest_stamp = 0;
        let general = read_part(&mut log, GENERAL, &mut latest_stamp).map(|(general, _)| Books::new(general));
        let found = general.or_else(|| {
            let books;
            (books, latest_stamp) = released::read_books(&log.note(GENERAL)?.0[1..]).ok()?;
            Some(books)
        });
        let (was_blank, mut books) = (found.is_none(), found.unwrap_or_else(|| Books::new(General::default())));
        // A part that has lost a copy is written again.
        for slot in 0..SLOTS {
            if let Some((flow, has_copy)) = read_part(&mut log, FLOWS + slot, &mut latest_stamp) {
                books.put_flow(OwnFlow { slot, is_unsaved: !has_copy, ..flow });
            }
            if let Some((issuer, has_copy)) = read_part(&mut log, ISSUERS + slot, &mut latest_stamp) {
                books.shelve(slot, &issuer, !has_copy);
            }
        }

        let mut decrees = Decrees::default();
        keyring.decrees_at_enrolment().to_vec().into_iter().for_each(|decree| obey(decree, &mut keyring));
        // Flash that has moved to another fleet brings the old fleet's decrees.
        let revoked = read_part::<_, ([u8; 8], Generations)>(&mut log, REVOCATIONS, &mut latest_stamp);
        for ((_, revoked), _) in
            revoked.iter().filter(|((fleet, _), _)| *fleet == keyring.fleet_id()).collect::<Vec<_>>()
        {
            revoked.iter().for_each(|(node, up_to)| decrees.revoke(node, up_to, &mut keyring));
        }
        let mut last_batch = 0;
        log.scan(&mut |record| {
            if let Some(decree) = content::<Decree>(DECREE, record).filter(|it| keyring.is_genuine_decree(it)) {
                decrees.keep(decree, &mut keyring);
            }
            last_batch = last_batch.max(content::<Batch>(ERRANDS, record).map_or(0, |it| it.number));
            let (message, mark) = (content::<Message>(MESSAGE, record), content::<Mark>(MARK, record));
            latest_stamp = latest_stamp.max(message.as_ref().map_or(0, |it| it.at));
            for flow in &mut books.flows {
                let own = message.as_ref().filter(|it| it.id.flow == flow.id).map(|it| it.id.seq);
                own.or_else(|| mark.as_ref()?.seq_in(flow)).into_iter().for_each(|seq| flow.enter(seq));
            }
            ControlFlow::Continue(Some(Tier::Reading))
        });
        // The first sweep finds which of them are stored.
        books.flows.iter_mut().for_each(|flow| flow.stored = flow.open.clone());
        books.flows.retain(|flow| !flow.is_over() || flow.is_unsaved);

        let calendar: Option<(Calendar, i64)> = log.note(CALENDAR).and_then(|(note, _)| content(CALENDAR, &note));
        let saved_wall_ms = calendar.as_ref().map_or(0, |(_, wall_ms)| *wall_ms);
        let wall_lead_ms = if saved_wall_ms == 0 { 0 } else { saved_wall_ms - now.as_millis() as i64 };
        let past = Past { calendar: calendar.map(|it| it.0), lacks_battery: true, latest_stamp, ..Past::default() };
        let (clock, _) = Clock::start(past, epoch, Now { mono: now, wall_ms: wall_lead_ms + now.as_millis() as i64 });
        if was_blank && !log.begins_with(Image::NEW_STORE) {
            books.general.horizon = Some(clock.start_stamp());
        }
        books.general.errands.retain(|it| !it.is_over_by(MAX_LIFETIME.as_millis() as u64, &clock));
        let mut store = Self {
            log,
            books,
            clock,
            keyring,
            epoch,
            was_blank,
            decrees,
            last_batch,
            save_at: None,
            is_general_unsaved: true,
            are_revocations_unsaved: revoked.is_some_and(|(_, has_copy)| !has_copy),
            wall_lead_ms,
        };
        store.save_all();
        if store.is_broken() { Err(Unwritten::Broken) } else { Ok(store) }
    }
}

/// Also returns whether it has a second copy.
fn read_part<F: NorFlash, T: Wire>(log: &mut Log<F>, kind: u8, latest_stamp: &mut u64) -> Option<(T, bool)> {
    let (note, has_copy) = log.note(kind)?;
    let ((LAYOUT, saved_at), part) = content::<(([u8; 2], u64), T)>(kind, &note)? else { return None };
    *latest_stamp = saved_at.max(*latest_stamp);
    Some((part, has_copy))
}
