//! Where a KISS modem is.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum KissLine {
    /// A host and a port.
    Tcp(String),
    /// The path of a serial port.
    Serial(String),
}

impl TryFrom<String> for KissLine {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_whole = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<std::num::NonZeroU16>().is_ok();
        match text.strip_prefix("tcp://") {
            Some(address) if address.rsplit_once(':').is_some_and(is_whole) => Ok(Self::Tcp(address.to_owned())),
            None if text.starts_with('/') => Ok(Self::Serial(text)),
            _ => Err(
                "`kiss` is a serial port, such as \"/dev/ttyUSB0\", or a host and port, as in \"tcp://127.0.0.1:8001\"",
            ),
        }
    }
}

impl fmt::Display for KissLine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Tcp(address) => write!(f, "tcp://{address}"),
            Self::Serial(path) => f.write_str(path),
        }
    }
}

impl From<KissLine> for String {
    fn from(line: KissLine) -> Self {
        line.to_string()
    }
}
