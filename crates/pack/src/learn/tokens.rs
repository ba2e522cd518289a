//! The places in a body that might hold a number or a changing word. A wrong guess costs only bytes.

use std::ops::Range;

use ciborium_ll::Header;

use super::{Example, columns};
use crate::notation::{Digits, MOST_CHOICE_BYTES, Notation, Order, header_of};
use crate::pattern::is_text;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    Decimal,
    Clock,
    Word,
    Binary(u8, Order),
    /// A number, a short string or a simple value.
    Cbor,
}

/// In order, and none overlaps another.
pub type Tokens = Vec<(Range<usize>, Token)>;

impl Token {
    /// The length of the token of this kind with which `bytes` start.
    pub fn len_in(self, bytes: &[u8]) -> Option<usize> {
        let len = match self {
            Self::Decimal => Digits::find(bytes)?.len(),
            Self::Clock => Notation::Clock.find(bytes)?.len,
            Self::Word => bytes.iter().take(MOST_CHOICE_BYTES).take_while(|&&byte| is_letter(byte)).count(),
            Self::Binary(width, _) => width.into(),
            Self::Cbor => match header_of(bytes)? {
                (Header::Positive(_) | Header::Negative(_) | Header::Float(_) | Header::Simple(_), len) => len,
                (Header::Text(Some(text_len)), 1) => 1 + text_len,
                _ => return None,
            },
        };
        (1..=bytes.len()).contains(&len).then_some(len)
    }
}

pub fn find(body: &[u8], examples: &[Example]) -> Tokens {
    if is_text(body) { in_text(body, 0) } else { in_cbor(body).unwrap_or_else(|| columns::find(body, examples)) }
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

/// From `at` on. The names of keys are no tokens, since they show where in the layout a body is.
fn in_text(text: &[u8], mut at: usize) -> Tokens {
    let mut tokens = Vec::new();
    while let Some(rest @ [first, ..]) = text.get(at..) {
        let name_len = rest.iter().take(64).take_while(|&&byte| is_letter(byte) || byte.is_ascii_digit()).count();
        if is_letter(*first) && [&b"\":"[..], b"="].iter().any(|mark| rest[name_len..].starts_with(mark)) {
            at += name_len;
            continue;
        }
        let is_hyphen = *first == b'-' && text[..at].last().is_some_and(u8::is_ascii_alphanumeric);
        let mut kinds = [Token::Clock, Token::Decimal, Token::Word].into_iter().filter(|_| !is_hyphen);
        let found = kinds.find_map(|token| Some((at..at + token.len_in(rest)?, token)));
        at = found.as_ref().map_or(at + 1, |(place, _)| place.end);
        // Nor are the words of a sentence.
        let is_prose = |place: &Range<usize>| {
            matches!(text[..place.start], [.., before, b' '] if before.is_ascii_alphanumeric())
                || text.get(place.end) == Some(&b' ')
        };
        tokens.extend(found.filter(|(place, token)| *token != Token::Word || !is_prose(place)));
    }
    tokens
}

/// `None` unless the body is one map or array.
fn in_cbor(body: &[u8]) -> Option<Tokens> {
    /// A map or an array that is being read.
    struct Open {
        is_map: bool,
        read: usize,
        /// A break ends one that does not say.
        items: Option<usize>,
    }
    let (mut tokens, mut open, mut at) = (Vec::new(), Vec::<Open>::new(), 0);
    loop {
        let (header, len) = header_of(&body[at..])?;
        let content_len = if let Header::Text(len) | Header::Bytes(len) = header { len? } else { 0 };
        let item = at..(at + len).checked_add(content_len).filter(|&end| end <= body.len())?;
        at = item.end;
        let is_key = open.last().is_some_and(|parent| parent.is_map && parent.read % 2 == 0);
        match header {
            Header::Tag(_) => continue,
            Header::Break => _ = open.pop()?,
            _ => open.last_mut().into_iter().for_each(|parent| parent.read += 1),
        }
        match header {
            Header::Array(items) => open.push(Open { is_map: false, read: 0, items }),
            Header::Map(pairs) => {
                open.push(Open { is_map: true, read: 0, items: pairs.map(|pairs| pairs.saturating_mul(2)) })
            }
            Header::Break => {}
            _ if open.is_empty() => return None,
            _ if is_key => {}
            Header::Text(_) if len > 1 || body[item.clone()].iter().any(u8::is_ascii_digit) => {
                tokens.extend(in_text(&body[..item.end], item.start + len));
            }
            Header::Bytes(_) => {}
            _ => tokens.push((item, Token::Cbor)),
        }
        while open.pop_if(|last| last.items == Some(last.read)).is_some() {}
        if open.is_empty() {
            return (at == body.len()).then_some(tokens);
        }
    }
}
