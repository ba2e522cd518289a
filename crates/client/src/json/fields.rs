//! Values that JSON has no type for.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64_simd::STANDARD;
use embermesh_api::Address;
use embermesh_bundle::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

/// Bytes, in standard Base64 with padding.
#[derive(Clone, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode_to_string(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Base64Visitor)
    }
}

struct Base64Visitor;

impl de::Visitor<'_> for Base64Visitor {
    type Value = Base64;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a Base64 string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Base64, E> {
        let advice = "not Base64, which has only A-Z, a-z, 0-9, + and /, and is padded with = to a multiple of four";
        STANDARD.decode_to_vec(text).map(Base64).map_err(|_| E::custom(advice))
    }
}

/// A number of seconds, which may have a fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "f64", try_from = "f64")]
#[schema(value_type = f64)]
pub struct Seconds(pub Duration);

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> Self {
        seconds.0.as_secs_f64()
    }
}

impl TryFrom<f64> for Seconds {
    type Error = String;

    fn try_from(number: f64) -> Result<Self, String> {
        Duration::try_from_secs_f64(number).map(Self).map_err(|_| format!("{number:?} is not a number of seconds"))
    }
}

/// A node's number, `"any_post"` or `"best_post"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct To(pub Address);

const ANY_POST_NAME: &str = "any_post";
const BEST_POST_NAME: &str = "best_post";

impl FromStr for To {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(number @ 1..) => Ok(Self(NodeId(number).into())),
            _ if text == ANY_POST_NAME => Ok(Self(Address::AnyPost)),
            _ if text == BEST_POST_NAME => Ok(Self(Address::BestPost)),
            _ => Err("`to` must be a node number, and those start at 1, or `any_post` or `best_post`"),
        }
    }
}

impl Serialize for To {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Address::Node(node) => node.serialize(serializer),
            Address::AnyPost => serializer.serialize_str(ANY_POST_NAME),
            Address::BestPost => serializer.serialize_str(BEST_POST_NAME),
        }
    }
}

impl<'de> Deserialize<'de> for To {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ToVisitor)
    }
}

struct ToVisitor;

impl de::Visitor<'_> for ToVisitor {
    type Value = To;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a node number, `any_post` or `best_post`")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<To, E> {
        match u32::try_from(number) {
            Ok(number @ 1..) => Ok(To(NodeId(number).into())),
            _ => self.visit_str(&number.to_string()),
        }
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<To, E> {
        text.parse().map_err(E::custom)
    }
}

impl PartialSchema for To {
    fn schema() -> RefOr<Schema> {
        let number = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(1)).maximum(Some(u32::MAX));
        let name = ObjectBuilder::new().schema_type(Type::String).enum_values(Some([ANY_POST_NAME, BEST_POST_NAME]));
        OneOfBuilder::new().item(number).item(name).into()
    }
}

impl ToSchema for To {}
