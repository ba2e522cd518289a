//! An alert crosses a link once, however many posts it is for, and so does a task for a group.
//!
//! Its messages differ only in their destination and seal. So a record with one of them is written as its difference from
//! those before it in the meeting, which both ends remember because a lane delivers in order.

use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{Class, Malformed, Reader, Wire};
use embermesh_hop::lane::MAX_RECORD_BYTES;
use lz4_flex::block::{compress_with_dict, decompress_into_with_dict};

use crate::Record;
use crate::run::FirstPiece;

/// Two of the longest records, or some 200 short alerts.
const REMEMBERED_BYTES: usize = 2 * MAX_RECORD_BYTES;

/// The latest records with alerts or groups' tasks that have crossed a link in one direction, in this meeting.
#[derive(Debug, Default)]
pub struct RecentRecords(Vec<u8>);

impl RecentRecords {
    /// Rewrites the record that `out` has from `start`, if it carries alerts or a group's task, and then returns their class.
    /// It must then be sent on the urgent lane.
    pub fn abridge(&mut self, out: &mut Vec<u8>, start: usize) -> Option<Class> {
        let mut input = Reader::new(&out[start..]);
        let class = match input.get().ok()? {
            Record::Run(header) => header.terms.flow.class,
            Record::Parcel(parcel) => parcel.kind().1.filter(|&class| class == Class::Alert)?,
            _ => return None,
        };
        let mut is_of_group = || input.get::<FirstPiece>().is_ok_and(|first| first.head.group_tag().is_some());
        (class == Class::Alert || (class == Class::Task && is_of_group())).then(|| {
            let record = out.split_off(start);
            Record::Abridged.encode(out);
            out.extend(compress_with_dict(&record, &self.0));
            self.remember(&record);
            class
        })
    }

    /// The record that `abridged` stands for.
    pub fn restore(&mut self, abridged: &[u8]) -> Result<Vec<u8>, Malformed> {
        let mut record = vec![0; MAX_RECORD_BYTES];
        let len = decompress_into_with_dict(abridged, &mut record, &self.0).ok();
        // One inside another could go on for ever.
        let len = len.filter(|_| !record.starts_with(&Record::Abridged.to_bytes()));
        record.truncate(len.ok_or(Malformed("an abridged record cannot be restored"))?);
        self.remember(&record);
        Ok(record)
    }

    fn remember(&mut self, record: &[u8]) {
        self.0.drain(..(self.0.len() + record.len()).saturating_sub(REMEMBERED_BYTES));
        self.0.extend_from_slice(record);
    }
}
