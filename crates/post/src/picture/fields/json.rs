//! Takes JSON apart as devices write it. A parser would stop at the first flaw, and so let one field hide all the later.
//!
//! Python writes a failed measurement as `NaN`, Arduino as `ovf` and jsoncpp as `1e+9999`, and `printf` escapes nothing.

use super::MOST_NAME_BYTES;

pub struct Field {
    /// That of a field within another is `outer.inner`.
    pub name: String,
    pub is_inner: bool,
    /// Without its quotes. Absent for a list, whose contents are passed over.
    pub value: Option<String>,
}

/// Returns the fields of the object that `text` begins with, and what follows the object if it has an end.
pub fn object_in(text: &str) -> (Vec<Field>, Option<&str>) {
    let (mut fields, mut rest) = (Vec::new(), text.trim_start());
    // What the names begin with, in each open object whose fields are read, and how many other brackets are open.
    let (mut prefixes, mut unread_depth) = (Vec::<String>::new(), 0);
    let (mut name, mut is_value) = (None::<String>, false);
    if !rest.starts_with('{') {
        return (fields, None);
    }
    while let Some(first) = rest.chars().next() {
        let (token, after) = rest.split_at(token_len(rest, is_value));
        rest = after.trim_start();
        let owner = if first == ':' { None } else { name.take().filter(|_| is_value) };
        let mut add = |value| {
            fields.extend(owner.clone().map(|name| Field { name, is_inner: prefixes.len() > 1, value }));
        };
        match first {
            '{' if prefixes.is_empty() => prefixes.push(String::new()),
            '{' => match owner.filter(|name| name.len() < MOST_NAME_BYTES) {
                Some(name) => prefixes.push(name + "."),
                None => unread_depth += 1,
            },
            '[' => {
                add(None);
                unread_depth += 1;
            }
            '}' | ']' if unread_depth > 0 => unread_depth -= 1,
            '}' if prefixes.len() == 1 => return (fields, Some(rest)),
            '}' => _ = prefixes.pop(),
            ':' | ',' | ']' => {}
            '"' if is_value => add(Some(unquoted(token))),
            '"' => name = prefixes.last().filter(|_| unread_depth == 0).map(|prefix| prefix.clone() + &unquoted(token)),
            _ => add(Some(token.into())),
        }
        is_value = first == ':';
    }
    (fields, None)
}

fn token_len(text: &str, is_value: bool) -> usize {
    // A value such as `60,8` or `12:30` is one word.
    let is_within_a_value = |at: usize| is_value && matches!(text.as_bytes()[at..], [b',' | b':', b'0'..=b'9', ..]);
    let mut marks = text.match_indices(|c: char| c.is_whitespace() || "{}[]:,\"".contains(c)).map(|(at, _)| at);
    match marks.find(|&at| at == 0 || !is_within_a_value(at)) {
        Some(0) if text.starts_with('"') && is_value => value_len(text),
        Some(0) if text.starts_with('"') => string_len(text),
        Some(at) => at.max(1),
        None => text.len(),
    }
}

/// No value is followed by a colon. One that seems to be was left open, and has run on to the end of the next name.
fn value_len(text: &str) -> usize {
    let len = string_len(text);
    let has_run_on = text[len..].trim_start().starts_with(':');
    has_run_on.then(|| text[..len - 1].rfind('"')).flatten().filter(|&at| at > 0).unwrap_or(len)
}

/// A quote ends a string only where JSON could go on, since one that stands for inches may lack its backslash.
fn string_len(text: &str) -> usize {
    let could_go_on = |after: &str| after.trim_start().starts_with([',', ':', '}', ']']) || after.starts_with(" \"");
    let mut is_escaped = true;
    let end = text.bytes().enumerate().position(|(at, byte)| {
        let is_end = byte == b'"' && !is_escaped && could_go_on(&text[at + 1..]);
        is_escaped = byte == b'\\' && !is_escaped;
        is_end
    });
    end.map_or(text.len(), |at| at + 1)
}

/// A string that is cut short keeps its first quote, and so is no number.
fn unquoted(token: &str) -> String {
    serde_json::from_str(token).unwrap_or_else(|_| token.into())
}
