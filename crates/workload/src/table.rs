//! CSV tables as people really save them.
//!
//! The header is the first row that names every required column, in any order and letter case, and
//! the separator is whichever of comma, semicolon and tab makes it so. Titles above it, blank rows,
//! `# comments`, repeated headers and other columns are passed over.

use std::cell::OnceCell;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use csv::{ReaderBuilder, StringRecord};
use embermesh_bundle::NodeId;

use crate::Error;
use crate::number::Readings;
use crate::source::Source;

const SEPARATORS: [u8; 3] = [b',', b';', b'\t'];
/// What a column's name may end in, and so its cells too.
const UNITS: [&str; 5] = ["s", "ms", "m", "bytes", "bps"];
const NO_BREAK_SPACES: [char; 2] = ['\u{a0}', '\u{202f}'];
const MOST_ROWS_ABOVE_HEADER: usize = 20;

/// A CSV file whose header has been found.
pub struct Table {
    source: Source,
    separator: u8,
    /// Absent if the file does not show which it uses.
    decimal_mark: OnceCell<Option<char>>,
    required: Vec<usize>,
    columns: Vec<String>,
    /// The columns' names as the file has them.
    header: StringRecord,
    body_offset: usize,
    /// Whether a `#` before a required cell makes a comment of a row.
    may_leave_out_rows: bool,
    /// Tells a row that an unclosed quote has swallowed from a line of a cell's own text.
    row_test: Option<fn(&str) -> bool>,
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
                    let required = (0..columns.len()).filter(|&at| required.contains(&columns[at].as_str())).collect();
                    let decimal_mark = OnceCell::new();
                    let table = Self {
                        source,
                        separator,
                        decimal_mark,
                        required,
                        columns,
                        header: cells,
                        body_offset,
                        may_leave_out_rows: true,
                        row_test: None,
                    };
                    return table.check_above(offset).map(|()| table);
                }
                if missing.len() < nearest.0.len() {
                    nearest = (missing, offset);
                }
            }
        }
        let cause = format!("the header lacks `{}`; it should be {}", nearest.0.join("`, `"), required.join(","));
        Err(error_in_row(&source, nearest.1, cause))
    }

    /// A sheet that is sorted with its header has rows above it. They have numbers just where the first row below has.
    fn check_above(&self, header_offset: usize) -> Result<(), Error> {
        let numbers_in = |cells: &StringRecord| -> Option<Vec<bool>> {
            let cell = |&at: &usize| cells.get(at).map(str::trim).filter(|cell| !cell.is_empty());
            self.required.iter().map(|at| Some(cell(at)?.parse::<f64>().is_ok())).collect()
        };
        let mut below = reader(&self.source.text[self.body_offset..], self.separator).into_records().flatten();
        let first = below.find_map(|cells| numbers_in(&cells).filter(|numbers| numbers.contains(&true)));
        let mut above = reader(&self.source.text[..header_offset], self.separator).into_records().flatten();
        let Some(row) = above.find(|cells| first.is_some() && numbers_in(cells) == first) else { return Ok(()) };
        let offset = row.position().map_or(0, |position| position.byte() as usize);
        Err(error_in_row(&self.source, offset, "this row stands above the header; move the header to the top"))
    }

    /// Fails if a column seems meant as this optional one, and would be passed over.
    pub fn with_exact_name(self, name: &str) -> Result<Self, Error> {
        let is_named = self.columns.iter().any(|column| column == name);
        match self.columns.iter().find(|column| !is_named && column.contains(name)) {
            Some(column) => {
                Err(self.source.error_at(self.body_offset - 1, format!("name the column `{column}` just `{name}`")))
            }
            None => Ok(self),
        }
    }

    /// For a list in which `#7` may as well be a number as a row that is commented out. Such a row is then an error.
    pub fn with_no_row_left_out(self) -> Self {
        Self { may_leave_out_rows: false, ..self }
    }

    /// For a table that a program wrote. A line within a cell is a swallowed row only if one of its cells passes `test` too.
    pub fn with_rows_known_by(self, test: fn(&str) -> bool) -> Self {
        Self { row_test: Some(test), ..self }
    }

    /// Whether a line of text reads as a row that has a number in a required column, and nothing missing.
    fn is_like_a_row(&self, line: &str) -> bool {
        let cells: Vec<&str> = line.split(char::from(self.separator)).map(str::trim).collect();
        let required: Option<Vec<_>> = self.required.iter().map(|&at| cells.get(at)).collect();
        let has = |test: fn(&str) -> bool| required.iter().flatten().any(|cell| test(cell));
        has(|cell| cell.parse::<u64>().is_ok()) && self.row_test.is_none_or(has)
    }

    fn decimal_mark(&self) -> Option<char> {
        let rows = || reader(&self.source.text[self.body_offset..], self.separator);
        *self.decimal_mark.get_or_init(|| shown_mark(rows(), &self.required))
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
            if cells.iter().flat_map(|cell| cell.split(['\r', '\n']).skip(1)).any(|line| self.is_like_a_row(line)) {
                return Err(row.error("a cell runs on into the next rows; is a `\"` not closed?"));
            }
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

pub fn yes_or_no(text: &str) -> Result<bool, String> {
    match text.to_lowercase().as_str() {
        "yes" | "true" | "1" => Ok(true),
        "no" | "false" | "0" => Ok(false),
        other => Err(format!("{other:?} is not yes or no")),
    }
}

impl Row<'_> {
    /// The cell without surrounding space, or `None` if it is empty or there is no such column.
    pub fn optional(&self, column: &str) -> Option<&str> {
        let index = self.table.columns.iter().position(|name| name == column)?;
        self.cells.get(index).map(str::trim).filter(|cell| !cell.is_empty())
    }

    /// Every column's name as the file has it, with this row's cell.
    pub fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        self.table.header.iter().zip(self.cells.iter().chain(std::iter::repeat("")))
    }

    pub fn text(&self, column: &str) -> Result<&str, Error> {
        self.optional(column).ok_or_else(|| self.error(format!("`{column}` is empty")))
    }

    pub fn parse<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, Error> {
        self.text(column)?.parse().map_err(|cause| self.error(format!("`{column}`: {cause}")))
    }

    /// A finite number, perhaps with its column's unit or `%`. The file's other numbers say what `1,234` is.
    pub fn number(&self, column: &str) -> Result<f64, Error> {
        let text = self.text(column)?;
        if let Some(number) = text.parse().ok().filter(|number: &f64| number.is_finite() && !looks_grouped(text)) {
            return Ok(number);
        }
        let unit = column.rsplit('_').next().filter(|unit| UNITS.contains(unit)).unwrap_or_default();
        let (bare, scale) = match text.strip_suffix('%').filter(|_| column == "percent" || column.ends_with("loss")) {
            Some(percent) => (percent, if column == "percent" { 1.0 } else { 100.0 }),
            None => (text.strip_suffix(unit).unwrap_or(text), 1.0),
        };
        let number = match Readings::of(bare) {
            Readings { by_point: Some(point), by_comma: Some(comma) } if point != comma => {
                match self.table.decimal_mark() {
                    Some('.') => point,
                    Some(_) => comma,
                    None if self.table.separator == b',' && !bare.contains(',') => point,
                    None => return Err(self.ambiguous(column, text)),
                }
            }
            Readings { by_point, by_comma } => {
                by_point.or(by_comma).ok_or_else(|| self.error(format!("`{column}`: {text:?} is not a number")))?
            }
        };
        Ok(number / scale)
    }

    /// A whole number from 0, which a spreadsheet may have written as `300.0`, `4E+09` or `4,000`.
    pub fn whole(&self, column: &str) -> Result<u64, Error> {
        let text = self.text(column)?;
        if let Ok(whole) = text.parse() {
            return Ok(whole);
        }
        let number = self.number(column)?;
        // Three decimals on a whole number are more likely to be thousands, typed by another hand.
        if looks_grouped(text) && number < 1000.0 {
            return Err(self.ambiguous(column, text));
        }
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

    /// The same, where nothing else would show that `101,102` was meant as two nodes.
    pub fn lone_node(&self, column: &str) -> Result<NodeId, Error> {
        let (node, text) = (self.node(column)?, self.text(column)?);
        let groups: Vec<&str> = text.split([',', ' ']).collect();
        if groups.len() > 1 && groups.iter().all(|group| !group.starts_with('0')) {
            return Err(
                self.error(format!("`{column}`: {text:?} may be several nodes; give one to a row, in digits alone"))
            );
        }
        Ok(node)
    }

    /// `yes`, `true` or `1`; `no`, `false`, `0` or nothing.
    pub fn flag(&self, column: &str) -> Result<bool, Error> {
        yes_or_no(self.optional(column).unwrap_or("no")).map_err(|cause| self.error(format!("`{column}`: {cause}")))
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
        // A name such as `#1 Ridge` may stand before the cells that make a row.
        let required = || self.table.required.iter().map(|&at| self.cells.get(at).unwrap_or_default().trim());
        let is_whole = required().all(|cell| !cell.is_empty())
            && required().any(|cell| cell.trim_start_matches(['#', ' ']).parse::<u64>().is_ok());
        let is_left_out = self.table.may_leave_out_rows && required().any(|cell| cell == first);
        (is_comment && (!is_whole || is_left_out))
            || (!first.starts_with(|c: char| c.is_ascii_digit()) && repeats_header())
    }
}

