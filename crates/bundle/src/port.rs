//! The address of a built-in service within a node.

use core::num::NonZeroU8;

use crate::Class;

/// Names a built-in service. Each service declares its number here, and keeps it for ever. Tests use 200 and above.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port(NonZeroU8);

impl Port {
    /// Posts share their picture of the fleet.
    pub const PICTURE: Self = Self::new(2).unwrap();
    /// The parts of groups' files get past relays of release 0.4.0.
    pub const OBJECTS: Self = Self::new(3).unwrap();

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

    /// A task's order and receipts belong to the application, and control messages to the node itself. Relays of
    /// release 0.4.0 hold back all readings for a destination while it refuses some, so a port has none of those either.
    pub fn carries(class: Class) -> bool {
        matches!(class, Class::Alert | Class::Bulk)
    }
}
