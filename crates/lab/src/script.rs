//! A workload, indexed for playing it.

use std::borrow::Cow;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId};
use embermesh_workload::{Message, Node, Traffic, Workload};
use rustc_hash::FxHashMap;

use crate::payload::Payload;
use crate::{EventKind, Record};

/// A message's number in the run record.
pub type Msg = u32;

#[derive(Clone)]
pub struct Script {
    pub workload: Workload,
    node_indices: FxHashMap<NodeId, usize>,
    /// For each row of traffic, the number of its first message.
    first_of_row: Vec<Msg>,
    row_of_message: Vec<u32>,
    /// For each node, the rows of traffic that it sends.
    rows_of_node: Vec<Vec<usize>>,
    /// For each node, the messages that it sends with a given body, in the order of those bodies.
    given_of_node: Vec<Vec<Msg>>,
    /// For each group, the message of its first row, and all its messages in order of member.
    groups: FxHashMap<u32, (Msg, Vec<Msg>)>,
    posts: Vec<NodeId>,
    /// By message. It is empty if none is.
    for_any_post: Vec<bool>,
}

impl Script {
    pub fn new(workload: Workload) -> Self {
        let node_indices: FxHashMap<_, _> = workload.nodes.iter().map(|node| node.id).zip(0..).collect();
        let mut rows_of_node = vec![Vec::new(); workload.nodes.len()];
        let (mut first_of_row, mut row_of_message) = (Vec::new(), Vec::new());
        for (index, row) in workload.traffic.iter().enumerate() {
            rows_of_node[node_indices[&row.from]].push(index);
            first_of_row.push(row_of_message.len() as Msg);
            row_of_message.extend(std::iter::repeat_n(index as u32, row.count as usize));
        }
        let mut given_of_node = vec![Vec::new(); workload.nodes.len()];
        for (msg, _) in workload.bodies.iter() {
            given_of_node[node_indices[&workload.traffic[row_of_message[msg] as usize].from]].push(msg as Msg);
        }
        given_of_node.iter_mut().for_each(|given| given.sort_by_key(|&msg| workload.bodies.get(msg as usize)));
        let mut groups = FxHashMap::default();
        for (row, &msg) in workload.traffic.iter().zip(&first_of_row).filter(|(row, _)| row.count > 0) {
            row.group.into_iter().for_each(|group| groups.entry(group).or_insert((msg, Vec::new())).1.push(msg));
        }
        let member_of = |&msg: &Msg| workload.traffic[row_of_message[msg as usize] as usize].to;
        groups.values_mut().for_each(|(_, messages)| messages.sort_by_key(member_of));
        let messages = row_of_message.iter().take_while(|_| workload.is_for_any_post);
        let for_any_post = messages.map(|&row| workload.traffic[row as usize].to == Traffic::BEST_POST).collect();
        Self {
            posts: workload.posts(),
            for_any_post,
            workload,
            node_indices,
            first_of_row,
            row_of_message,
            rows_of_node,
            given_of_node,
            groups,
        }
    }

