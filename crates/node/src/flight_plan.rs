//! Flight plans: a post tells a carrier when it will be in reach of which post.
//!
//! A plan travels as a control message, which its post has signed. It is only a hint to the routing scheme, so no
//! promise depends on its arriving or being true.

use std::time::Duration;

use embermesh_api::{MAX_PLAN_SPAN, MAX_PLAN_VISITS, Refusal, Visit};
use embermesh_bundle::{NodeId, Wire, wire_struct};
use embermesh_clock::Stamp;
use embermesh_vault::{Note, NoteSlot};

use crate::common::Common;

#[derive(Clone, Debug)]
pub struct FlightPlan {
    pub published: Stamp,
    visits: Vec<Visit>,
}
wire_struct!(FlightPlan { published, visits });

impl Note for FlightPlan {
    const TAG: u8 = 15;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.published.at)
    }
}

/// When the plan that this carrier follows was published, and its note.
#[derive(Default)]
pub struct Itinerary(Option<(Stamp, NoteSlot)>);

impl Itinerary {
    pub fn hear_plan(&mut self, common: &mut Common, sender: NodeId, visits: Vec<Visit>, published: Stamp) {
        if !common.keyring.may_publish_plans(sender) || check_plan(common, common.me, &visits).is_err() {
            common.counters.rejected += 1;
            return;
        }
        let is_overtaken = self.0.as_ref().is_some_and(|&(latest, _)| {
            let (this, latest) = common.clock.ages_together(published, latest);
            this.is_surely_older_than(latest)
        });
        if is_overtaken {
            return;
        }
        let plan = FlightPlan { published, visits };
        // With no room it is still followed, until the next restart.
        let permit = common.vault.permit_to_note(plan.to_bytes().len());
        let slot = permit.map(|permit| common.vault.write_note(&permit, &plan)).unwrap_or_default();
        self.follow_plan(common, &plan, slot);
    }

    pub fn follow_plan(&mut self, common: &mut Common, plan: &FlightPlan, slot: NoteSlot) {
        if let Some((_, replaced)) = self.0.replace((plan.published, slot)) {
            common.vault.erase(replaced);
        }
        // Only the upper bound includes the time for which this node has just been switched off.
        let age = Duration::from_millis(common.clock.age(plan.published).most);
        common.scheme.follow_plan(&plan.visits, age, common.clock.now());
    }

    /// A plan does not say which key signed it, so it goes when any of a post's is revoked.
    pub fn drop_plan_if_post(&mut self, common: &mut Common, revoked: NodeId) {
        if let Some((_, slot)) = self.0.take_if(|_| common.keyring.is_post(revoked)) {
            common.vault.erase(slot);
            common.scheme.follow_plan(&[], Duration::ZERO, common.clock.now());
        }
    }
}

pub fn check_publishable(common: &Common, carrier: NodeId, visits: &[Visit]) -> Result<(), Refusal> {
    if !common.keyring.may_publish_plans(common.me) {
        return Err(Refusal::NotAPlanner);
    }
    check_plan(common, carrier, visits)?;
    common.keyring.check_device(carrier)
}

fn check_plan(common: &Common, carrier: NodeId, visits: &[Visit]) -> Result<(), Refusal> {
    let fault_of = |&Visit { post, from_s, until_s }: &Visit| {
        // A plan can reach its carrier before a new post's announcement does.
        if !common.keyring.is_post(post) && (carrier != common.me || common.keyring.knows(post)) {
            Some(format!("node {post} is not a post"))
        } else if until_s <= from_s {
            Some(format!("a visit to post {post} does not end after it begins"))
        } else if u64::from(until_s) > MAX_PLAN_SPAN.as_secs() {
            Some(format!("a visit to post {post} ends more than {} hours ahead", MAX_PLAN_SPAN.as_secs() / 3600))
        } else {
            None
        }
    };
    let fault = if common.keyring.is_post(carrier) {
        Some(format!("node {carrier} is a post, not a carrier"))
    } else if visits.len() > MAX_PLAN_VISITS {
        Some(format!("it has more than {MAX_PLAN_VISITS} visits"))
    } else {
        visits.iter().find_map(fault_of)
    };
    fault.map_or(Ok(()), |fault| Err(Refusal::BadPlan { fault }))
}
