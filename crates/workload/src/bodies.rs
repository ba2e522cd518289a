//! The bodies that a workload gives its messages in place of random bytes.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::{Error, Source};

/// A body for each message, by its number. Clones share the bytes.
#[derive(Clone, Debug, Default)]
pub struct Bodies(Arc<Table>);

#[derive(Clone, Debug, Default)]
struct Table {
    samples: Vec<Box<[u8]>>,
    /// An index into `samples` for each message, so that a day of readings can share a few samples.
    of_message: Vec<u32>,
}

const RANDOM: u32 = u32::MAX;

impl Bodies {
    /// `None` for a message of random bytes.
    pub fn get(&self, message: usize) -> Option<&[u8]> {
        self.0.samples.get(*self.0.of_message.get(message)? as usize).map(Box::as_ref)
    }

    /// Each message that has a body, with its number.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.0.of_message.len()).filter_map(|message| Some((message, self.get(message)?)))
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// Reads a body in base64 from each line.
    pub(crate) fn read(source: &Source) -> Result<Self, Error> {
        let decode = |(line, number): (&str, usize)| {
            let explain = |cause| Error::at_line(&source.path, number, format!("this line is not base64: {cause}"));
            STANDARD.decode(line.trim()).map_err(explain)
        };
        source.text.replace("\r\n", "\n").split_terminator(['\r', '\n']).zip(1..).map(decode).collect()
    }

    pub(crate) fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let mut bodies = (0..self.0.of_message.len()).map(|message| self.get(message).unwrap_or_default());
        bodies.try_for_each(|body| writeln!(out, "{}", STANDARD.encode(body)))
    }

    /// Returns the indices by which [`Self::assign`] knows them.
    pub(crate) fn add_samples<'a>(&mut self, samples: impl Iterator<Item = &'a [u8]>) -> Range<u32> {
        let all = &mut Arc::make_mut(&mut self.0).samples;
        let start = all.len() as u32;
        all.extend(samples.filter(|sample| !sample.is_empty()).map(Box::from));
        start..all.len() as u32
    }

    pub(crate) fn sample(&self, index: u32) -> &[u8] {
        &self.0.samples[index as usize]
    }

    pub(crate) fn assign(&mut self, message: usize, sample: u32) {
        let of_message = &mut Arc::make_mut(&mut self.0).of_message;
        of_message.resize(of_message.len().max(message + 1), RANDOM);
        of_message[message] = sample;
    }
}

/// In the order of their messages. An empty one stands for random bytes.
impl FromIterator<Vec<u8>> for Bodies {
    fn from_iter<I: IntoIterator<Item = Vec<u8>>>(bodies: I) -> Self {
        let mut all = Self::default();
        for (message, body) in bodies.into_iter().enumerate() {
            all.add_samples([&body[..]].into_iter()).for_each(|sample| all.assign(message, sample));
        }
        all
    }
}

impl PartialEq for Bodies {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}
