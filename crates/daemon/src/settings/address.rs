//! An IP address and a port, as people write them.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    pub socket: SocketAddr,
    /// The interface that an IPv6 address names, as in `[fe80::1%wlan0]:4556`. It need not exist yet.
    pub zone: Option<String>,
}

impl Address {
    /// For `deserialize_with`, where there is no use for a zone.
    pub fn plain<'de, D: Deserializer<'de>, T: From<SocketAddr>>(input: D) -> Result<T, D::Error> {
        match Self::deserialize(input)? {
            Self { socket, zone: None } => Ok(socket.into()),
            _ => Err(serde::de::Error::custom("only a radio's address can name an interface")),
        }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bare = text.trim().trim_end_matches('/');
        let bare = ["udp://", "tcp://"].iter().find_map(|scheme| bare.strip_prefix(scheme)).unwrap_or(bare);
        if let Ok(socket) = bare.parse() {
            return Ok(Self { socket, zone: None });
        }
        let invalid = |advice| format!("invalid socket address {text:?}: {advice}");
        let (host, port) = bare.rsplit_once(':').ok_or_else(|| invalid("add a port, as in 192.168.7.2:4556"))?;
        let (host, zone) = match host.strip_suffix(']').and_then(|host| host.split_once('%')) {
            Some((ip, zone)) => (format!("{ip}]"), Some(zone.to_owned())),
            None if host.eq_ignore_ascii_case("localhost") => ("127.0.0.1".into(), None),
            None if matches!(host, "" | "*") => ("0.0.0.0".into(), None),
            None => (host.into(), None),
        };
        let socket = format!("{host}:{port}").parse().map_err(|_| match () {
            () if host.contains(':') => invalid("write IPv6 in brackets, with a port, as in [fd00::2]:4556"),
            () if port.parse::<u16>().is_err() => invalid("a port is a number up to 65535"),
            () if host.contains('/') => invalid("leave out the prefix length"),
            () if host.contains(char::is_alphabetic) => invalid("names are not looked up, so give its IP address"),
            () => invalid("IPv4 has four numbers up to 255, without leading zeros"),
        })?;
        Ok(Self { socket, zone })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.zone {
            Some(zone) => write!(f, "[{}%{zone}]:{}", self.socket.ip(), self.socket.port()),
            None => self.socket.fmt(f),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_as_typed_or_its_mistake_is_named() {
        for (typed, expected) in [
            (" udp://192.168.7.2:4556/ ", "192.168.7.2:4556"),
            ("localhost:7400", "127.0.0.1:7400"),
            (":4556", "0.0.0.0:4556"),
            ("[FE80::0001%wlan0]:4556", "[fe80::1%wlan0]:4556"),
            ("[fe80::1%3]:4556", "[fe80::1%3]:4556"),
        ] {
            assert_eq!(typed.parse::<Address>().unwrap().to_string(), expected);
        }
        for (typed, advice) in [
            ("192.168.7.2", "add a port"),
            ("fd00::2:4556", "brackets"),
            ("192.168.7.2:70000", "65535"),
            ("192.168.7.2/24:4556", "prefix"),
            ("post.local:4556", "names"),
            ("192.168.007.010:4556", "leading zeros"),
        ] {
            assert!(typed.parse::<Address>().unwrap_err().contains(advice), "{typed}");
        }
    }
}