    /// Where one of the workload's nodes stands in its list.
    pub fn index_of(&self, node: NodeId) -> usize {
        self.node_indices[&node]
    }

    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.node_indices.get(&node).map(|&index| &self.workload.nodes[index])
    }

    /// A workload's task senders and planners are certified as issuers.
    pub fn is_issuer(&self, node: NodeId) -> bool {
        self.rows_of_node[self.index_of(node)].iter().any(|&row| self.workload.traffic[row].kind == Class::Task)
            || self.workload.plans.iter().any(|row| row.by == node)
    }

    pub fn message_count(&self) -> usize {
        self.row_of_message.len()
    }

    pub fn message(&self, msg: Msg) -> Message {
        let row = self.row_of_message[msg as usize] as usize;
        let message = self.workload.traffic[row].message(u64::from(msg - self.first_of_row[row]));
        self.workload.with_given_length(msg as usize, message)
    }

    /// The messages of the group that `msg` belongs to, in order of member. There are none if it belongs to no group.
    pub fn group_of(&self, msg: Msg) -> &[Msg] {
        self.group(msg).map_or(&[], |(_, messages)| messages)
    }

    pub fn first_of_group(&self, msg: Msg) -> Option<Msg> {
        self.group(msg).map(|&(first, _)| first)
    }

    fn group(&self, msg: Msg) -> Option<&(Msg, Vec<Msg>)> {
        self.groups.get(&self.workload.traffic[*self.row_of_message.get(msg as usize)? as usize].group?)
    }

    pub fn posts(&self) -> &[NodeId] {
        &self.posts
    }

    pub fn is_for_any_post(&self, msg: Msg) -> bool {
        self.for_any_post.get(msg as usize) == Some(&true)
    }

    /// The nodes that may deliver a message.
    pub fn destinations_of(&self, msg: Msg) -> &[NodeId] {
        let to = &self.workload.traffic[self.row_of_message[msg as usize] as usize].to;
        if self.is_for_any_post(msg) { &self.posts } else { std::slice::from_ref(to) }
    }

    /// The same messages under the same numbers, with the post that its source chose for each that was for the best.
    /// One for any post is given the first that delivered it, and keeps its [destinations](Self::destinations_of).
    pub fn as_played(&self, record: &Record) -> Cow<'_, Self> {
        if self.workload.traffic.iter().all(|row| row.to != Traffic::BEST_POST) {
            return Cow::Borrowed(self);
        }
        // A message can be delivered though its source's application never heard that it was accepted.
        let nodes_of = |kind| record.events.iter().filter(move |event| event.kind == kind);
        let choices = nodes_of(EventKind::Delivered).chain(nodes_of(EventKind::Chosen));
        let choices = choices.map(|event| (event.msg, event.node));
        let chosen: FxHashMap<_, _> =
            if self.workload.is_for_any_post { choices.rev().collect() } else { choices.collect() };
        let (posts, mut traffic) = (self.workload.posts(), Vec::new());
        for (&row, &first) in self.workload.traffic.iter().zip(&self.first_of_row) {
            if row.to != Traffic::BEST_POST {
                traffic.push(row);
                continue;
            }
            // One that was never accepted stays in line behind the one before it.
            let mut post = *posts.iter().find(|&&post| post != row.from).expect("a workload is checked for one");
            for index in 0..row.count {
                post = chosen.get(&Some(first + index as Msg)).copied().unwrap_or(post);
                match traffic.last_mut().filter(|last| index > 0 && last.to == post) {
                    Some(last) => last.count += 1,
                    None => traffic.push(Traffic { at_s: row.message(index).at_s, to: post, count: 1, ..row }),
                }
            }
        }
        let played = Self::new(Workload { traffic, ..self.workload.clone() });
        Cow::Owned(Self { for_any_post: self.for_any_post.clone(), ..played })
    }

    /// The messages of a group, or of an alert for all posts, have one body, which bears the number of the first.
    pub(crate) fn payload(&self, msg: Msg) -> Payload<'_> {
        if let Some(body) = self.workload.bodies.get(msg as usize) {
            return Payload::Given(body);
        }
        if let Some(first) = self.first_of_group(msg) {
            return Payload::of(self.workload.seed, first);
        }
        let (rows, row) = (&self.workload.traffic, self.row_of_message[msg as usize] as usize);
        let earlier = rows[..=row].windows(2).rev().take_while(|pair| pair[0].is_same_alert(&pair[1])).count();
        Payload::of(self.workload.seed, msg - earlier as Msg * rows[row].count as Msg)
    }

    /// The messages that could be of `flow`, and are given this body.
    pub(crate) fn given<'a>(&'a self, flow: FlowId, body: &'a [u8]) -> impl Iterator<Item = Msg> + 'a {
        let all = self.node_indices.get(&flow.source).map_or(&[][..], |&index| &self.given_of_node[index]);
        let body_of = |msg: Msg| self.workload.bodies.get(msg as usize);
        let from_first = all[all.partition_point(|&msg| body_of(msg) < Some(body))..].iter().copied();
        from_first.take_while(move |&msg| body_of(msg) == Some(body)).filter(move |&msg| {
            let sent = self.message(msg);
            sent.kind == flow.class && [flow.destination, Traffic::BEST_POST].contains(&sent.to)
        })
    }

    /// The message to `node` whose body bears the number `label`.
    pub(crate) fn labelled(&self, label: Msg, node: NodeId) -> Option<Msg> {
        let group = self.group_of(label);
        if let Ok(place) = group.binary_search_by_key(&node, |&msg| self.message(msg).to) {
            return Some(group[place]);
        }
        let rows = &self.workload.traffic[*self.row_of_message.get(label as usize)? as usize..];
        let later = rows.chunk_by(Traffic::is_same_alert).next()?.iter().position(|row| row.to == node);
        Some(label + later.unwrap_or(0) as Msg * rows[0].count as Msg)
    }

    /// The first message of each row that `node` sends.
    pub(crate) fn first_messages(&self, node: NodeId) -> impl Iterator<Item = Msg> {
        let rows = self.rows_of_node[self.index_of(node)].iter();
        rows.filter(|&&row| self.workload.traffic[row].count > 0).map(|&row| self.first_of_row[row])
    }

    pub(crate) fn next_in_row(&self, msg: Msg) -> Option<Msg> {
        (self.row_of_message.get(msg as usize + 1) == Some(&self.row_of_message[msg as usize])).then_some(msg + 1)
    }
}

/// The moment of a workload's time, in a run whose clock started at `zero`. Earlier times give `zero`.
pub fn after(zero: Instant, at_s: f64) -> Instant {
    zero + Duration::from_micros((at_s * 1e6).round() as u64)
}
