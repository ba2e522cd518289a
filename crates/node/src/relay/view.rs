//! What the relay's parts may read of the node while they decide.

use std::ops::Deref;
use std::time::Duration;

use embermesh_bundle::{Instant, Role};

use super::ways::Ways;
use crate::common::Common;

/// Routes need a moment to cross a new link, and copies are only for what has none.
pub const ROUTES_SETTLE: Duration = Duration::from_millis(300);

/// Whoever has only a view can change nothing, and so must return what it wants done.
pub struct View<'a> {
    common: &'a Common,
    pub ways: &'a Ways,
    pub now: Instant,
}

impl Deref for View<'_> {
    type Target = Common;

    fn deref(&self) -> &Common {
        self.common
    }
}

impl<'a> View<'a> {
    pub fn new(common: &'a Common, ways: &'a Ways) -> Self {
        Self { common, ways, now: common.now() }
    }

    pub fn writes_bulletins(&self) -> bool {
        self.role == Role::Post && self.scheme.swaps_readings() && self.tuning.notices
    }
}
