//! The names of nodes, flows and messages.

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Malformed, Reader, Wire, wire_enum, wire_struct};

/// Text that is not the name it should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{found:?} is not {expected}")]
pub struct BadName {
    pub found: String,
    pub expected: &'static str,
}

/// A node's ipn number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "std", derive(utoipa::ToSchema), schema(format = Int64))]
pub struct NodeId(pub u32);
wire_struct!(NodeId { 0 });

impl NodeId {
    /// The destination of a message that any post may deliver. No node has this number.
    pub const ANY_POST: Self = Self(0);
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Gives a plain enum its lower-case names, for display and for parsing in any letter case.
#[macro_export]
macro_rules! named {
    ($name:ty, $expected:literal, $($variant:ident = $text:literal),*) => {
        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $text),* }
            }
        }

        impl ::core::fmt::Display for $name {
            fn fmt(&self, f: &mut ::core::fmt::Formatter) -> ::core::fmt::Result {
                f.pad(self.name())
            }
        }

        impl ::core::str::FromStr for $name {
            type Err = $crate::BadName;

            fn from_str(text: &str) -> Result<Self, $crate::BadName> {
                let known = Self::ALL.iter().find(|one| one.name().eq_ignore_ascii_case(text));
                known.copied().ok_or_else(|| $crate::BadName { found: text.into(), expected: $expected })
            }
        }
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "std", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Sensor,
    Drone,
    Truck,
    Post,
}
wire_enum!(Role { 0 => Sensor, 1 => Drone, 2 => Truck, 3 => Post });
named!(Role, "sensor, drone, truck or post", Sensor = "sensor", Drone = "drone", Truck = "truck", Post = "post");

impl Role {
    /// Carriers are the nodes that move.
    pub fn is_carrier(self) -> bool {
        matches!(self, Self::Drone | Self::Truck)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "std", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// Urgent, signed by an issuer, and ordered per issuer and device.
    Task,
    /// Urgent and unordered; rate-limited for each source.
    Alert,
    Reading,
    /// Files.
    Bulk,
    /// What nodes say to each other end to end. Applications neither send nor see it.
    Control,
}
wire_enum!(Class { 0 => Task, 1 => Alert, 2 => Reading, 3 => Bulk, 4 => Control });
named!(
    Class,
    "task, alert, reading or bulk",
    Task = "task",
    Alert = "alert",
    Reading = "reading",
    Bulk = "bulk",
    Control = "control"
);

impl Class {
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Task | Self::Alert | Self::Control)
    }
}

/// Names one start of one node. It is random, because an old disk looks just like a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Epoch(u64);

impl Epoch {
    const BYTES: usize = 6;

    /// Keeps the low 48 bits.
    pub fn new(bits: u64) -> Self {
        Self(bits & ((1 << (8 * Self::BYTES)) - 1))
    }

    pub fn bits(self) -> u64 {
        self.0
    }
}

impl Wire for Epoch {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_le_bytes()[..Self::BYTES]);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut bytes = [0; 8];
        bytes[..Self::BYTES].copy_from_slice(input.take(Self::BYTES)?);
        Ok(Self(u64::from_le_bytes(bytes)))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:012x}", self.0)
    }
}

impl FromStr for Epoch {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let bits = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 2 * Self::BYTES);
        bits.map(Self).ok_or_else(|| BadName { found: text.into(), expected: "12 hexadecimal digits" })
    }
}

impl From<Epoch> for String {
    fn from(epoch: Epoch) -> Self {
        epoch.to_string()
    }
}

impl TryFrom<String> for Epoch {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

/// The number of a piece within its flow.
pub type Seq = u64;

/// Everything of one class that one start of a source sends to one destination.
///
/// Flows sort by destination first, so that those which share a route are adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowId {
    pub destination: NodeId,
    pub source: NodeId,
    pub class: Class,
    pub epoch: Epoch,
}
wire_struct!(FlowId { destination, source, class, epoch });

impl FlowId {
    pub fn is_for_any_post(self) -> bool {
        self.destination == NodeId::ANY_POST
    }

    /// Whether a node of this number and role delivers the flow's messages.
    pub fn ends_at(self, node: NodeId, role: Role) -> bool {
        self.destination == node || (self.is_for_any_post() && role == Role::Post)
    }
}

/// A message is one or more consecutive pieces of a flow, and is named by the first.
///
/// Its text form is `source-destination-class-epoch-seq`, such as `41-1-reading-00c0ffee1234-7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct MessageId {
    pub flow: FlowId,
    pub seq: Seq,
}
wire_struct!(MessageId { flow, seq });

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let FlowId { destination, source, class, epoch } = self.flow;
        write!(f, "{source}-{destination}-{class}-{epoch}-{}", self.seq)
    }
}

impl FromStr for MessageId {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let mut parts = text.splitn(5, '-');
            let flow = FlowId {
                source: NodeId(parts.next()?.parse().ok()?),
                destination: NodeId(parts.next()?.parse().ok()?),
                class: parts.next()?.parse().ok()?,
                epoch: parts.next()?.parse().ok()?,
            };
            // No message is numbered so high, and a range of pieces that began there could not end.
            Some(Self { flow, seq: parts.next()?.parse().ok().filter(|&seq| seq <= Seq::MAX / 2)? })
        };
        let expected = "a message id, such as 41-1-reading-00c0ffee1234-7";
        parse().ok_or_else(|| BadName { found: text.into(), expected })
    }
}

/// Like `to_string`, with one allocation if `usual_bytes` are enough.
pub fn text_of(name: impl fmt::Display, usual_bytes: usize) -> String {
    let mut text = String::with_capacity(usual_bytes);
    fmt::write(&mut text, format_args!("{name}")).expect("a string takes any text");
    text
}

impl From<MessageId> for String {
    fn from(id: MessageId) -> Self {
        text_of(id, 48)
    }
}

#[cfg(feature = "std")]
impl utoipa::PartialSchema for MessageId {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        String::schema()
    }
}

#[cfg(feature = "std")]
impl utoipa::ToSchema for MessageId {}

impl TryFrom<String> for MessageId {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_whose_pieces_could_not_be_numbered_is_no_id() {
        let parse = |seq: Seq| format!("41-1-reading-00c0ffee1234-{seq}").parse::<MessageId>();
        assert!(parse(1 << 61).is_ok() && parse(Seq::MAX).is_err());
    }
}
