//! The numbers in a reading, by name.

use std::fmt;

use ciborium::Value as Cbor;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::Value;

use super::Excerpt;
use super::nodes::with_bare_words_as_null;

pub const MOST_FIELDS: usize = 64;
const MOST_NAME_BYTES: usize = 64;

pub type Fields = Vec<(String, f64)>;

/// Reads an object in JSON or CBOR, or text such as `smoke=4 temp_c=41.5`. A field within another is named `outer.inner`.
pub fn fields_in(body: &[u8]) -> Fields {
    let (body, mut fields) = (crate::without_byte_order_mark(body), Fields::new());
    let text = String::from_utf8_lossy(body);
    if text.trim_start().starts_with('{') {
        // The fields before a flaw still count, and what follows the object is left unread.
        let read =
            |json: &str, fields: &mut _| serde_json::Deserializer::from_str(json).deserialize_map(Collector(fields));
        if read(&text, &mut fields).is_err() {
            _ = read(&with_bare_words_as_null(&text), &mut fields);
        }
    } else if let Some(0xa0..=0xbf) = body.first() {
        if let Ok(Value::Object(object)) = ciborium::from_reader(body).map(numbers_in) {
            object.into_iter().for_each(|(name, value)| add(name, value, &mut fields));
        }
    } else {
        let words = text.split(|c: char| c.is_whitespace() || ",;&\0".contains(c));
        for (name, value) in words.filter_map(|word| word.split_once('=')) {
            add(name.into(), value.parse::<f64>().ok().into(), &mut fields);
        }
    }
    fields
}

/// Leaves out what JSON cannot hold, such as bytes, tagged values and keys that are not text.
fn numbers_in(cbor: Cbor) -> Value {
    match cbor {
        Cbor::Integer(number) => (i128::from(number) as f64).into(),
        Cbor::Float(number) => number.into(),
        Cbor::Map(all) => {
            all.into_iter().filter_map(|(name, it)| Some((name.into_text().ok()?, numbers_in(it)))).collect()
        }
        _ => Value::Null,
    }
}

impl Excerpt {
    /// An excerpt may end in the middle of a number.
    pub fn fields(&self) -> Fields {
        let text = self.text.as_deref().unwrap_or_default();
        let is_whole = text.len() as u64 == self.bytes;
        fields_in(
            if is_whole { text } else { text.rsplit_once([',', ' ', ';', '\n']).unwrap_or_default().0 }.as_bytes(),
        )
    }
}

pub fn is_name(name: &str) -> bool {
    (1..=MOST_NAME_BYTES).contains(&name.len()) && !name.contains(|c: char| c.is_control() || c == '\u{fffd}')
}

fn add(name: String, value: Value, fields: &mut Fields) {
    match value {
        _ if fields.len() >= MOST_FIELDS || !is_name(&name) || fields.iter().any(|(known, _)| *known == name) => {}
        Value::Number(number) => fields.extend(number.as_f64().map(|number| (name, number))),
        Value::Object(inner) => {
            inner.into_iter().for_each(|(part, value)| add(format!("{name}.{part}"), value, fields))
        }
        _ => {}
    }
}

struct Collector<'a>(&'a mut Fields);

impl<'a> Visitor<'a> for Collector<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<(), A::Error> {
        while let Some((name, value)) = object.next_entry()? {
            add(name, value, self.0);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(fields: Fields) -> String {
        Vec::from_iter(fields.iter().map(|(name, value)| format!("{name}:{value}"))).join(" ")
    }

    #[test]
    fn numbers_are_read_as_devices_write_them() {
        for (body, expected) in [
            (
                br#"{"id": "7", "t": -4.5, "wind": {"mps": 3e1}, "ok": true, "row": [1]}"#.as_slice(),
                "t:-4.5 wind.mps:30",
            ),
            (b"{\"a\": 1, \"rh\": NaN, \"unit\": \"\xb0C\", \"t\": 61}\0", "a:1 t:61"),
            (b"smoke=4, t=41.5;name=ridge rh=nan", "smoke:4 t:41.5"),
            (b"\xa2\x61t\xf9\x3e\x00\x62rh\x18\x34", "rh:52 t:1.5"),
            (b"\xa4\x62id\x42\x00\xff\x01\x02\x62at\xc1\x05\x61t\x18\x46", "t:70"),
            (b"41 C", ""),
            (b"\xff\x00=5", ""),
        ] {
            let mut fields = fields_in(body);
            fields.sort_by(|one, other| one.0.cmp(&other.0));
            assert_eq!(shown(fields), expected);
        }
    }

    #[test]
    fn a_number_that_an_excerpt_has_cut_is_left_out() {
        for text in [r#"{"a": 1, "t": 10"#, "a=1 t=10"] {
            assert_eq!(shown(Excerpt { bytes: 500, text: Some(text.into()) }.fields()), "a:1");
        }
    }
}
