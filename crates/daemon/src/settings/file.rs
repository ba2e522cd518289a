//! Reads the settings file, and says on which line a mistake is.

use std::path::Path;

pub use embermesh_workload::Error as SettingsError;
use embermesh_workload::Source;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::de::{Deserializer, ValueDeserializer};

use super::Settings;

/// Each service that runs beside the node takes its own table with `section`. What is left must be [`Settings`].
pub struct SettingsFile {
    source: Source,
    taken: Vec<&'static str>,
}

impl SettingsFile {
    pub fn read(path: &Path) -> Result<Self, SettingsError> {
        Ok(Self { source: Source::read(path)?, taken: Vec::new() })
    }

    /// Relative paths in the file start here.
    pub fn folder(&self) -> &Path {
        self.source.path.parent().unwrap_or(Path::new(""))
    }

    pub fn section<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>, SettingsError> {
        self.taken.push(name);
        let value = self.source.toml_table()?.into_inner().remove(name);
        value
            .map(|value| T::deserialize(ValueDeserializer::from(value)).map_err(|bad| self.source.explain(&bad)))
            .transpose()
    }

    pub fn settings(&self) -> Result<Settings, SettingsError> {
        let mut table = self.source.toml_table()?;
        for name in &self.taken {
            table.get_mut().remove(*name);
        }
        let mut settings = Settings::deserialize(Deserializer::from(table)).map_err(|bad| self.source.explain(&bad))?;
        settings.resolve_paths(self.folder());
        Ok(settings)
    }
}
