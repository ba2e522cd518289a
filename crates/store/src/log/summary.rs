//! The *summary*: short lines that lie in the `synced` note, so that no damage to the log takes them.
//!
//! Every commit writes the first few after its [echo](super::echo). The others make up the *annex*, further on in the same
//! file. A commit writes only those of them that have changed, and a checksum of them all beside the first few. Each also
//! has its own, so that a bad page takes only the lines that lie in it.

use std::collections::BTreeSet;

use super::echo::{self, SUMMARY_FRAMING_BYTES};
use super::entry::{Address, HEADER_BYTES};
use crate::Disk;

/// The room of a line in the annex. It begins with its length, and ends with its checksum.
pub const SUMMARY_LINE_BYTES: u64 = 64;
const CHECKED_BYTES: usize = SUMMARY_LINE_BYTES as usize - size_of::<u32>();
const FIRST_LINES: usize = 7;
/// The annex's place, length and checksum.
const SEAL_BYTES: usize = 24;
/// The most that a summary adds to an echo.
pub const MOST_NOTED_BYTES: u64 =
    (2 * SUMMARY_FRAMING_BYTES + SEAL_BYTES) as u64 + FIRST_LINES as u64 * SUMMARY_LINE_BYTES;

type Line = [u8; SUMMARY_LINE_BYTES as usize];

/// It is empty when the store opens. Its annex takes room as records do.
#[derive(Debug, Default)]
pub struct Summary {
    lines: Vec<Line>,
    /// Of the lines in the annex.
    checksum: u64,
    changed: BTreeSet<usize>,
    /// Where the annex was last written, if it is known to be as it was then.
    written_at: Option<u64>,
    written_bytes: u64,
}

/// What one commit does to the annex.
#[derive(Debug)]
pub struct AnnexWrite {
    /// From the start of the echo.
    pub at: u64,
    pub length: u64,
    /// Each has its offset in the annex.
    pub changes: Vec<(u64, Vec<u8>)>,
}

impl Summary {
    pub const MOST_TEXT_BYTES: usize = CHECKED_BYTES - 1;

    pub fn lines(&self) -> usize {
        self.lines.len()
    }

    pub fn line(&self, number: usize) -> &[u8] {
        text_of(&self.lines[number])
    }

    /// Replaces a line, or adds one at the end. It can have [`Self::MOST_TEXT_BYTES`].
    pub fn set(&mut self, number: usize, text: &[u8]) {
        let mut line = [0; _];
        line[0] = text.len() as u8;
        line[..CHECKED_BYTES][1..=text.len()].copy_from_slice(text);
        let check = check_of(number, &line);
        line[CHECKED_BYTES..].copy_from_slice(&check);
        match self.lines.get_mut(number) {
            Some(old) => self.checksum = self.checksum.wrapping_sub(term(number, &std::mem::replace(old, line))),
            None => self.lines.insert(number, line),
        }
        self.checksum = self.checksum.wrapping_add(term(number, &line));
        self.changed.extend((number >= FIRST_LINES).then_some(number));
    }

    /// The last line takes the number of the removed one.
    pub fn swap_remove(&mut self, number: usize) {
        let last = self.lines.pop().expect("the line is there");
        self.checksum = self.checksum.wrapping_sub(term(self.lines.len(), &last));
        self.changed.remove(&self.lines.len());
        if number < self.lines.len() {
            self.set(number, text_of(&last));
        }
        if self.lines.len() < self.lines.capacity() / 4 {
            self.lines.shrink_to(2 * self.lines.len());
        }
    }

    /// Whether another line would take room.
    pub fn is_annexed(&self) -> bool {
        self.lines.len() >= FIRST_LINES
    }

    pub(super) fn after(disk: &dyn Disk, annex_at: u64) -> Self {
        Self { written_bytes: disk.annex(annex_at).len() as u64, ..Self::default() }
    }

    pub(super) fn used_bytes(&self) -> u64 {
        self.lines.len().saturating_sub(FIRST_LINES) as u64 * SUMMARY_LINE_BYTES
    }

    /// The most that the annex has on the disk, until the next commit has ended.
    pub(super) fn file_bytes(&self) -> u64 {
        self.used_bytes().max(self.written_bytes)
    }

    /// What it adds to the next echo.
    pub(super) fn noted_bytes(&self) -> u64 {
        let first: usize = self.lines.iter().take(FIRST_LINES).map(|line| text_of(line).len()).sum();
        let seal = if self.used_bytes() > 0 { SUMMARY_FRAMING_BYTES + SEAL_BYTES } else { 0 };
        (SUMMARY_FRAMING_BYTES + first + seal) as u64
    }

    pub(super) fn growth_bytes(&self) -> u64 {
        self.file_bytes() - self.written_bytes
    }

