//! The last value of each of a node's fields. A post has these for its whole fleet, so they are kept small.

use std::sync::Arc;

use super::MOST_FIELDS;
use crate::clock::Moment;
use crate::picture::fields::Fields;
use crate::picture::nodes::Taken;

/// In order of name.
#[derive(Default)]
pub struct LastValues(Vec<Last>);

pub struct Last {
    pub name: Box<str>,
    pub at: Moment,
    pub value: f64,
    /// Absent if it was recalled from the file.
    reading: Option<Arc<Taken>>,
}

impl LastValues {
    pub fn all(&self) -> &[Last] {
        &self.0
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|last| &*last.name)
    }

    pub fn get(&self, name: &str) -> Option<&Last> {
        self.find(name).ok().map(|index| &self.0[index])
    }

    /// Takes a value from the file, unless it has one of that field.
    pub(super) fn recall(&mut self, name: String, at: Moment, value: f64) {
        if let Err(index) = self.find(&name) {
            self.insert(index, Last { name: name.into(), at, value, reading: None });
        }
    }

    /// Leaves out of `fields` those that are more than one node may have.
    pub(super) fn note(&mut self, taken: Taken, fields: &mut Fields) {
        let (at, shared) = (taken.at, Arc::new(taken));
        fields.truncate(MOST_FIELDS);
        fields.retain(|&(ref name, value)| {
            let reading = Some(shared.clone());
            match self.find(name) {
                Ok(index) => {
                    let last = &mut self.0[index];
                    if last.reading.as_deref().map_or(at > last.at, |&old| taken.is_after(old)) {
                        (last.at, last.value, last.reading) = (at, value, reading);
                    }
                }
                Err(_) if self.0.len() >= 2 * MOST_FIELDS => return false,
                Err(index) => self.insert(index, Last { name: name.as_str().into(), at, value, reading }),
            }
            true
        });
    }

    fn find(&self, name: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|last| (*last.name).cmp(name))
    }

    fn insert(&mut self, index: usize, last: Last) {
        self.0.reserve_exact(1);
        self.0.insert(index, last);
    }
}
