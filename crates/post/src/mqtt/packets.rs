//! Reads what a broker sends. The library does it, but for three cases in which it would end the connection.

use bytes::{Buf, BytesMut};
use rumqttc::v5::mqttbytes::Error;
use rumqttc::v5::mqttbytes::v5::{FixedHeader, Packet, PacketType, Publish, check};
use tokio_util::codec::Decoder;

/// Of a longer publication, only this much is read.
pub const MAX_PACKET_BYTES: usize = 512 << 10;
const QOS_BITS: u8 = 0b110;

#[allow(clippy::large_enum_variant, reason = "each is handled as soon as it is read")]
pub enum Incoming {
    /// On the publication with this packet id.
    Verdict(u16, Verdict),
    /// The broker ends the connection, for this reason.
    Farewell(u8),
    Other(Packet),
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Verdict {
    #[error("it was taken")]
    Taken,
    #[error("nobody has subscribed to it")]
    Unheard,
    #[error("it is over the broker's size limit")]
    TooLarge,
    #[error("the broker's access list forbids it")]
    Forbidden,
    #[error("reason code {0:#x}")]
    Refused(u8),
}

impl Verdict {
    pub fn is_taken(self) -> bool {
        matches!(self, Self::Taken | Self::Unheard)
    }
}

#[derive(Default)]
pub struct Packets {
    bytes_to_skip: usize,
}

impl Decoder for Packets {
    type Item = Incoming;
    type Error = Error;

    fn decode(&mut self, bytes: &mut BytesMut) -> Result<Option<Incoming>, Error> {
        let skipped = self.bytes_to_skip.min(bytes.len());
        bytes.advance(skipped);
        self.bytes_to_skip -= skipped;
        let length_bytes = 1 + bytes.iter().skip(1).take_while(|&byte| byte & 0x80 != 0).count();
        let incoming = match check(bytes.iter(), Some(MAX_PACKET_BYTES as u32)) {
            Err(Error::InsufficientBytes(_)) => return Ok(None),
            Err(Error::PayloadSizeLimitExceeded { .. }) if bytes.len() < MAX_PACKET_BYTES => return Ok(None),
            // It is cut short, so that it can be refused. Hanging up would only bring it back.
            Err(Error::PayloadSizeLimitExceeded { pkt_size, .. }) => {
                let header = FixedHeader::new(bytes[0], length_bytes, pkt_size);
                self.bytes_to_skip = header.frame_length() - MAX_PACKET_BYTES;
                let (mut packet, topic_at) = (bytes.split_to(MAX_PACKET_BYTES), 1 + length_bytes);
                let topic_bytes = usize::from(u16::from_be_bytes([packet[topic_at], packet[topic_at + 1]]));
                let id_bytes = if packet[0] & QOS_BITS == 0 { 0 } else { 2 };
                // The cut may fall among the properties. With a length of zero, they are read as payload.
                packet[topic_at + 2 + topic_bytes + id_bytes] = 0;
                Incoming::Other(Packet::Publish(Publish::read(header, packet.freeze())?))
            }
            Err(error) => return Err(error),
            // Mosquitto answers "packet too large" here, a code that the standard and the library keep for elsewhere.
            Ok(header) if header.packet_type()? == PacketType::PubAck => {
                let packet = bytes.split_to(header.frame_length());
                let (id, rest) = packet[1 + length_bytes..].split_first_chunk().ok_or(Error::MalformedPacket)?;
                let verdict = match rest.first() {
                    None | Some(0) => Verdict::Taken,
                    Some(0x10) => Verdict::Unheard,
                    Some(0x87) => Verdict::Forbidden,
                    Some(0x95) => Verdict::TooLarge,
                    Some(&code) => Verdict::Refused(code),
                };
                Incoming::Verdict(u16::from_be_bytes(*id), verdict)
            }
            // The library cannot read one that has a reason and no properties.
            Ok(header) if header.packet_type()? == PacketType::Disconnect => {
                Incoming::Farewell(bytes.split_to(header.frame_length()).get(1 + length_bytes).copied().unwrap_or(0))
            }
            Ok(_) => Incoming::Other(Packet::read(bytes, None)?),
        };
        Ok(Some(incoming))
    }
}
