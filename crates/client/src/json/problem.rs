use embermesh_api::Refusal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

/// Why a request or one message of a batch failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// For programs.
    #[schema(example = "store_full")]
    pub cause: String,
    /// For people.
    #[schema(example = "the store is at its cap")]
    pub message: String,
    /// Whether the same request can succeed later.
    pub retry: bool,
    /// Figures that go with the cause, such as `limit_bytes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub detail: Option<Value>,
}

impl Problem {
    /// The node's refusal, unless the problem arose in the HTTP interface.
    pub fn refusal(&self) -> Option<Refusal> {
        let tagged = self.detail.as_ref().map_or(json!(self.cause), |detail| json!({ &self.cause: detail }));
        serde_json::from_value(tagged).ok()
    }
}

/// The cause is the variant's name and the detail its fields, so a new refusal needs no code here.
impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let (cause, detail) = match json!(refusal) {
            Value::String(name) => (name, None),
            Value::Object(tagged) => {
                tagged.into_iter().map(|(name, fields)| (name, Some(fields))).next().unwrap_or_default()
            }
            other => unreachable!("serde writes an enum as a string or an object, not {other}"),
        };
        Self { cause, message: refusal.to_string(), retry: refusal.is_temporary(), detail }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_names_its_cause_and_says_whether_to_retry() {
        let expected = json!({ "cause": "store_full", "message": "the store is at its cap", "retry": true });
        assert_eq!(json!(Problem::from(Refusal::StoreFull)), expected);
    }

    #[test]
    fn a_refusal_survives_the_trip_with_its_figures() {
        for refusal in [Refusal::NotAnIssuer, Refusal::TooLarge { limit_bytes: 65_536 }] {
            assert_eq!(Problem::from(refusal.clone()).refusal(), Some(refusal));
        }
    }
}
