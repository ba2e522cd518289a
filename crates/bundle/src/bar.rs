//! The classes of message that a link, or a route over it, does not take.

use crate::Class;

/// Each bars all that the one before it does, so a route's bar is the highest of its links'. What is urgent always passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bar {
    #[default]
    Nothing,
    Files,
    Readings,
}

impl Bar {
    pub fn admits(self, class: Class) -> bool {
        match self {
            Self::Nothing => true,
            Self::Files => class != Class::Bulk,
            Self::Readings => class.is_urgent(),
        }
    }

    /// The inverse of `as u8`.
    pub fn from_bits(bits: u8) -> Self {
        match bits {
            0 => Self::Nothing,
            1 => Self::Files,
            _ => Self::Readings,
        }
    }
}
