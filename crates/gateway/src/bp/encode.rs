//! From a [`Bundle`] to bytes.

use hardy_bpv7::crc::{CrcType, Digest};
use hardy_cbor::encode::{Bytes, Encoder, Raw};

use super::{Block, Bundle, Primary};

const VERSION: u8 = 7;
const ARRAY: u8 = 0x80;
const OPEN_ARRAY: u8 = 0x9f;
const CLOSE_ARRAY: u8 = 0xff;

impl Bundle {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![OPEN_ARRAY];
        self.primary.encode(&mut out);
        self.extensions.iter().chain([&self.payload]).for_each(|block| block.encode(&mut out));
        out.push(CLOSE_ARRAY);
        out
    }
}

impl Primary {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut fields = Encoder::new();
        fields.emit(&VERSION);
        fields.emit(&self.flags);
        fields.emit(&self.crc);
        fields.emit(&Raw(&self.original_fields));
        if let Some(fragment) = &self.id.fragment_info {
            fields.emit(&fragment.offset);
            fields.emit(&fragment.total_adu_length);
        }
        write_block(out, if self.id.fragment_info.is_some() { 10 } else { 8 }, fields, self.crc);
    }
}

impl Block {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut fields = Encoder::new();
        fields.emit(&self.kind);
        fields.emit(&self.number);
        fields.emit(&self.flags);
        fields.emit(&self.crc);
        fields.emit(&Bytes(&self.data));
        write_block(out, 5, fields, self.crc);
    }
}

/// Writes `count` fields as an array, with the CRC of the whole as one more.
fn write_block(out: &mut Vec<u8>, count: u8, fields: Encoder, crc_type: u64) {
    let crc = Digest::new(CrcType::from(crc_type)).ok();
    let start = out.len();
    out.push(ARRAY + count + u8::from(crc.is_some()));
    out.extend(fields.build());
    if let Some(mut crc) = crc {
        out.push(crc.cbor_head());
        crc.push(&out[start..]);
        crc.push_zeros();
        out.extend(crc.finalize());
    }
}
