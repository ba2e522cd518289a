//! Reads the settings file, and says on which line a mistake is.

use std::fs;
use std::path::{Path, PathBuf};

pub use embermesh_workload::Error as SettingsError;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, Deserializer, ValueDeserializer};

use super::Settings;

/// Each service that runs beside the node takes its own table with `section`. What is left must be [`Settings`].
pub struct SettingsFile {
    path: PathBuf,
    text: String,
    taken: Vec<&'static str>,
}

impl SettingsFile {
    pub fn read(path: &Path) -> Result<Self, SettingsError> {
        let text = fs::read_to_string(path).map_err(|cause| SettingsError::in_file(path, cause))?;
        Ok(Self { path: path.to_owned(), text, taken: Vec::new() })
    }

    /// Relative paths in the file start here.
    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new(""))
    }

    pub fn section<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>, SettingsError> {
        self.taken.push(name);
        let value = self.parse()?.into_inner().remove(name);
        value.map(|value| T::deserialize(ValueDeserializer::from(value)).map_err(|bad| self.locate(&bad))).transpose()
    }

    pub fn settings(&self) -> Result<Settings, SettingsError> {
        let mut table = self.parse()?;
        for name in &self.taken {
            table.get_mut().remove(*name);
        }
        let mut settings = Settings::deserialize(Deserializer::from(table)).map_err(|bad| self.locate(&bad))?;
        settings.resolve_paths(self.folder());
        Ok(settings)
    }

    fn parse(&self) -> Result<Spanned<DeTable<'_>>, SettingsError> {
        DeTable::parse(&self.text).map_err(|bad| self.locate(&bad))
    }

    fn locate(&self, bad: &toml::de::Error) -> SettingsError {
        let line_at = |offset| 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let line = bad.span().map(|span| line_at(span.start));
        SettingsError { line, ..SettingsError::in_file(&self.path, bad.message()) }
    }
}
