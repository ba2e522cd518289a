//! CSV tables as people really save them.
//!
//! The header is the first row that names every required column, in any order and letter case, and
//! the separator is whichever of comma, semicolon and tab makes it so. Titles above it, blank rows,
//! `# comments`, repeated headers and other columns are passed over.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;

use csv::{ReaderBuilder, StringRecord};
use embermesh_bundle::NodeId;

use crate::Error;
use crate::source::Source;

const SEPARATORS: [u8; 3] = [b',', b';', b'\t'];
const MARKS: [char; 2] = ['.', ','];
const NO_BREAK_SPACES: [char; 2] = ['\u{a0}', '\u{202f}'];
const MOST_ROWS_ABOVE_HEADER: usize = 20;

/// A CSV file whose header has been found.
pub struct Table {
    source: Source,
    separator: u8,
    /// Absent if the file does not show which it uses.
    decimal_mark: Option<char>,
    columns: Vec<String>,
    body_offset: usize,
}

/// One row of a [`Table`]. Its errors name the file, the line and the column.
pub struct Row<'a> {
    table: &'a Table,
    cells: &'a StringRecord,
    offset: usize,
}

impl Table {
    /// Column names are given in lower case, with underscores.
    pub fn open(path: &Path, required: &[&str]) -> Result<Self, Error> {
        let mut source = Source::read(path)?;
        // Otherwise two names that look the same could differ.
        source.text = source.text.replace(NO_BREAK_SPACES, " ");
        let mut nearest = (required.to_vec(), 0);
        for separator in SEPARATORS {
            let mut rows = reader(&source.text, separator);
            let mut cells = StringRecord::new();
            for _ in 0..=MOST_ROWS_ABOVE_HEADER {
                let offset = rows.position().byte() as usize;
                if !rows.read_record(&mut cells).unwrap_or(false) {
                    break;
                }
                let columns: Vec<String> = cells.iter().map(column_name).collect();
                let times_named = |name: &str| columns.iter().filter(|column| *column == name).count();
                if let Some(twice) = required.iter().find(|name| times_named(name) > 1) {
                    return Err(error_in_row(&source, offset, format!("the header names `{twice}` twice")));
                }
                let missing: Vec<&str> = required.iter().copied().filter(|name| times_named(name) == 0).collect();
                if missing.is_empty() {
                    let body_offset = rows.position().byte() as usize;
                    let decimal_mark = if separator == b',' { Some('.') } else { decimal_mark(rows) };
                    return Ok(Self { source, separator, decimal_mark, columns, body_offset });
                }
                if missing.len() < nearest.0.len() {
                    nearest = (missing, offset);
                }
            }
        }
        let cause = format!("the header lacks `{}`; it should be {}", nearest.0.join("`, `"), required.join(","));
        Err(error_in_row(&source, nearest.1, cause))
    }

    /// Converts every row that holds data, in file order, and stops at the first error.
    pub fn rows<T>(&self, mut convert: impl FnMut(&Row) -> Result<T, Error>) -> Result<Vec<T>, Error> {
        let mut rows = reader(&self.source.text[self.body_offset..], self.separator);
        let mut cells = StringRecord::new();
        let mut converted = Vec::new();
        loop {
            let offset = self.body_offset + rows.position().byte() as usize;
            if !rows.read_record(&mut cells).map_err(|cause| error_in_row(&self.source, offset, cause))? {
                return Ok(converted);
            }
            let row = Row { table: self, cells: &cells, offset };
            if row.is_filler() {
                continue;
            }
            if cells.iter().skip(self.columns.len()).any(|cell| !cell.trim().is_empty()) {
                let (found, named) = (cells.len(), self.columns.len());
                return Err(row.error(format!("{found} cells under {named} columns; is there a comma in a number?")));
            }
            converted.push(convert(&row)?);
        }
    }
}

