//! RFC 9171 bundles in a form that is easy to change. `hardy-bpv7` validates them and does most of the cryptography.

pub mod custody;
mod decode;
mod encode;
pub mod fragments;
mod integrity;
pub mod security;
pub mod status;

use std::time::Duration;

pub use decode::{MAX_BLOCKS, MAX_HEADER_BYTES};
pub use hardy_bpv7::block::Type;
pub use hardy_bpv7::bundle::{Flags, FragmentInfo, Id};
use hardy_bpv7::crc::CrcType;
pub use hardy_bpv7::creation_timestamp::CreationTimestamp;
use hardy_bpv7::dtn_time::DtnTime;
pub use hardy_bpv7::eid::Eid;
pub use hardy_bpv7::hop_info::HopInfo;
pub use hardy_bpv7::status_report::ReasonCode;
use hardy_cbor::decode::FromCbor;
use hardy_cbor::encode::{Encoder, ToCbor};

/// Unix time at the start of 2000, from which bundles count.
pub const DTN_EPOCH_UNIX_MS: i64 = 946_684_800_000;
/// Every bundle is an array of indefinite length.
pub const FIRST_BYTE: u8 = 0x9f;
const PAYLOAD_NUMBER: u64 = 1;
/// It is in the range that RFC 9171 leaves for private use. Other nodes pass it on.
const ADDED_AGE_BLOCK: Type = Type::Unrecognised(232);
const UNMEASURED_AGE_BLOCK: Type = Type::Unrecognised(233);

/// Why a bundle can go no further, as it and the settings are.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct Unacceptable {
    /// For the status report.
    pub reason: ReasonCode,
    pub why: String,
}

impl Unacceptable {
    pub fn new(reason: ReasonCode, why: impl ToString) -> Self {
        Self { reason, why: why.to_string() }
    }

    fn malformed(why: impl ToString) -> Self {
        Self::new(ReasonCode::BlockUnintelligible, why)
    }
}

impl From<hardy_cbor::decode::Error> for Unacceptable {
    fn from(error: hardy_cbor::decode::Error) -> Self {
        Self::malformed(error)
    }
}

impl From<hardy_bpv7::Error> for Unacceptable {
    fn from(error: hardy_bpv7::Error) -> Self {
        match error {
            hardy_bpv7::Error::Unsupported(_) => Self::new(ReasonCode::BlockUnsupported, error),
            _ => Self::malformed(error),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Primary {
    pub id: Id,
    pub flags: Flags,
    pub destination: Eid,
    pub report_to: Eid,
    pub lifetime: Duration,
    crc: u64,
    /// The fields from destination to lifetime as their source wrote them. One endpoint can have several
    /// encodings, and a signature covers only one.
    original_fields: Vec<u8>,
}

impl Primary {
    /// Only for the bundle's source, since it changes the bundle's identity.
    pub fn set_creation_time(&mut self, created: Option<DtnTime>) {
        self.id.timestamp = CreationTimestamp::from_parts(created, self.id.timestamp.sequence_number());
        self.write_fields();
    }

    /// Only for the bundle's source, since a signature covers these.
    pub fn readdress(&mut self, destination: Eid, lifetime: Duration) {
        (self.destination, self.lifetime) = (destination, lifetime);
        self.write_fields();
    }

    fn write_fields(&mut self) {
        let mut fields = Encoder::new();
        [&self.destination, &self.id.source, &self.report_to].into_iter().for_each(|endpoint| fields.emit(endpoint));
        fields.emit(&self.id.timestamp);
        fields.emit(&millis(self.lifetime));
        self.original_fields = fields.build();
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    pub kind: Type,
    pub flags: hardy_bpv7::block::Flags,
    pub data: Vec<u8>,
    number: u64,
    crc: u64,
    signed: bool,
    encrypted: bool,
}

impl Block {
    fn new(kind: Type, number: u64, data: Vec<u8>) -> Self {
        let crc = CrcType::CRC32_CASTAGNOLI.into();
        Self { kind, flags: Default::default(), data, number, crc, signed: false, encrypted: false }
    }

    /// Changing or removing such a block would break the security block that covers it.
    pub fn is_protected(&self) -> bool {
        self.signed || self.encrypted
    }

    pub fn is_signed(&self) -> bool {
        self.signed
    }

    pub fn is_encrypted(&self) -> bool {
        self.encrypted
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Bundle {
    pub primary: Primary,
    pub extensions: Vec<Block>,
    pub payload: Block,
}

impl Bundle {
    pub fn new(id: Id, destination: Eid, report_to: Eid, lifetime: Duration, payload: Vec<u8>) -> Self {
        let flags = Flags { is_fragment: id.fragment_info.is_some(), ..Flags::default() };
        let crc = CrcType::CRC32_CASTAGNOLI.into();
        let mut primary = Primary { id, flags, destination, report_to, lifetime, crc, original_fields: Vec::new() };
        primary.write_fields();
        Self { primary, extensions: Vec::new(), payload: Block::new(Type::Payload, PAYLOAD_NUMBER, payload) }
    }

    pub fn block(&self, kind: Type) -> Option<&Block> {
        self.extensions.iter().find(|block| block.kind == kind)
    }

    pub fn has_security_blocks(&self) -> bool {
        self.extensions.iter().any(|block| matches!(block.kind, Type::BlockIntegrity | Type::BlockSecurity))
    }

    pub fn age(&self) -> Option<Duration> {
        self.read(Type::BundleAge).map(Duration::from_millis)
    }

    pub fn set_age(&mut self, age: Duration) {
        self.set(Type::BundleAge, &millis(age));
    }

    /// What the gateway that exported it has added to its age.
    pub fn added_age(&self) -> Option<Duration> {
        self.read(ADDED_AGE_BLOCK).map(Duration::from_millis)
    }

    pub fn set_added_age(&mut self, added: Duration) {
        self.set(ADDED_AGE_BLOCK, &millis(added));
    }

    /// If some of its life was not timed, the part of its age that is a guess at that.
    pub fn unmeasured_age(&self) -> Option<Duration> {
        self.read(UNMEASURED_AGE_BLOCK).map(Duration::from_millis)
    }

    pub fn set_unmeasured_age(&mut self, guess: Duration) {
        self.set(UNMEASURED_AGE_BLOCK, &millis(guess));
    }

    pub fn hops(&self) -> Option<HopInfo> {
        self.read(Type::HopCount)
    }

    /// Adds the block, or replaces its content. A block under someone else's security is left as it is.
    pub fn set(&mut self, kind: Type, value: &impl ToCbor) {
        self.set_data(kind, hardy_cbor::encode::emit(value).0);
    }

    /// The same, for content that need not be CBOR.
    pub fn set_data(&mut self, kind: Type, data: Vec<u8>) {
        match self.extensions.iter_mut().find(|block| block.kind == kind) {
            Some(block) if block.is_protected() => {}
            Some(block) => block.data = data,
            None => {
                let mut number = PAYLOAD_NUMBER + 1;
                while self.extensions.iter().any(|block| block.number == number) {
                    number += 1;
                }
                let mut block = Block::new(kind, number, data);
                block.flags.must_replicate = true;
                self.extensions.push(block);
            }
        }
    }

    fn read<T: FromCbor<Error: From<hardy_cbor::decode::Error>>>(&self, kind: Type) -> Option<T> {
        hardy_cbor::decode::parse(&self.block(kind).filter(|block| !block.encrypted)?.data).ok()
    }
}

pub(crate) fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}
