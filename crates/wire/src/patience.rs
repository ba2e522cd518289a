//! How long a receipt may be held back.

use std::time::Duration;

const SHORTEST: Duration = Duration::from_secs(10);

/// How long the holders of a flow's readings will wait for their receipt, so that one can cover many.
///
/// It is not sealed. A relay that raises it gains little, since each holder asks once its own has run out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Patience(u8);

impl Patience {
    pub const NONE: Self = Self(0);
    /// 640 s.
    pub const LONGEST: Self = Self(7);

    /// The longest that is no more than `span`.
    pub fn within(span: Duration) -> Self {
        (0..=Self::LONGEST.0).map(Self).rfind(|one| one.span() <= span).unwrap_or_default()
    }

    pub fn span(self) -> Duration {
        SHORTEST * (1 << self.0 >> 1)
    }

    pub fn bits(self) -> u8 {
        self.0
    }

    pub fn from_bits(bits: u8) -> Option<Self> {
        Some(Self(bits)).filter(|&one| one <= Self::LONGEST)
    }
}