    /// Appends to the echo of the commit before `end`, whose annex is `at` that offset.
    pub(super) fn lay_out(&mut self, end: Address, at: u64, echo: &mut Vec<u8>) -> Option<AnnexWrite> {
        let first: Vec<u8> = self.lines.iter().take(FIRST_LINES).flat_map(text_of).copied().collect();
        let length = self.used_bytes();
        let seal = (length > 0).then(|| [at, length, self.checksum].map(u64::to_le_bytes).concat());
        write_noted(end, &first, seal.as_deref(), echo);

        let mut changed = std::mem::take(&mut self.changed);
        if self.written_at.replace(at) != Some(at) {
            changed.extend(FIRST_LINES..self.lines.len());
        }
        let mut changes: Vec<(u64, Vec<u8>)> = Vec::new();
        for number in changed {
            let offset = (number - FIRST_LINES) as u64 * SUMMARY_LINE_BYTES;
            match changes.last_mut().filter(|(start, bytes)| start + bytes.len() as u64 == offset) {
                Some((_, bytes)) => bytes.extend(self.lines[number]),
                None => changes.push((offset, self.lines[number].into())),
            }
        }
        let is_due = !changes.is_empty() || length != self.written_bytes;
        self.written_bytes = self.file_bytes();
        is_due.then_some(AnnexWrite { at, length, changes })
    }

    /// A commit has ended. If its write to the annex has failed, the next one writes all of it.
    pub(super) fn handle_written(&mut self, write: &AnnexWrite, has_failed: bool) {
        match has_failed {
            true => self.written_at = None,
            false => self.written_bytes = write.length,
        }
    }
}

/// The summary of the last commit before the store was opened.
#[derive(Debug, Default)]
pub struct Found {
    first: Vec<u8>,
    seal: Option<Vec<u8>>,
    /// All its lines, one after another. Those that are damaged are left out, and so is the annex of another commit.
    pub text: Vec<u8>,
}

impl Found {
    /// Cuts the echo short at the summary of the commit before `end`. Unless that `is_current`, it reads none of it.
    pub fn take(disk: &dyn Disk, end: Address, is_current: bool, echo: &mut Vec<u8>) -> Self {
        let first = echo::entries_in(echo).find(|(place, ..)| place.start == end).map(|(place, ..)| place.end);
        let seal = first.and_then(|after| echo::take_summary(after, echo));
        let first = echo::take_summary(end, echo).unwrap_or_default();
        if !is_current {
            return Self::default();
        }
        let annex = seal.as_ref().and_then(|seal| sound_lines(disk, seal)).unwrap_or_default();
        let annexed = annex.iter().flat_map(text_of);
        Self { text: first.iter().chain(annexed).copied().collect(), first, seal }
    }

    /// Writes it again for a log that now has this `end`, so that it outlasts a start that makes no commit.
    pub fn write(&self, end: Address, echo: &mut Vec<u8>) {
        write_noted(end, &self.first, self.seal.as_deref(), echo);
    }
}

fn sound_lines(disk: &dyn Disk, seal: &[u8]) -> Option<Vec<Line>> {
    let [at, length, checksum] = <[_; 3]>::try_from(seal.as_chunks().0).ok()?.map(u64::from_le_bytes);
    let mut annex = disk.annex(at);
    annex.truncate(length as usize);
    let sound =
        (FIRST_LINES..).zip(annex.as_chunks().0).filter(|(number, line)| line.ends_with(&check_of(*number, line)));
    let (terms, lines): (Vec<_>, Vec<Line>) = sound.map(|(number, line)| (term(number, line), line)).unzip();
    let is_damaged = lines.len() < annex.len() / SUMMARY_LINE_BYTES as usize;
    (is_damaged || terms.into_iter().fold(0, u64::wrapping_add) == checksum).then_some(lines)
}

fn write_noted(end: Address, first: &[u8], seal: Option<&[u8]>, echo: &mut Vec<u8>) {
    echo::write_summary(end, first, echo);
    seal.into_iter().for_each(|seal| echo::write_summary(end.plus((HEADER_BYTES + first.len()) as u64), seal, echo));
}

fn text_of(line: &Line) -> &[u8] {
    line.get(1..=line[0].into()).unwrap_or_default()
}

fn check_of(number: usize, line: &Line) -> [u8; 4] {
    (term(number, line) as u32).to_le_bytes()
}

/// What a line adds to the checksum.
fn term(number: usize, line: &Line) -> u64 {
    if number < FIRST_LINES {
        return 0;
    }
    let mut digest = crc64fast::Digest::new();
    digest.write(&(number as u64).to_le_bytes());
    digest.write(&line[..CHECKED_BYTES]);
    digest.sum64()
}
