//! The messages of a session (RFC 9174, 4.5 to 6.1).

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use tokio_util::codec::{Decoder, Encoder};

use super::Error;

pub const MAX_SEGMENT_BYTES: usize = 64 << 10;
const MAX_EXTENSION_BYTES: usize = 4 << 10;

pub const END: u8 = 1;
pub const START: u8 = 2;
const REPLY: u8 = 1;
const CRITICAL: u8 = 1;
const TRANSFER_LENGTH: u16 = 1;

/// Reasons to refuse a transfer.
pub mod refusal {
    pub const COMPLETED: u8 = 1;
    pub const NO_RESOURCES: u8 = 2;
    pub const NOT_ACCEPTABLE: u8 = 4;
    pub const EXTENSION_FAILURE: u8 = 5;
    pub const SESSION_ENDING: u8 = 6;
}

/// Reasons to end a session.
pub mod ending {
    pub const UNKNOWN: u8 = 0;
    pub const IDLE_TIMEOUT: u8 = 1;
    pub const VERSION_MISMATCH: u8 = 2;
    pub const CONTACT_FAILURE: u8 = 4;
}

/// Reasons to reject a message.
pub mod rejection {
    pub const UNKNOWN_TYPE: u8 = 1;
    pub const UNEXPECTED: u8 = 3;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Init {
    pub keepalive_s: u16,
    pub segment_limit_bytes: u64,
    pub transfer_limit_bytes: u64,
    pub node_id: String,
    /// It came with an extension that is marked critical and unknown here. Never sent.
    pub needs_extension: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub flags: u8,
    pub transfer: u64,
    pub data: Bytes,
    /// As for [`Init::needs_extension`].
    pub needs_extension: bool,
    /// The length of the whole transfer, if its first segment gives it. Never sent.
    pub announced_len: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Segment(Segment),
    /// `len` counts from the start of the transfer.
    Ack {
        flags: u8,
        transfer: u64,
        len: u64,
    },
    Refuse {
        reason: u8,
        transfer: u64,
    },
    Keepalive,
    Terminate {
        reply: bool,
        reason: u8,
    },
    Reject {
        reason: u8,
        message_type: u8,
    },
    Init(Init),
}

impl Message {
    pub fn type_code(&self) -> u8 {
        match self {
            Self::Segment(_) => 1,
            Self::Ack { .. } => 2,
            Self::Refuse { .. } => 3,
            Self::Keepalive => 4,
            Self::Terminate { .. } => 5,
            Self::Reject { .. } => 6,
            Self::Init(_) => 7,
        }
    }
}

/// Refuses an overlong message from its header, so it never buffers much more than one segment.
#[derive(Clone, Copy, Debug)]
pub struct Codec;

enum Stop {
    Incomplete,
    Broken(Error),
}

impl From<TryGetError> for Stop {
    fn from(_: TryGetError) -> Self {
        Self::Incomplete
    }
}

impl Decoder for Codec {
    type Item = Message;
    type Error = Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Message>, Error> {
        let mut input = &buffer[..];
        match parse(&mut input) {
            Ok(message) => {
                buffer.advance(buffer.len() - input.len());
                Ok(Some(message))
            }
            Err(Stop::Incomplete) => Ok(None),
            Err(Stop::Broken(error)) => Err(error),
        }
    }
}

fn parse(input: &mut &[u8]) -> Result<Message, Stop> {
    Ok(match input.try_get_u8()? {
        1 => {
            let (flags, transfer) = (input.try_get_u8()?, input.try_get_u64()?);
            let mut extensions = if flags & START != 0 { extensions(input)? } else { Vec::new() };
            let lengths: Vec<_> = extensions.extract_if(.., |item| item.kind == TRANSFER_LENGTH).collect();
            let announced_len = match &lengths[..] {
                [] => None,
                [only] if let Ok(bytes) = only.value.try_into() => Some(u64::from_be_bytes(bytes)),
                // No transfer has this length, so it will be refused.
                _ => Some(u64::MAX),
            };
            let needs_extension = extensions.iter().any(|item| item.is_critical);
            let len = input.try_get_u64()?;
            let data = take(input, len, MAX_SEGMENT_BYTES, "a segment is over the announced limit")?;
            Message::Segment(Segment {
                flags,
                transfer,
                data: Bytes::copy_from_slice(data),
                needs_extension,
                announced_len,
            })
        }
        2 => Message::Ack { flags: input.try_get_u8()?, transfer: input.try_get_u64()?, len: input.try_get_u64()? },
        3 => Message::Refuse { reason: input.try_get_u8()?, transfer: input.try_get_u64()? },
        4 => Message::Keepalive,
        5 => Message::Terminate { reply: input.try_get_u8()? & REPLY != 0, reason: input.try_get_u8()? },
        6 => Message::Reject { reason: input.try_get_u8()?, message_type: input.try_get_u8()? },
        7 => Message::Init(Init {
            keepalive_s: input.try_get_u16()?,
            segment_limit_bytes: input.try_get_u64()?,
            transfer_limit_bytes: input.try_get_u64()?,
            node_id: {
                let len = input.try_get_u16()?.into();
                let text = str::from_utf8(take(input, len, MAX_EXTENSION_BYTES, "its node id is too long")?);
                text.map_err(|_| violation("its node id is not UTF-8"))?.to_owned()
            },
            needs_extension: extensions(input)?.iter().any(|item| item.is_critical),
        }),
        unknown => return Err(Stop::Broken(Error::UnknownType(unknown))),
    })
}

struct Extension<'a> {
    is_critical: bool,
    kind: u16,
    value: &'a [u8],
}