impl Row<'_> {
    /// The cell without surrounding space, or `None` if it is empty or there is no such column.
    pub fn optional(&self, column: &str) -> Option<&str> {
        let index = self.table.columns.iter().position(|name| name == column)?;
        self.cells.get(index).map(str::trim).filter(|cell| !cell.is_empty())
    }

    pub fn text(&self, column: &str) -> Result<&str, Error> {
        self.optional(column).ok_or_else(|| self.error(format!("`{column}` is empty")))
    }

    pub fn parse<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, Error> {
        self.text(column)?.parse().map_err(|cause| self.error(format!("`{column}`: {cause}")))
    }

    /// A finite number, with a decimal point or comma. `1,234` or `1.234` must use the file's own mark.
    pub fn number(&self, column: &str) -> Result<f64, Error> {
        let text = self.text(column)?;
        if MARKS.into_iter().any(|mark| Some(mark) != self.table.decimal_mark && may_group_thousands(text, mark)) {
            return Err(self.ambiguous(column, text));
        }
        self.small_number(column)
    }

    /// A finite number that is known to be under a thousand, so that a comma can only be its decimal mark.
    pub fn small_number(&self, column: &str) -> Result<f64, Error> {
        let text = self.text(column)?;
        let number = text.parse::<f64>().or_else(|_| plain(text).parse()).ok();
        number.filter(|n| n.is_finite()).ok_or_else(|| self.error(format!("`{column}`: {text:?} is not a number")))
    }

    /// A whole number from 0, which a spreadsheet may have written as `300.0` or `4E+09`.
    pub fn whole(&self, column: &str) -> Result<u64, Error> {
        let text = self.text(column)?;
        if let Ok(whole) = text.parse() {
            return Ok(whole);
        }
        if MARKS.into_iter().any(|mark| may_group_thousands(text, mark)) {
            return Err(self.ambiguous(column, text));
        }
        let number = self.number(column)?;
        if number < 0.0 || number.fract() != 0.0 || number >= u64::MAX as f64 {
            return Err(self.error(format!("`{column}`: {text:?} is not a whole number from 0")));
        }
        Ok(number as u64)
    }

    pub fn node(&self, column: &str) -> Result<NodeId, Error> {
        let text = self.text(column)?;
        // A spreadsheet that writes 4.29E+09 has thrown away digits of the name.
        let number = u32::try_from(self.whole(column)?).ok().filter(|&n| n > 0 && !text.contains(['e', 'E']));
        let cause = || format!("`{column}`: {text:?} is not a node number from 1 to {}, written in full", u32::MAX);
        number.map(NodeId).ok_or_else(|| self.error(cause()))
    }

    /// `yes`, `true` or `1`; `no`, `false`, `0` or nothing.
    pub fn flag(&self, column: &str) -> Result<bool, Error> {
        match self.optional(column).unwrap_or("no").to_lowercase().as_str() {
            "yes" | "true" | "1" => Ok(true),
            "no" | "false" | "0" => Ok(false),
            other => Err(self.error(format!("`{column}`: {other:?} is not yes or no"))),
        }
    }

    pub fn error(&self, cause: impl Display) -> Error {
        error_in_row(&self.table.source, self.offset, cause)
    }

    fn ambiguous(&self, column: &str, text: &str) -> Error {
        self.error(format!("`{column}`: {text:?} is ambiguous; use a decimal point and no thousands separator"))
    }

    fn is_filler(&self) -> bool {
        let Some(first) = self.cells.iter().map(str::trim).find(|cell| !cell.is_empty()) else { return true };
        let repeats_header = || self.cells.iter().map(column_name).eq(self.table.columns.iter().map(String::as_str));
        // `#N/A` and `#REF!` are a spreadsheet's errors, not comments.
        let is_comment = first
            .strip_prefix('#')
            .is_some_and(|rest| rest.chars().next().is_none_or(|c| c == ' ' || c.is_ascii_digit()));
        is_comment || (!first.starts_with(|c: char| c.is_ascii_digit()) && repeats_header())
    }
}

fn reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

/// The mark of the first number that can be read in only one way.
fn decimal_mark(mut rows: csv::Reader<&[u8]>) -> Option<char> {
    let shows = |cell: &str, mark: char| {
        cell.contains(mark) && !may_group_thousands(cell, mark) && cell.replacen(mark, ".", 1).parse::<f64>().is_ok()
    };
    let shown = |cell: &str| MARKS.into_iter().find(|&mark| shows(cell.trim(), mark));
    rows.records().flatten().find_map(|cells| cells.iter().find_map(shown))
}

fn column_name(cell: &str) -> String {
    cell.trim().to_lowercase().replace([' ', '-'], "_")
}

/// The reader's offset for a row lies before the empty lines that it passed over.
fn error_in_row(source: &Source, offset: usize, cause: impl Display) -> Error {
    let line_ends = source.text.as_bytes()[offset..].iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
    source.error_at(offset + line_ends, cause)
}

/// A number as Rust reads it, from one with a decimal comma, a typographic minus, or thousands that leave no doubt.
fn plain(text: &str) -> String {
    let text = text.replacen('\u{2212}', "-", 1);
    let groups_by = |separator: char| {
        let mut groups = text.split(separator).skip(1);
        groups.clone().count() > usize::from(MARKS.contains(&separator)) && groups.all(|group| is_digits(group, 3..=3))
    };
    match [',', '.', ' '].into_iter().find(|&separator| groups_by(separator)) {
        Some(separator) => text.replace(separator, ""),
        None => text.replacen(',', ".", 1),
    }
}

/// Whether the text is like `1,234`, which is one thing in Berlin and another in Boston.
fn may_group_thousands(text: &str, mark: char) -> bool {
    let Some((head, tail)) = text.trim_start_matches(['-', '\u{2212}', '+']).split_once(mark) else { return false };
    is_digits(head, 1..=3) && !head.starts_with('0') && is_digits(tail, 3..=3)
}

fn is_digits(text: &str, count: RangeInclusive<usize>) -> bool {
    count.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())
}
