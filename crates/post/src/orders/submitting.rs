//! Booking and submitting an order's messages as one group, so that a retry yields the same ones.
//!
//! The node takes a group whole or not at all. One member must not keep an order from the rest, so those that the node
//! names as the cause of a refusal, such as revoked ones, are left out with that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{Accepted, AwaitedFile, Booking, Fingerprint, Group, MAX_LIFETIME, Refusal, Reply, Request};
use embermesh_bundle::NodeId;
use embermesh_daemon::http::Failure;

use super::{Contents, Desk};

pub type ByMember<T> = BTreeMap<NodeId, Result<T, Refusal>>;

/// One try of an order, for some of its members.
pub struct Attempt<'a, D> {
    pub desk: &'a D,
    pub key: &'a String,
    /// As the order has it, whatever is left of its lifetime.
    pub digest: String,
    pub contents: &'a Contents,
    pub lifetime: Duration,
}

impl<D: Desk> Attempt<'_, D> {
    /// Finds each member's booking among those `given` or kept, or makes one and keeps it, for the caller to save.
    pub async fn book(&self, members: &[NodeId], given: &[Booking]) -> Result<ByMember<Booking>, Failure> {
        let given = by_member(given);
        let mut bookings: ByMember<_> = self.desk.with(|picture, now| {
            let find = |&to| Some((to, Ok(given.get(&to).copied().or(picture.bookings.get(&self.key_of(to), now))?)));
            members.iter().filter_map(find).collect()
        });
        // A member that has been refused the file is refused its task too.
        bookings.extend(self.files_for(members).into_iter().filter_map(|(to, file)| Some((to, Err(file.err()?)))));
        let unbooked = members.iter().copied().filter(|member| !bookings.contains_key(member)).collect();
        let (len, body) = (self.contents.body.len() as u64, Fingerprint::of(&self.contents.body));
        let request = |members| Request::BookGroup { group: self.group_of(members), len, body };
        let results = |reply| match reply {
            Reply::Booked(results) => Ok(results.into_iter().map(|it| Ok(it?.for_first_try(true))).collect()),
            other => Err(other.into()),
        };
        bookings.extend(self.call_for(unbooked, request, results).await?);
        self.desk.with(|picture, now| {
            for booking in bookings.values().flatten().map(|booking| booking.for_first_try(false)) {
                picture.bookings.keep(self.key_of(booking.id().flow.destination), booking, now.plus(MAX_LIFETIME));
            }
        });
        Ok(bookings)
    }

    /// If the caller keeps the bookings, a member for which none is `given` is refused, with the reason or as lapsed.
    pub async fn submit(&self, members: &[NodeId], given: Option<&[Booking]>) -> Result<ByMember<Accepted>, Failure> {
        let mut answers = self.submit_once(members, given).await?;
        // A booking that has lapsed was never used, so the message can have another.
        for _ in 1..crate::once::MOST_BOOKINGS {
            let lapsed: Vec<_> =
                members.iter().copied().filter(|to| matches!(answers[to], Err(Refusal::BookingLapsed))).collect();
            if given.is_some() || lapsed.is_empty() {
                break;
            }
            answers.extend(self.submit_once(&lapsed, None).await?);
        }
        Ok(answers)
    }

    /// Writes the answers into the order.
    pub fn record(&self, answers: ByMember<Accepted>) {
        self.desk.with(|picture, now| {
            let Some(order) = picture.groups.orders.edit(self.key) else { return };
            order.ends = order.ends.max(Some(now.plus(self.lifetime.min(MAX_LIFETIME))));
            for &Accepted { id, .. } in answers.values().flatten() {
                picture.tasks.join_order(id, order.number);
                // The order itself now says that this one needs no retry.
                picture.bookings.forget(&self.key_of(id.flow.destination));
            }
            order.members.extend(answers.into_iter().map(|(member, answer)| (member, Some(answer.map(|it| it.id)))));
        });
    }

    async fn submit_once(&self, members: &[NodeId], given: Option<&[Booking]>) -> Result<ByMember<Accepted>, Failure> {
        let mut bookings = self.book(members, given.unwrap_or_default()).await?;
        // Tasks must not wait for a failing folder, and the node's keys cover a retry unless its disk fails too.
        let _ = self.desk.save().await;
        if let Some(given) = given.map(by_member) {
            let unkept = bookings.iter_mut().filter(|(member, booking)| booking.is_ok() && !given.contains_key(member));
            unkept.for_each(|(_, booking)| *booking = Err(Refusal::BookingLapsed));
        }
        let booked = by_member(&Vec::from_iter(bookings.values().flatten().copied()));
        let request = |members: BTreeSet<_>| {
            let bookings = self.desk.with(|picture, _| {
                members.iter().map(|&to| picture.bookings.to_submit(&self.key_of(to), booked[&to])).collect()
            });
            Request::SubmitGroup {
                group: Group { bookings, ..self.group_of(members) },
                body: self.contents.body.clone(),
            }
        };
        let results = |reply| match reply {
            Reply::Submitted(results) => Ok(results),
            other => Err(other.into()),
        };
        let mut answers = self.call_for(booked.keys().copied().collect(), request, results).await?;
        for (&member, refusal) in answers.iter().filter_map(|(member, answer)| Some((member, answer.as_ref().err()?))) {
            // A message that was surely never accepted needs no booking kept.
            if booked[&member].is_first_try() || matches!(refusal, Refusal::BookingLapsed | Refusal::WrongBooking) {
                self.desk.with(|picture, _| picture.bookings.forget(&self.key_of(member)));
            }
        }
        answers.extend(bookings.into_iter().filter_map(|(member, booking)| Some((member, Err(booking.err()?)))));
        Ok(answers)
    }

    /// Makes a request for all of `members`, and again without those that the node names in a refusal.
    async fn call_for<T>(
        &self,
        mut members: BTreeSet<NodeId>,
        request: impl Fn(BTreeSet<NodeId>) -> Request,
        results: impl Fn(Reply) -> Result<Vec<Result<T, Refusal>>, Failure>,
    ) -> Result<ByMember<T>, Failure> {
        let mut answers = ByMember::new();
        while !members.is_empty() {
            match self.desk.call(request(members.clone())).await? {
                Reply::Refused(Refusal::MembersRefused { nodes, refusal }) => {
                    answers.extend(nodes.into_iter().map(|node| (node, Err(*refusal.clone()))));
                }
                Reply::Refused(refusal) => answers.extend(members.iter().map(|&node| (node, Err(refusal.clone())))),
                reply => answers.extend(members.iter().copied().zip(results(reply)?)),
            }
            members.retain(|member| !answers.contains_key(member));
        }
        Ok(answers)
    }

    fn group_of(&self, members: BTreeSet<NodeId>) -> Group {
        let (key, name) = (Some(group_key(self.key, &self.digest)), self.contents.file.clone());
        let files = self.files_for(&members).into_iter().filter_map(|(member, file)| Some((member, file.ok()?)));
        // To run such a task twice is worse than most, so its members remember it even if all bookings are lost.
        let (after, is_errand) = (files.collect(), self.contents.after.is_some());
        Group { key, name, after, is_errand, ..Group::new(members, self.contents.class(), self.lifetime) }
    }

    fn files_for<'m>(&self, members: impl IntoIterator<Item = &'m NodeId>) -> ByMember<AwaitedFile> {
        let Some(file) = &self.contents.after else { return ByMember::new() };
        self.desk.with(|picture, now| {
            members.into_iter().map(|&to| (to, picture.groups.awaited_file(file, to, &picture.tasks, now))).collect()
        })
    }

    fn key_of(&self, member: NodeId) -> String {
        member_key(self.key, &self.digest, member)
    }
}

pub fn by_member(bookings: &[Booking]) -> BTreeMap<NodeId, Booking> {
    bookings.iter().map(|&booking| (booking.id().flow.destination, booking)).collect()
}

/// The node may remember a key for longer than the post remembers its order, so the digest is part of it.
pub fn group_key(order_key: &str, digest: &str) -> String {
    format!("\0order {order_key} {digest}")
}

pub fn member_key(order_key: &str, digest: &str, member: NodeId) -> String {
    Group::key_of_member(&group_key(order_key, digest), member)
}
