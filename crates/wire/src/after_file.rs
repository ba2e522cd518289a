//! The mark on a task that is to run only after a file.

use alloc::vec::Vec;

use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Seq, Wire, wire_struct};

use crate::piece::{Extension, Head};

/// It is even, so a device that does not know it goes by the errand alone.
const AFTER_FILE_KIND: u16 = 26;
/// It is odd, since a device that does not know it would not wait.
pub(crate) const FILE_WAIT_KIND: u16 = 35;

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
    pub fn new(file: MessageId) -> Self {
        Self { file: (file.flow.epoch, file.seq), held_s: None, others: Vec::new() }
    }

    /// The file may still come for `wait_s` after the task's acceptance.
    pub fn extensions(&self, wait_s: u32) -> Vec<Extension> {
        let wait = (wait_s > 0).then(|| Extension { kind: FILE_WAIT_KIND, value: wait_s.to_bytes() });
        [Extension { kind: AFTER_FILE_KIND, value: self.to_bytes() }].into_iter().chain(wait).collect()
    }

    pub fn wait_s(head: &Head) -> u32 {
        let wait = head.extensions.iter().find(|extension| extension.kind == FILE_WAIT_KIND);
        wait.and_then(|wait| u32::from_bytes(&wait.value).ok()).unwrap_or(0)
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
