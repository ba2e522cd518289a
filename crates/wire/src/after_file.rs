//! The mark on a task that its issuer held until the device had a file.

use alloc::vec::Vec;

use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Seq, Wire, wire_struct};

use crate::piece::{Extension, Head};

/// It is even, so a device that does not know it goes by the errand alone.
const AFTER_FILE_KIND: u16 = 26;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AfterFile {
    pub file: (Epoch, Seq),
    /// The most seconds for which the task was held, if a start that the issuer has lost may have sent it already.
    pub held_s: Option<u32>,
    /// For some of the issuer's starts, the number below which none of their tasks was this one.
    pub others: Vec<(Epoch, Seq)>,
}
wire_struct!(AfterFile { file, held_s, others });

impl AfterFile {
    pub fn extension(&self) -> Extension {
        Extension { kind: AFTER_FILE_KIND, value: self.to_bytes() }
    }

    pub fn of(head: &Head) -> Option<Self> {
        Self::from_bytes(&head.extensions.iter().find(|extension| extension.kind == AFTER_FILE_KIND)?.value).ok()
    }

    /// The file has the same ends as the flow of `tasks`.
    pub fn file_id(&self, tasks: FlowId) -> MessageId {
        let (epoch, seq) = self.file;
        MessageId { flow: FlowId { class: Class::Bulk, epoch, ..tasks }, seq }
    }
}
