//! The numbers in a reading, by name.

mod cbor;
pub mod json;

use std::collections::HashSet;

use super::Excerpt;

/// Of one reading. To parse it can take some thirty times as much memory.
pub const MOST_READ_BYTES: usize = 2 << 20;
const MOST_NAME_BYTES: usize = 64;
/// Stands before a name that lies within a list in CBOR, where the post reads no number.
const IN_A_LIST: &str = "[].";

pub type Fields = Vec<(String, f64)>;

/// A number with its comma taken as a decimal mark, and taken otherwise. They are equal where there is no doubt.
pub type Meanings = [f64; 2];
/// Each name, with its value if that is a number.
type Written = Vec<(String, Option<Meanings>)>;

/// What could be read of a reading.
#[derive(Default)]
pub struct Contents {
    fields: Written,
    /// In lower case.
    text: String,
    is_cut: bool,
}

impl Contents {
    /// `body` is the beginning of a reading of `len` bytes, and so may end in the middle of a number.
    pub fn of(body: &[u8], len: u64) -> Self {
        let is_cut = (body.len() as u64) < len;
        let is_break = |pair: &[u8]| b" ;\n".contains(&pair[0]) || (pair[0] == b',' && !pair[1].is_ascii_digit());
        let body = if is_cut { &body[..body.windows(2).rposition(is_break).unwrap_or(0)] } else { body };
        Self { fields: written_in(body), text: String::from_utf8_lossy(body).to_ascii_lowercase(), is_cut }
    }

    pub fn into_fields(self) -> Fields {
        beyond_doubt(self.fields)
    }

    /// Capitals count only in a reading that has the field's own spelling, where `T` may be another thing than `t`.
    fn stands_for(&self, field: &str) -> impl Fn(&str) -> bool {
        let is_exact = self.fields.iter().any(|(name, _)| name == field);
        move |name| if is_exact { name == field } else { name.eq_ignore_ascii_case(field) }
    }

    /// Each value that could be read for the field.
    pub fn meanings_of(&self, field: &str) -> Vec<Meanings> {
        let is_it = self.stands_for(field);
        self.fields.iter().filter(|(name, _)| is_it(name)).filter_map(|&(_, meanings)| meanings).collect()
    }

    /// An error says why the reading may give a value for the field that could not be read.
    pub fn check_all_read(&self, field: &str) -> Result<(), &'static str> {
        let leaf = field.rsplit('.').next().unwrap_or(field);
        let (word, is_it) = (leaf.to_ascii_lowercase(), self.stands_for(field));
        let has_more = if self.meanings_of(field).is_empty() {
            let numbers = self.fields.iter().filter(|(_, number)| number.is_some());
            mentions(&self.text, &word).count()
                > numbers.filter(|(name, _)| name.rsplit('.').next() == Some(leaf)).count()
        } else if self.text.starts_with('\u{fffd}') && !self.text.contains(&format!("{word}=")) {
            // In CBOR, the byte before a name is a letter, so `t` cannot be told from the end of `lat`.
            let is_in_a_list = |name: &str| name.starts_with(IN_A_LIST) && name.rsplit('.').next() == Some(leaf);
            self.fields.iter().any(|(name, number)| number.is_none() && is_in_a_list(name))
        } else {
            // The reading is in a form that the post reads, so the word counts only where it stands as a name.
            let ends_in_it = |name: &str| {
                let parts = name.len().checked_sub(word.len()).and_then(|at| name.split_at_checked(at));
                parts.is_some_and(|(rest, end)| end.eq_ignore_ascii_case(&word) && !rest.ends_with(is_in_a_word))
            };
            let explained = self.fields.iter().filter(|(name, number)| number.is_some() || !is_it(name));
            mentions(&self.text, &word).filter(|&is_a_name| is_a_name).count()
                > explained.filter(|(name, _)| ends_in_it(name)).count()
        };
        let is_unread = self.fields.iter().any(|(name, number)| is_it(name) && number.is_none());
        match (self.is_cut, has_more || is_unread) {
            (true, _) => Err("the post could read only its beginning"),
            (_, true) => Err("it names the field, but not with a number in a form that the post reads"),
            _ => Ok(()),
        }
    }
}

fn is_in_a_word(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_'
}

/// For each place at which `word` stands alone, whether it is written as the name of a value.
fn mentions(text: &str, word: &str) -> impl Iterator<Item = bool> {
    text.match_indices(word).filter_map(move |(at, _)| {
        let (before, after) = (&text[..at], &text[at + word.len()..]);
        // CBOR begins with a byte that is not text, and has each name's length before it.
        if text.starts_with('\u{fffd}') && before.ends_with(|c| c as usize == 0x60 + word.len()) {
            return Some(!after.is_empty());
        }
        let stands_alone = !(before.ends_with(is_in_a_word) || after.starts_with(is_in_a_word));
        stands_alone.then(|| after.trim_start_matches(['"', '\'']).trim_start().starts_with(['=', ':']))
    })
}

