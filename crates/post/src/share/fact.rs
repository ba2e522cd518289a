//! One thing that all posts should know, and which of two versions of it stands.

use std::time::Duration;

use embermesh_bundle::{Malformed, MessageId, NodeId, Reader, Wire, wire_enum, wire_struct};

use crate::clock::Moment;
use crate::picture::Excerpt;
use crate::picture::alerts::{Acknowledger, Print};
use crate::picture::nodes::Taken;
use crate::picture::tasks::TaskState;

/// Ages leave out the wait in a link's queue, so two events that seem this close may be in either order.
const AGES_AGREE_WITHIN: Duration = Duration::from_secs(3);
/// No two posts' clocks drift apart by one part in so many.
const DRIFT: u32 = 1000;
/// A layer may have 4 MiB as it is given, and its numbers can grow when they are written out again.
const MOST_LAYER_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Alert(Print),
    Acknowledgement(Print),
    Rule(String),
    Group(String),
    Task(MessageId),
    Reading(NodeId),
    Place(NodeId),
    Health(NodeId),
    Alive(NodeId),
    Layer(String),
}
wire_enum!(Key {
    0 => Alert(print), 1 => Acknowledgement(print), 2 => Rule(text), 3 => Group(name), 4 => Task(id),
    5 => Reading(node), 6 => Place(node), 7 => Health(node), 8 => Alive(node), 9 => Layer(name),
});

/// Each is caught up by itself, and the first go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Alerts,
    Commands,
    Nodes,
    Layers,
}
wire_enum!(Topic { 0 => Alerts, 1 => Commands, 2 => Nodes, 3 => Layers });

impl Topic {
    pub const ALL: [Self; 4] = [Self::Alerts, Self::Commands, Self::Nodes, Self::Layers];
}

/// A retirement goes as a rule with these words and its node's number, which a post of 0.6.0 passes on and cannot read.
const RETIRED: &str = "retired ";

impl Key {
    pub fn of_retirement(node: NodeId) -> Self {
        Self::Rule(format!("{RETIRED}{node}"))
    }

    pub fn retired_node(&self) -> Option<NodeId> {
        let Self::Rule(text) = self else { return None };
        text.strip_prefix(RETIRED)?.parse().ok().map(NodeId)
    }

    pub fn topic(&self) -> Topic {
        match self {
            Self::Alert(_) | Self::Acknowledgement(_) => Topic::Alerts,
            Self::Rule(_) | Self::Group(_) | Self::Task(_) => Topic::Commands,
            Self::Reading(_) | Self::Place(_) | Self::Health(_) | Self::Alive(_) => Topic::Nodes,
            Self::Layer(_) => Topic::Layers,
        }
    }

