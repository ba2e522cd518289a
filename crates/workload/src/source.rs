//! A text file in memory, which can say on which line something is wrong.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue, Deserializer};

use crate::model::within;
use crate::{Error, Power, limits};

/// What comes with text that is pasted from a web page or a word processor.
const LOOKALIKES: [(char, &str); 3] =
    [('\u{a0}', "a no-break space"), ('\u{201c}', "curly quotes"), ('\u{2212}', "a typographic minus")];

pub struct Source {
    pub path: PathBuf,
    pub text: String,
}

impl Source {
    pub fn read(path: &Path) -> Result<Self, Error> {
        match String::from_utf8(Self::read_bytes(path)?) {
            Ok(text) => Ok(Self::new(path, text)),
            Err(bad) => {
                let line = line_of(bad.as_bytes(), bad.utf8_error().valid_up_to());
                Err(Error::at_line(path, line, "this is not UTF-8 text; save the file as UTF-8"))
            }
        }
    }

    /// For a format of which only the ASCII matters, and whose names and comments may be in any encoding.
    pub fn read_lossy(path: &Path) -> Result<Self, Error> {
        Ok(Self::new(path, String::from_utf8_lossy(&Self::read_bytes(path)?).into_owned()))
    }

    fn read_bytes(path: &Path) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(limits::FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|cause| Error::in_file(path, format!("cannot be read: {cause}")))?;
        if bytes.len() as u64 > limits::FILE_BYTES {
            return Err(Error::in_file(path, format!("is over the limit of {} GiB", limits::FILE_BYTES >> 30)));
        }
        Ok(bytes)
    }

    pub fn new(path: &Path, mut text: String) -> Self {
        if text.starts_with('\u{feff}') {
            text.remove(0);
        }
        Self { path: path.to_owned(), text }
    }

    pub fn error_at(&self, offset: usize, cause: impl Display) -> Error {
        Error::at_line(&self.path, line_of(self.text.as_bytes(), offset), cause)
    }

    /// Checks the top-level key that workloads and scenarios share.
    pub fn wake_every_s(&self, given: Option<&Spanned<f64>>) -> Result<Option<f64>, Error> {
        let (Some(given), [least, most]) = (given, limits::WAKE_EVERY_S) else { return Ok(None) };
        within("wake_every_s", *given.get_ref(), least, most)
            .map_err(|cause| self.error_at(given.span().start, cause))?;
        Ok(Some(*given.get_ref()))
    }

    pub fn power(&self, given: Option<&Spanned<Power>>) -> Result<Option<Power>, Error> {
        let Some(given) = given else { return Ok(None) };
        given.get_ref().check().map_err(|cause| self.error_at(given.span().start, cause))?;
        Ok(Some(*given.get_ref()))
    }

    pub fn parse_toml<T: DeserializeOwned>(&self) -> Result<T, Error> {
        T::deserialize(Deserializer::from(self.toml_table()?)).map_err(|bad| self.explain(&bad))
    }

    /// The file as TOML, in which `1e6` and `1200.0` are whole numbers too.
    pub fn toml_table(&self) -> Result<Spanned<DeTable<'_>>, Error> {
        let mut table = DeTable::parse(&self.text).map_err(|bad| self.explain(&bad))?;
        table.get_mut().iter_mut().for_each(|(_, value)| make_whole(value.get_mut()));
        Ok(table)
    }

    /// Says where a mistake in TOML is, and what, to someone who does not know Rust.
    pub fn explain(&self, bad: &toml::de::Error) -> Error {
        let cause = match bad.message().rsplit_once(", expected ") {
            Some((found, "f32" | "f64")) => format!("{found}, expected a number"),
            Some((found, "u8" | "u16" | "u32" | "u64" | "usize")) => format!("{found}, expected a whole number"),
            _ => bad.message().to_owned(),
        };
        let Some(span) = bad.span() else { return Error::in_file(&self.path, cause) };
        let line = line_of(self.text.as_bytes(), span.start);
        let text = self.text.lines().nth(line - 1).unwrap_or_default();
        match LOOKALIKES.iter().find(|(lookalike, _)| text.contains(*lookalike)) {
            Some((_, name)) => Error::at_line(&self.path, line, format!("{cause}; the line has {name}")),
            None => Error::at_line(&self.path, line, cause),
        }
    }
}

/// The TOML parser makes integers only from text that outlives its table.
fn lasting_text(number: i64) -> &'static str {
    static TEXTS: Mutex<BTreeMap<i64, &str>> = Mutex::new(BTreeMap::new());
    TEXTS.lock().unwrap_or_else(PoisonError::into_inner).entry(number).or_insert_with(|| number.to_string().leak())
}

fn make_whole(value: &mut DeValue) {
    match value {
        DeValue::Table(table) => table.iter_mut().for_each(|(_, value)| make_whole(value.get_mut())),
        DeValue::Array(array) => array.iter_mut().for_each(|value| make_whole(value.get_mut())),
        DeValue::Float(float) => {
            let whole = float.as_str().parse().ok().filter(|number: &f64| number.fract() == 0.0 && number.abs() < 1e15);
            if let Some(Ok(parsed)) = whole.map(|number| DeValue::parse(lasting_text(number as i64))) {
                *value = parsed.into_inner();
            }
        }
        _ => {}
    }
}

/// Lines end in LF, CRLF or, from old spreadsheets, a lone CR.
fn line_of(text: &[u8], offset: usize) -> usize {
    let ends_line = |&at: &usize| text[at] == b'\n' || (text[at] == b'\r' && text.get(at + 1) != Some(&b'\n'));
    1 + (0..offset.min(text.len())).filter(ends_line).count()
}
