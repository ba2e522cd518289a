//! Which of a workload's nodes one machine runs.

use std::fmt;
use std::str::FromStr;

use embermesh_workload::{Node, Workload};
use serde::{Deserialize, Serialize};

/// Share `number` of `count`, written `2/4`. Nodes are dealt out in turn, so each share gets some of every role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Share {
    pub(crate) number: usize,
    pub(crate) count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    pub(crate) fn nodes(self, workload: &Workload) -> impl Iterator<Item = &Node> {
        workload.nodes.iter().skip(self.number - 1).step_by(self.count)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse =
            |(number, count): (&str, &str)| Some(Self { number: number.parse().ok()?, count: count.parse().ok()? });
        let share = text.split_once('/').and_then(parse).filter(|share| (1..=share.count).contains(&share.number));
        share.ok_or_else(|| format!("{text:?} is not a share; three machines take 1/3, 2/3 and 3/3"))
    }
}

impl From<Share> for String {
    fn from(share: Share) -> Self {
        share.to_string()
    }
}

impl TryFrom<String> for Share {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_within_its_count_is_a_share() {
        assert_eq!("2/3".parse(), Ok(Share { number: 2, count: 3 }));
        for text in ["0/3", "4/3", "1/0", "2", "a/b", ""] {
            assert!(text.parse::<Share>().unwrap_err().contains("1/3, 2/3 and 3/3"), "{text}");
        }
    }
}