    /// Whether operators replace its value at will.
    pub fn is_edited(&self) -> bool {
        matches!(self, Self::Rule(_) | Self::Group(_) | Self::Layer(_))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Removed,
    /// The key and the moment say it all.
    Present,
    Reading(Said),
    Alert {
        said: Said,
        fix: Option<Fix>,
    },
    Acknowledgement(Option<Acknowledger>),
    Members(Vec<NodeId>),
    Task(Standing),
    Place(Fix),
    Health {
        id: MessageId,
        figures: Vec<u8>,
    },
    Layer(Drawing),
}
wire_enum!(Value {
    0 => Removed, 1 => Present, 2 => Reading(said), 3 => Alert { said, fix }, 4 => Acknowledgement(by),
    5 => Members(nodes), 6 => Task(standing), 7 => Place(fix), 8 => Health { id, figures }, 9 => Layer(drawing),
});

#[derive(Clone, Debug, PartialEq)]
pub struct Said {
    pub id: MessageId,
    pub hops: u8,
    pub body: Excerpt,
}
wire_struct!(Said { id, hops, body });
wire_struct!(Excerpt { bytes, text });
wire_struct!(Acknowledger { post, name });

#[derive(Clone, Debug, PartialEq)]
pub struct Fix {
    /// The bits of the latitude and of the longitude.
    pub degrees: ([u8; 8], [u8; 8]),
    /// From its report to the fact's moment. Absent if it was given at enrolment.
    pub lead_ms: Option<i64>,
    pub given_by: Option<MessageId>,
}
wire_struct!(Fix { degrees, lead_ms, given_by });

/// A task as its issuer knows it. The fact's moment is when it was sent, if that is known.
#[derive(Clone, Debug, PartialEq)]
pub struct Standing {
    pub state: TaskState,
    pub result: Option<String>,
    pub cancelled: bool,
    pub is_dated: bool,
    pub lifetime_ms: Option<u64>,
    pub body: Option<Excerpt>,
}
wire_struct!(Standing { state, result, cancelled, is_dated, lifetime_ms, body });
wire_enum!(TaskState {
    0 => Accepted, 1 => HandedOn, 2 => Overdue, 3 => InDoubt, 4 => Unknown, 5 => Delivered, 6 => Done, 7 => Failed,
    8 => Expired, 9 => Refused, 10 => Held,
});

impl Standing {
    /// An issuer that has lost its folder knows less than it did, and must not undo an outcome.
    fn joined_with(&self, other: &Self) -> Self {
        let finality = |it: &Self| (!it.state.is_open(), it.result.is_some());
        let further = if finality(other) > finality(self) { other } else { self };
        Self {
            cancelled: self.cancelled || other.cancelled,
            is_dated: self.is_dated || other.is_dated,
            lifetime_ms: self.lifetime_ms.or(other.lifetime_ms),
            body: self.body.clone().or_else(|| other.body.clone()),
            ..further.clone()
        }
    }
}

/// A layer's GeoJSON, compressed.
#[derive(Clone, Debug, PartialEq)]
pub struct Drawing {
    pub digest: String,
    packed: Vec<u8>,
}
wire_struct!(Drawing { digest, packed });

impl Drawing {
    pub fn of(content: &[u8]) -> Self {
        Self { digest: blake3::hash(content).to_string(), packed: super::columns::compress(content) }
    }

    pub fn content(&self) -> Option<Vec<u8>> {
        let content = super::columns::expand(&self.packed, MOST_LAYER_BYTES).ok()?;
        (blake3::hash(&content).to_string() == self.digest).then_some(content)
    }
}

/// One start of one post, as the writer of a topic. A post that is restored from a backup thus never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub topic: Topic,
    pub post: NodeId,
    pub start: Start,
}
wire_struct!(Writer { topic, post, start });

/// Drawn at random.
pub type Start = [u8; 4];

#[derive(Clone, Debug, PartialEq)]
pub struct Fact {
    pub key: Key,
    pub value: Value,
    pub writer: Writer,
    /// Rises with each fact of its writer.
    pub number: u64,
    /// Higher than that of the fact which it replaced. It is 0 for what a post knew before posts shared anything.
    pub rank: u64,
    /// When it happened, by this post's clock.
    pub at: Moment,
    /// When this post worked out `at`. Absent if the age that it went by may be wrong.
    pub dated: Option<Moment>,
    /// For an edit, the highest rank of each post's edits that it knowingly replaces.
    pub replaces: Vec<(NodeId, u64)>,
    /// That of its message. See [`Taken`].
    pub prior_age_s: Option<u64>,
    /// The post at which the edit was made, if this one only gives it a higher rank.
    pub author: Option<NodeId>,
    /// Its message may be older than `at` says.
    pub may_be_older: bool,
    /// An alert's, which every post gives it. See [`crate::picture::alerts::Alert::date_s`].
    pub date_s: Option<u32>,
}

impl Wire for Fact {
    fn encode(&self, out: &mut Vec<u8>) {
        self.key.encode(out);
        self.value.encode(out);
        ((self.writer, self.number), (self.rank, self.at)).encode(out);
        self.dated.encode(out);
        self.replaces.encode(out);
        ((self.prior_age_s, self.may_be_older), self.author).encode(out);
        self.date_s.inspect(|date_s| date_s.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((key, value), ((writer, number), (rank, at)), (dated, replaces)) =
            (input.get()?, input.get()?, input.get()?);
        // Releases before 0.7.0 saved no more.
        let ((prior_age_s, may_be_older), author) = if input.is_empty() { Default::default() } else { input.get()? };
        let date_s = (!input.is_empty()).then(|| input.get()).transpose()?;
        Ok(Self { key, value, writer, number, rank, at, dated, replaces, prior_age_s, author, may_be_older, date_s })
    }
}

impl Wire for Moment {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(Self)
    }
}

