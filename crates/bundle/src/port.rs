//! The address of a built-in service within a node.

use core::num::NonZeroU8;

use crate::Class;

/// Names a built-in service. Each service declares its number here, and keeps it for ever. Port 3 is retired. Tests use 200 and above.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port(NonZeroU8);

impl Port {
    /// Posts share their picture of the fleet.
    pub const PICTURE: Self = Self::new(2).unwrap();

    /// There is no port 0.
    pub const fn new(number: u8) -> Option<Self> {
        match NonZeroU8::new(number) {
            Some(number) => Some(Self(number)),
            None => None,
        }
    }

    pub fn number(self) -> u8 {
        self.0.get()
    }

    /// A task's order and receipts belong to the application, as readings do, and control messages to the node itself.
    pub fn carries(class: Class) -> bool {
        matches!(class, Class::Alert | Class::Bulk)
    }
}