fn extensions<'a>(input: &mut &'a [u8]) -> Result<Vec<Extension<'a>>, Stop> {
    let len = input.try_get_u32()?.into();
    let mut items = take(input, len, MAX_EXTENSION_BYTES, "its extensions are too long")?;
    let mut extensions = Vec::new();
    while !items.is_empty() {
        let mut read_item = || {
            let (flags, kind, len) = (items.try_get_u8().ok()?, items.try_get_u16().ok()?, items.try_get_u16().ok()?);
            items.split_off(..len.into()).map(|value| Extension { is_critical: flags & CRITICAL != 0, kind, value })
        };
        extensions.push(read_item().ok_or(violation("an extension is cut short"))?);
    }
    Ok(extensions)
}

fn take<'a>(input: &mut &'a [u8], len: u64, limit: usize, too_long: &'static str) -> Result<&'a [u8], Stop> {
    let len = usize::try_from(len).ok().filter(|&len| len <= limit).ok_or(violation(too_long))?;
    input.split_off(..len).ok_or(Stop::Incomplete)
}

fn violation(what: &'static str) -> Stop {
    Stop::Broken(Error::Violation(what))
}

impl Encoder<Message> for Codec {
    type Error = Error;

    /// Sends no extensions: all are optional, and some nodes end the session over them.
    fn encode(&mut self, message: Message, out: &mut BytesMut) -> Result<(), Error> {
        out.put_u8(message.type_code());
        match message {
            Message::Segment(Segment { flags, transfer, data, .. }) => {
                out.put_u8(flags);
                out.put_u64(transfer);
                if flags & START != 0 {
                    out.put_u32(0);
                }
                out.put_u64(data.len() as u64);
                out.put(data);
            }
            Message::Ack { flags, transfer, len } => {
                out.put_u8(flags);
                out.put_u64(transfer);
                out.put_u64(len);
            }
            Message::Refuse { reason, transfer } => {
                out.put_u8(reason);
                out.put_u64(transfer);
            }
            Message::Keepalive => {}
            Message::Terminate { reply, reason } => out.put_slice(&[if reply { REPLY } else { 0 }, reason]),
            Message::Reject { reason, message_type } => out.put_slice(&[reason, message_type]),
            Message::Init(init) => {
                out.put_u16(init.keepalive_s);
                out.put_u64(init.segment_limit_bytes);
                out.put_u64(init.transfer_limit_bytes);
                out.put_u16(init.node_id.len() as u16);
                out.put_slice(init.node_id.as_bytes());
                out.put_u32(0);
            }
        }
        Ok(())
    }
}
