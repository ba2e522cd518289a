//! The mark on a task that its issuer held through a restart. A start that the issuer has lost may have sent it already.

use embermesh_bundle::{Epoch, Seq, Wire, wire_struct};

use crate::piece::{Extension, Head};

/// It is even, so a device that does not know it goes by the errand alone.
const RESUMED_KIND: u16 = 26;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resumed {
    /// The most seconds for which the task was held.
    pub held_s: u32,
    /// The issuer's file for which it waited.
    pub file: (Epoch, Seq),
}
wire_struct!(Resumed { held_s, file });

impl Resumed {
    pub fn extension(self) -> Extension {
        Extension { kind: RESUMED_KIND, value: self.to_bytes() }
    }

    pub fn of(head: &Head) -> Option<Self> {
        Self::from_bytes(&head.extensions.iter().find(|extension| extension.kind == RESUMED_KIND)?.value).ok()
    }
}
