//! How long a receipt may be held back.

use alloc::vec::Vec;
use core::fmt;
use core::time::Duration;

use embermesh_bundle::{Malformed, Reader, Wire};

const SHORTEST: Duration = Duration::from_secs(10);

/// How long the holders of a flow's readings will wait for their receipt, so that one can cover many.
///
/// It is not sealed. A relay that raises it gains little, since each holder asks once its own has run out.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Patience(u8);

impl Patience {
    pub const NONE: Self = Self(0);
    /// 5,120 s.
    pub const LONGEST: Self = Self(10);
    /// 640 s. Release 0.6.0 takes no more.
    pub const USUAL: Self = Self(7);

    /// The longest that is no more than `span`.
    pub fn within(span: Duration) -> Self {
        (0..=Self::LONGEST.0).map(Self).rfind(|one| one.span() <= span).unwrap_or_default()
    }

    pub fn span(self) -> Duration {
        SHORTEST * (1 << self.0 >> 1)
    }
}

impl fmt::Debug for Patience {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if *self == Self::NONE { f.write_str("none") } else { self.span().fmt(f) }
    }
}

impl Wire for Patience {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.0);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Some(Self(input.get()?)).filter(|&one| one <= Self::LONGEST).ok_or(Malformed("a run's patience is too long"))
    }
}