impl Fact {
    /// Every post orders the versions of a fact alike, and so all end with the same one.
    pub fn outranks(&self, other: &Self) -> bool {
        (self.rank, self.writer, self.number) > (other.rank, other.writer, other.number)
    }

    pub fn author(&self) -> NodeId {
        self.author.unwrap_or(self.writer.post)
    }

    pub fn has_replaced(&self, other: &Self) -> bool {
        self.replaces.iter().any(|&(post, rank)| post == other.writer.post && rank >= other.rank)
    }

    /// What an edit that replaces this one knows of.
    pub fn lineage(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.replaces.iter().copied().chain([(self.writer.post, self.rank)])
    }

    /// Whether it only repeats an edit under another name. An operator's own edit outranks all that it replaces.
    pub fn is_a_copy(&self) -> bool {
        self.replaces.iter().any(|&(_, rank)| rank == self.rank)
    }

    /// Whether they are different edits of one thing, and neither was made in knowledge of the other.
    pub fn clashes_with(&self, other: &Self) -> bool {
        let is_ordered = self.writer == other.writer || self.has_replaced(other) || other.has_replaced(self);
        self.key.is_edited() && !is_ordered && self.value != other.value
    }

    /// What to write over this fact, if the `loser` that it outranks knew better.
    ///
    /// Ranks follow the writers' clocks, which may be wrong. Ages do not, but no two posts reckon them quite alike, so they
    /// cannot serve as the order.
    pub fn corrected_by(&self, loser: &Self, are_ages_sure: bool, now: Moment) -> Option<(Value, Moment)> {
        if let (Value::Task(own), Value::Task(other)) = (&self.value, &loser.value) {
            let (joined, at) = (own.joined_with(other), if own.is_dated { self.at } else { loser.at });
            return (joined != *own).then_some((Value::Task(joined), at));
        }
        let is_later = match self.taken().zip(loser.taken()) {
            _ if self.writer == loser.writer || self.has_replaced(loser) || self.key.topic() == Topic::Alerts => false,
            Some((own, other)) if other.surely_follows(own) => true,
            Some((own, other)) if own.id == other.id || own.surely_follows(other) => false,
            // A post of 0.6.0 or earlier would undo a step back to a lower number without end.
            Some((own, other)) if own.prior_age_s.is_none() && own.id.flow == other.id.flow && other.id < own.id => {
                false
            }
            _ => are_ages_sure && loser.at.since(self.at) > AGES_AGREE_WITHIN + now.since(loser.at) / DRIFT,
        };
        is_later.then(|| (loser.value.clone(), loser.at))
    }

    fn taken(&self) -> Option<Taken> {
        let taken = |id| Taken { id, at: self.at, prior_age_s: self.prior_age_s };
        match &self.value {
            Value::Reading(said) => Some(taken(said.id)),
            Value::Place(fix) => fix.given_by.map(taken),
            Value::Health { id, .. } => Some(Taken::on_sending(*id, self.at)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fact_that_0_6_0_saved_is_read_whole() {
        struct Former {
            key: Key,
            value: Value,
            writer: Writer,
            number: u64,
            rank: u64,
            at: Moment,
            dated: Option<Moment>,
            replaces: Vec<(NodeId, u64)>,
        }
        wire_struct!(Former { key, value, writer, number, rank, at, dated, replaces });

        let writer = Writer { topic: Topic::Commands, post: NodeId(1), start: [2; 4] };
        let (key, value, replaces) = (Key::Rule("t > 60".into()), Value::Present, vec![(NodeId(3), 4)]);
        let former = Former { key, value, writer, number: 5, rank: 6, at: Moment(7), dated: Some(Moment(8)), replaces };
        let bytes = former.to_bytes();
        let Former { key, value, writer, number, rank, at, dated, replaces } = former;
        let expected = Fact {
            key,
            value,
            writer,
            number,
            rank,
            at,
            dated,
            replaces,
            prior_age_s: None,
            author: None,
            may_be_older: false,
            date_s: None,
        };
        assert_eq!(Fact::from_bytes(&bytes), Ok(expected));
    }
}
