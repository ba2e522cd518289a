//! The files that have come. The post keeps its own copy of the newest pictures, since the node deletes what it delivers.

use std::collections::HashSet;

use anyhow::Result;
use embermesh_bundle::MessageId;
use imagesize::ImageType;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::nodes::Heard;
use crate::shelf::{Row, Table, Which};

pub const MOST_FILES: usize = 1000;
/// A small file can unpack into more than a tablet's memory.
const MOST_PIXELS: usize = 64 << 20;

/// Numbered as they were first seen.
pub struct Files(Table<u64, File>);

#[derive(Serialize, Deserialize)]
pub struct File {
    pub heard: Heard,
    pub possible_repeat: bool,
    /// Absent unless the post has a copy to show.
    pub image: Option<Image>,
    /// It is a picture that the post's folder has yet to take.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unwritten: bool,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Image {
    pub media_type: String,
    pub width: usize,
    pub height: usize,
}

impl Image {
    /// Only kinds that hold no script, and judged by their bytes.
    pub fn media_type_of(start: &[u8]) -> Option<&'static str> {
        match imagesize::image_type(start).ok()? {
            ImageType::Jpeg => Some("image/jpeg"),
            ImageType::Png => Some("image/png"),
            ImageType::Gif => Some("image/gif"),
            ImageType::Webp => Some("image/webp"),
            _ => None,
        }
    }

    pub fn of(body: &[u8]) -> Option<Self> {
        let (media_type, size) = (Self::media_type_of(body)?.into(), imagesize::blob_size(body).ok()?);
        let is_sane = size.width.checked_mul(size.height).is_some_and(|pixels| pixels <= MOST_PIXELS);
        is_sane.then_some(Self { media_type, width: size.width, height: size.height })
    }
}

impl Files {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Table::load("files", saved).map(Self)
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.0.take_rows(which, out);
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &File> {
        self.0.values().rev()
    }

    pub fn get(&self, id: MessageId) -> Option<&File> {
        self.newest_first().find(|file| file.heard.id == id)
    }

    /// It takes the place of a file with the same id.
    pub fn add(&mut self, file: File) {
        let known = self.number_of(file.heard.id);
        let number = known.unwrap_or(self.0.last_key_value().map_or(0, |(last, _)| last + 1));
        self.0.insert(number, file);
        self.0.remove(&number.wrapping_sub(MOST_FILES as u64));
    }

    /// Its id and length.
    pub fn first_unwritten(&self) -> Option<(MessageId, u64)> {
        self.0.values().find(|file| file.is_unwritten).map(|file| (file.heard.id, file.heard.body.bytes))
    }

    /// The post now has a copy of this file, or never will.
    pub fn settle(&mut self, id: MessageId, image: Option<Image>) {
        if let Some(file) = self.number_of(id).and_then(|number| self.0.edit(&number)) {
            (file.image, file.is_unwritten) = (image, false);
        }
    }

    fn number_of(&self, id: MessageId) -> Option<u64> {
        self.0.iter().find(|(_, file)| file.heard.id == id).map(|(&number, _)| number)
    }

    /// Gives up the oldest pictures until the rest fit in `bytes`, and names the rest.
    pub fn keep_within(&mut self, bytes: u64) -> HashSet<String> {
        let (mut kept, mut total) = (HashSet::new(), 0);
        let pictures = self.0.iter().rev().filter(|(_, file)| file.image.is_some());
        for number in pictures.map(|(&number, _)| number).collect::<Vec<_>>() {
            total += self.0[&number].heard.body.bytes;
            if total <= bytes {
                kept.insert(self.0[&number].heard.id.to_string());
            } else if let Some(file) = self.0.edit(&number) {
                file.image = None;
            }
        }
        kept
    }
}