pub fn fields_in(body: &[u8]) -> Fields {
    beyond_doubt(written_in(body))
}

/// A reading has one moment, and so only one value for each name.
fn beyond_doubt(mut fields: Written) -> Fields {
    let mut names = HashSet::new();
    fields.retain(|(name, number)| number.is_some() && names.insert(name.clone()));
    fields
        .into_iter()
        .filter_map(|(name, number)| Some((name, number.filter(|[one, other]| one == other)?[0])))
        .collect()
}

/// Reads an object in JSON or CBOR, or text such as `smoke=4 temp_c=41.5`. A field within another is named `outer.inner`.
fn written_in(body: &[u8]) -> Written {
    let (body, mut fields) = (crate::without_byte_order_mark(body), Written::new());
    let text = String::from_utf8_lossy(body);
    if text.trim_start().starts_with('{') {
        let mut rest = Some(&*text);
        while let Some((object, after)) = rest.map(json::object_in) {
            for json::Field { name, value, .. } in object {
                add_text(name, &value.unwrap_or_default(), &mut fields);
            }
            rest = after;
        }
    } else if let Some(0xa0..=0xbf) = body.first() {
        // A line break between two samples is a number in CBOR.
        cbor::add_all(body, &mut fields);
    } else {
        for word in with_thousands_joined(&text).split(|c: char| c.is_whitespace() || ";&\0".contains(c)) {
            // A bar before a number may part the samples of one field, of which the first is not the whole.
            let words = Vec::from_iter(word.split('|'));
            for word in words.chunk_by(|_, next| is_fraction(next)).map(|parts| parts.join("|")) {
                for parts in Vec::from_iter(word.split(',')).chunk_by(|_, next| is_fraction(next)) {
                    if let Some((name, value)) = parts.join(",").split_once('=') {
                        add_text(name.into(), value.trim_matches(['"', '\'']), &mut fields);
                    }
                }
            }
        }
    }
    fields
}

/// French parts thousands with spaces that do not break.
fn with_thousands_joined(text: &str) -> String {
    let mut joined = String::with_capacity(text.len());
    for part in text.split(['\u{a0}', '\u{2009}', '\u{202f}']) {
        let continues =
            joined.ends_with(|c: char| c.is_ascii_digit()) && part.bytes().take_while(u8::is_ascii_digit).count() == 3;
        joined.extend([if continues { "" } else { " " }, part]);
    }
    joined
}

/// Whether what follows a comma belongs to the value before it. It may instead be a field such as `5v=4`.
fn is_fraction(part: &str) -> bool {
    let rest = part.trim_start_matches(|c: char| c.is_ascii_digit());
    let is_a_field = rest.contains('=') && rest.starts_with(|c: char| c.is_alphabetic() || "_.-=".contains(c));
    rest.len() < part.len() && !is_a_field
}

/// A comma after a whole number may begin its fraction, part its thousands, or end it.
fn number_in(text: &str) -> Option<Meanings> {
    let parse = |text: &str| text.parse().ok().filter(|number: &f64| number.is_finite());
    let Some((first, rest)) = text.trim().split_once(',') else {
        return parse(text.trim()).map(|number| [number; 2]);
    };
    let unsigned = first.trim_start_matches(['+', '-']);
    if let Some(scientific) = parse(&format!("{first}.{rest}")).filter(|_| rest.find(['e', 'E']) > Some(0)) {
        return Some([scientific, if unsigned.len() == 1 { scientific } else { parse(first)? }]);
    }
    let unit_at = rest.find(|c: char| !c.is_ascii_digit() && !",.:/-".contains(c));
    let rest = rest[..unit_at.unwrap_or(rest.len())].trim_end_matches([':', '/', '-', '.']);
    // Where the comma is the decimal mark, a point parts thousands.
    if matches!((unsigned.as_bytes(), rest.len()), ([b'1'..=b'9', .., b'.', _, _, _], 1..=3))
        && rest.parse::<u32>().is_ok()
    {
        return Some([parse(&format!("{}.{rest}", first.replace('.', "")))?, parse(first)?]);
    }
    let parts = rest.split(',');
    let digits = Vec::from_iter(parts.take_while(|part| part.replacen('.', "", 1).parse::<u128>().is_ok()));
    let is_unix_time = |part: &str| matches!(part.len(), 10 | 13) && part.starts_with(['1', '2']);
    let (Ok(whole), Some(second)) = (first.parse::<i64>(), digits.first().filter(|part| !is_unix_time(part))) else {
        return parse(first).map(|number| [number; 2]);
    };
    let decimal = parse(&format!("{first}.{second}")).or(parse(first))?;
    let has_three_digits = |part: &&str| part.find('.').unwrap_or(part.len()) == 3;
    if (1..1000).contains(&whole.unsigned_abs()) && digits.iter().all(has_three_digits) {
        return Some([decimal, parse(&format!("{first}{}", digits.concat())).unwrap_or(decimal)]);
    }
    Some([decimal, if digits.len() == 1 && unit_at.is_none() { decimal } else { parse(first)? }])
}

