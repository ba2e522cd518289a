//! How old a message already was when its source accepted it, as its application says.
//!
//! It is added only to the age and the lifetime that a reader is shown. Routing, expiry and doubt all count from the
//! acceptance, so an application's wrong clock cannot lose a message.

use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::Wire;

use crate::piece::{Extension, Head};

/// It is even, so a destination that does not know it counts the age from the acceptance.
const PRIOR_AGE_KIND: u16 = 24;
/// It says that the prior age is only the least that it can be, and has no value.
const MAY_BE_OLDER_KIND: u16 = 34;

/// It is in whole seconds, rounded up. An age under a second is not worth the air.
pub fn prior_age_extensions(age: Duration, may_be_older: bool) -> impl Iterator<Item = Extension> {
    let age_s = u32::try_from(age.as_millis().div_ceil(1000)).unwrap_or(u32::MAX);
    let known = (age.as_secs() > 0).then(|| Extension { kind: PRIOR_AGE_KIND, value: age_s.to_bytes() });
    known.into_iter().chain(may_be_older.then(|| Extension { kind: MAY_BE_OLDER_KIND, value: Vec::new() }))
}

pub fn may_be_older(head: &Head) -> bool {
    head.extensions.iter().any(|extension| extension.kind == MAY_BE_OLDER_KIND)
}

pub fn prior_age_in(head: &Head) -> Duration {
    let extension = head.extensions.iter().find(|extension| extension.kind == PRIOR_AGE_KIND);
    Duration::from_secs(extension.and_then(|it| u32::from_bytes(&it.value).ok()).unwrap_or(0).into())
}