fn reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

/// The decimal mark that the numbers in these columns show, unless they disagree.
fn shown_mark(mut rows: csv::Reader<&[u8]>, columns: &[usize]) -> Option<char> {
    let mut shown = None;
    for cells in rows.records().flatten() {
        let marked = columns.iter().filter_map(|&column| cells.get(column)).filter(|cell| cell.contains(['.', ',']));
        for mark in marked.filter_map(|cell| Readings::of(cell).shown_mark()) {
            if *shown.get_or_insert(mark) != mark {
                return None;
            }
        }
    }
    shown
}

/// A heading as it is looked up, so that `Point X:` is `point_x`.
pub fn column_name(cell: &str) -> String {
    cell.trim().trim_end_matches(['?', ':', '*', ' ']).to_lowercase().replace([' ', '-'], "_")
}

/// Whether the text ends in a mark and three digits, like `1.234`.
fn looks_grouped(text: &str) -> bool {
    matches!(text.as_bytes(), [.., b'.' | b',', _, _, _])
}

/// The reader's offset for a row lies before the empty lines that it passed over.
fn error_in_row(source: &Source, offset: usize, cause: impl Display) -> Error {
    let line_ends = source.text.as_bytes()[offset..].iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
    source.error_at(offset + line_ends, cause)
}
