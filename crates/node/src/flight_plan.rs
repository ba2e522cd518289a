//! Flight plans: a post tells a carrier when it will be in reach of which post.
//!
//! A plan travels as a control message, which its post has signed. It is only a hint to the routing scheme, so no
//! promise depends on its arriving or being true.

use std::time::Duration;

use embermesh_bundle::{NodeId, Wire, wire_struct};
use embermesh_wire::control::Control;

use crate::api::{MAX_PLAN_SPAN, MAX_PLAN_VISITS, Refusal, Visit};
use crate::clock::Stamp;
use crate::core::Core;
use crate::vault::NoteSlot;

#[derive(Clone, Debug)]
pub struct FlightPlan {
    pub published: Stamp,
    visits: Vec<Visit>,
}
wire_struct!(FlightPlan { published, visits });

impl Core {
    pub fn publish_plan(&mut self, carrier: NodeId, visits: Vec<Visit>) -> Result<(), Refusal> {
        if !self.keyring.may_publish_plans(self.me) {
            return Err(Refusal::NotAPlanner);
        }
        self.check_plan(carrier, &visits)?;
        self.keyring.check_device(carrier)?;
        self.source().send_control(carrier, &Control::Plan(visits)).map(|_| ())
    }

    pub fn hear_plan(&mut self, sender: NodeId, visits: Vec<Visit>, published: Stamp) {
        if !self.keyring.may_publish_plans(sender) || self.check_plan(self.me, &visits).is_err() {
            self.counters.rejected += 1;
            return;
        }
        let is_overtaken = self.flight_plan.as_ref().is_some_and(|&(latest, _)| {
            let (this, latest) = self.clock.ages_together(published, latest);
            this.is_surely_older_than(latest)
        });
        if is_overtaken {
            return;
        }
        let plan = FlightPlan { published, visits };
        // With no room it is still followed, until the next restart.
        let permit = self.vault.permit_to_note(plan.to_bytes().len());
        let slot = permit.map(|permit| self.vault.write_note(&permit, &plan)).unwrap_or_default();
        self.follow_plan(&plan, slot);
    }

    pub fn follow_plan(&mut self, plan: &FlightPlan, slot: NoteSlot) {
        if let Some((_, replaced)) = self.flight_plan.replace((plan.published, slot)) {
            self.vault.erase(replaced);
        }
        // Only the upper bound includes the time for which this node has just been switched off.
        let age = Duration::from_millis(self.clock.age(plan.published).most);
        self.scheme.follow_plan(&plan.visits, age, self.clock.now());
    }

    /// A plan does not say which key signed it, so it goes when any of a post's is revoked.
    pub fn drop_plan_if_post(&mut self, revoked: NodeId) {
        if let Some((_, slot)) = self.flight_plan.take_if(|_| self.keyring.is_post(revoked)) {
            self.vault.erase(slot);
            self.scheme.follow_plan(&[], Duration::ZERO, self.clock.now());
        }
    }

    fn check_plan(&self, carrier: NodeId, visits: &[Visit]) -> Result<(), Refusal> {
        let fault_of = |&Visit { post, from_s, until_s }: &Visit| {
            if !self.keyring.is_post(post) {
                Some(format!("node {post} is not a post"))
            } else if until_s <= from_s {
                Some(format!("a visit to post {post} does not end after it begins"))
            } else if u64::from(until_s) > MAX_PLAN_SPAN.as_secs() {
                Some(format!("a visit to post {post} ends more than {} hours ahead", MAX_PLAN_SPAN.as_secs() / 3600))
            } else {
                None
            }
        };
        let fault = if self.keyring.is_post(carrier) {
            Some(format!("node {carrier} is a post, not a carrier"))
        } else if visits.len() > MAX_PLAN_VISITS {
            Some(format!("it has more than {MAX_PLAN_VISITS} visits"))
        } else {
            visits.iter().find_map(fault_of)
        };
        fault.map_or(Ok(()), |fault| Err(Refusal::BadPlan { fault }))
    }
}
