//! Takes CBOR apart item by item, so that one which a parser would refuse hides no other.

use ciborium_ll::{Decoder, Header};

use super::{IN_A_LIST, MOST_NAME_BYTES, Written, add_number, add_text};

/// It bounds the memory that a reading can take.
const MOST_DEPTH: usize = 10_000;

/// An item whose end has yet to come.
struct Open {
    /// What the names within it begin with. Absent if none of them is read.
    prefix: Option<String>,
    is_map: bool,
    /// Absent if a break ends it.
    len: Option<usize>,
    items_read: usize,
}

/// Reads a sequence of items. It leaves out bytes, tagged values and keys that are not text.
pub fn add_all(mut rest: &[u8], fields: &mut Written) -> Option<()> {
    let (mut open, mut key) = (Vec::<Open>::new(), None::<String>);
    loop {
        while open.pop_if(|it| it.len == Some(it.items_read)).is_some() {}
        let header = Decoder::from(&mut rest).pull().ok().filter(|_| open.len() <= MOST_DEPTH)?;
        if header == Header::Break {
            open.pop();
            continue;
        }
        let is_key = open.last().is_some_and(|it| it.is_map && it.items_read % 2 == 0);
        let name = match open.last_mut() {
            Some(Open { prefix, is_map, items_read, .. }) => {
                *items_read += 1;
                let part = if *is_map { key.take().filter(|_| !is_key) } else { Some(String::new()) };
                prefix.as_ref().zip(part).map(|(prefix, part)| format!("{prefix}{part}"))
            }
            None => Some(String::new()),
        };
        let name = name.filter(|name| name.len() <= MOST_NAME_BYTES);
        let (mut number, mut text) = (None, None);
        let mut begin = |prefix, is_map, len| open.push(Open { prefix, is_map, len, items_read: 0 });
        match header {
            Header::Map(len) => {
                let dotted = |name: String| if name.is_empty() || name == IN_A_LIST { name } else { name + "." };
                begin(name.map(dotted), true, len.map(|len| len.saturating_mul(2)));
                continue;
            }
            Header::Array(len) => begin(name.as_ref().map(|_| IN_A_LIST.into()), false, len),
            Header::Tag(_) => begin(None, false, Some(1)),
            Header::Bytes(len) => _ = string(len, &mut rest)?,
            Header::Text(len) => text = Some(String::from_utf8_lossy(&string(len, &mut rest)?).into_owned()),
            Header::Positive(whole) => number = Some(whole as f64),
            Header::Negative(whole) => number = Some(-1.0 - whole as f64),
            Header::Float(float) => number = Some(float),
            Header::Simple(_) | Header::Break => {}
        }
        match (name, text) {
            (_, text) if is_key => key = text,
            (None, _) => {}
            (Some(name), _) if name == IN_A_LIST => {}
            (Some(name), _) if name.starts_with(IN_A_LIST) => add_number(name, None, fields),
            (Some(name), Some(text)) => add_text(name, &text, fields),
            (Some(name), None) => add_number(name, number, fields),
        }
    }
}

/// With no `len`, it comes in chunks.
fn string(len: Option<usize>, rest: &mut &[u8]) -> Option<Vec<u8>> {
    if let Some(len) = len {
        return rest.split_off(..len).map(Vec::from);
    }
    let mut whole = Vec::new();
    while let Header::Bytes(Some(len)) | Header::Text(Some(len)) = Decoder::from(&mut *rest).pull().ok()? {
        whole.extend(rest.split_off(..len)?);
    }
    Some(whole)
}