impl Excerpt {
    pub fn contents(&self) -> Contents {
        Contents::of(self.text.as_deref().unwrap_or_default().as_bytes(), self.bytes)
    }

    pub fn fields(&self) -> Fields {
        self.contents().into_fields()
    }
}

pub fn is_name(name: &str) -> bool {
    (1..=MOST_NAME_BYTES).contains(&name.len()) && !name.contains(|c: char| c.is_control() || c == '\u{fffd}')
}

fn add_text(name: String, text: &str, fields: &mut Written) {
    match text.split_once('|') {
        _ if !is_name(&name) => {}
        // What follows a bar may be more samples, or a time.
        Some((first, _)) => fields.extend([(name.clone(), number_in(first)), (name, None)]),
        None => fields.push((name, number_in(text))),
    }
}

fn add_number(name: String, number: Option<f64>, fields: &mut Written) {
    if is_name(&name) {
        fields.push((name, number.filter(|number| number.is_finite()).map(|number| [number; 2])));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::picture::testing::Dice;

    fn shown(fields: Fields) -> String {
        Vec::from_iter(fields.iter().map(|(name, value)| format!("{name}:{value}"))).join(" ")
    }

    #[test]
    fn numbers_are_read_as_devices_write_them() {
        for (body, expected) in [
            (
                br#"{"id": "7", "t": -4.5, "wind": {"mps": 3e1}, "ok": true, "row": [1]}"#.as_slice(),
                "id:7 t:-4.5 wind.mps:30",
            ),
            (b"{\"a\": 1, \"rh\": NaN, \"unit\": \"\xb0C\", \"t\": 61}\0", "a:1 t:61"),
            (b"smoke=4, t=41.5;name=ridge rh=nan", "smoke:4 t:41.5"),
            (b"\xa2\x61t\xf9\x3e\x00\x62rh\x18\x34", "rh:52 t:1.5"),
            (b"\xa4\x62id\x42\x00\xff\x01\x02\x62at\xc1\x05\x61t\x18\x46", "t:70"),
            (br#"{"t": "95.20", "co": " 0,9", "name": "nan"}"#, "co:0.9 t:95.2"),
            (br#"{"t": 60,8, "row": [1,2], "rh": -2,25}"#, "rh:-2.25 t:60.8"),
            (b"co=0,9,rh=20,5v=4 t=\"61\" p=1,013 row=1,2,3", "5v:4 co:0.9 rh:20 t:61"),
            (b"a=95.5,1700000000 b=95,2027-01-09 c=95,1799494800 d=95,20.5 p=1,013.25", "a:95.5 b:95 c:95 d:95"),
            (b"a=0,9ppm b=1,013hPa c=9,52e+01 d=1.250,5 e=95,ok f=0.125,5 g=1.013,25hPa", "c:95.2 e:95 f:0.125"),
            (b"41 C", ""),
            (b"\xff\x00=5", ""),
        ] {
            let mut fields = fields_in(body);
            fields.sort_by(|one, other| one.0.cmp(&other.0));
            assert_eq!(shown(fields), expected);
        }
    }

    /// Each seed sets the fields `a`, `in.b` and `t` among others that are drawn from `odd`.
    fn among(odd: &[&[u8]], good: [&[u8]; 3], dice: &mut Dice) -> Vec<Vec<u8>> {
        let mut all = Vec::from_iter(good.map(Vec::from));
        all.extend((0..=dice.below(3)).map(|_| Vec::from(dice.pick(odd))));
        dice.shuffle(&mut all);
        all
    }

    #[test]
    fn no_field_hides_another() {
        let deep = |open: &[u8], middle: &[u8], close: &[u8]| [&open.repeat(300), middle, &close.repeat(300)].concat();
        let (json_depths, cbor_depths) = (deep(br#""x": {"#, b"", b"}"), deep(b"\x61x\xa1", b"\x61x\x00", b""));
        let json = r#""x": 1e+9999 ¶ "x": -1e999 ¶ "x": [1e999, {"t": 1e999}] ¶ "x": {"y": 1e999} ¶ "x": NaN ¶ "x": 1.#INF
            ¶ "x": "\ud83d" ¶ "\ud83d": 1 ¶ "x": "a\qb" ¶ "x": "5" pipe" ¶ "x": ¶ "x": [1,] ¶ "x": 12 C ¶ "x": 12:30:05
            ¶ x: 1 ¶ 'x': 'y' ¶ "x": -nan(ind) ¶ "x": "}{,[" ¶ "x": "\"t\": 1" ¶ "x": 60,8 ¶ "x": {"y": ,} ¶ "": 1 ¶"#;
        let json = json.split('¶').map(|field| field.trim().as_bytes());
        let json = Vec::from_iter(json.chain([&json_depths[..], b"\"x\": \"a\nb\xb0\"", b"\"x\ty\": 1"]));
        let cbor: [&[u8]; 12] = [
            b"\x61x\x62\xb0C",
            b"\x62\xb0C\x01",
            b"\x61x\xf9\x7c\x00",
            b"\x61x\xf0",
            b"\x61x\xc2\x51seventeen letters",
            b"\x61x\xc3\x50\xffsixteen letters",
            b"\x61x\x7f\x61\xb0\x61t\xff",
            b"\x61x\x9f\xbf\x61t\x01\xff\xff",
            b"\x61x\x80",
            b"\x01\xa1\x61t\x01",
            b"\x81\x61t\x01",
            &cbor_depths,
        ];
        let text =
            ["x=1e+9999", "x=nan", "x=", "x", "=", "x=1,5", "x=\"y", "x=a=b", "x=1|2", "x=°C"].map(str::as_bytes);
        for seed in 0..500 {
            let dice = &mut Dice::new(seed);
            let json = among(&json, [br#""a": 1"#, br#""in": {"x": 1e999, "b": 2}"#, br#""t": 95.5"#], dice);
            let cbor = among(&cbor, [b"\x61a\x01", b"\x62in\xa1\x61b\x02", b"\x61t\xf9\x55\xf8"], dice);
            let text = among(&text, [b"a=1", b"in.b=2", b"t=95.5"], dice);
            for body in [
                [b"{", &json.join(&b", "[..])[..], b"}"].concat(),
                [&[0xa0 + cbor.len() as u8], &cbor.concat()[..]].concat(),
                text.join(&dice.pick(b" ,;\n")),
            ] {
                let mut fields = fields_in(&body);
                fields.retain(|(name, _)| ["a", "in.b", "t"].contains(&name.as_str()));
                fields.sort_by(|one, other| one.0.cmp(&other.0));
                assert_eq!(shown(fields), "a:1 in.b:2 t:95.5", "{}", body.escape_ascii());
            }
        }
    }

    #[test]
    fn nor_does_a_string_that_is_left_open() {
        for body in [
            r#"{"s": "abc, "t": 95}"#,
            r#"{"s": ", "t": 95, "u": "x"}"#,
            r#"{"s": "c:\","t":95}"#,
            r#"{"in": {"s": "abc, "x": 1}, "t": 95}"#,
            "{\"s\": \"a\"\n\"t\": 95}",
            "{\"t\": 20, \"s\": \"ab\n{\"t\": 95}",
        ] {
            let values = Contents::of(body.as_bytes(), body.len() as u64).meanings_of("t");
            assert_eq!(values.last(), Some(&[95.0; 2]), "{body}");
        }
    }

    #[test]
    fn well_formed_json_is_read_as_a_parser_reads_it() {
        for seed in 0..2000 {
            let mut dice = Dice::new(seed);
            let marks = ["\"", "\\", ",", ":", "{", "}", "[", "]", " ", "\n", "t", "°"];
            let mut word = || String::from_iter((0..dice.below(6)).map(|_| dice.pick(&marks))) + "x";
            let object =
                serde_json::json!({"a": word(), word(): [word(), {word(): 1}], "b": {word(): word(), "c": 2}, "t": 95});
            for body in [object.to_string(), format!("{object:#}")] {
                assert_eq!(shown(fields_in(body.as_bytes())), "b.c:2 t:95", "{body}");
            }
        }
    }

    #[test]
    fn every_sample_in_a_cbor_sequence_is_read() {
        let body = b"\xa1\x61t\x14\xa1\x61t\x18\x5f\0\0";
        assert_eq!(Contents::of(body, body.len() as u64).meanings_of("t"), [[20.0; 2], [95.0; 2]]);
    }

    #[test]
    fn a_number_that_an_excerpt_has_cut_is_left_out() {
        for text in [r#"{"a": 1, "t": 10"#, "a=1 t=10", "a=1 t=10,", "a=1,t=10,5"] {
            assert_eq!(shown(Excerpt { bytes: 500, text: Some(text.into()) }.fields()), "a:1");
        }
    }
}
