//! The post's faults that last. The node's status lists them beside its own.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use embermesh_api::status::FaultStatus;
use embermesh_daemon::Fault;

use crate::picture::Log;
use crate::picture::alarms::Outlet;

/// What can be in trouble.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Folder,
    Writing,
    Pictures,
    Layers,
    History,
    DamagedHistory,
    Record,
    Leftovers(Log),
    Broker,
    Reading(Log),
    Publishing(Log),
    Unheard(Log),
    Acks,
    Rival,
    Claim,
    Sending,
    Replies,
    Tak,
    Webhook,
    Alarms,
    Paging(Outlet),
    Alerts,
}

impl Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Folder => "the post's folder",
            Self::Writing => "writing to the post's folder",
            Self::Pictures => "keeping pictures",
            Self::Layers => "keeping other posts' layers",
            Self::History => "keeping the history of readings",
            Self::DamagedHistory => "the earlier history of readings",
            Self::Record => "saving the MQTT bridge's record",
            Self::Leftovers(Log::Inbox) => "publishing the messages that release 0.4.0 kept for MQTT",
            Self::Leftovers(Log::Reports) => "publishing the reports that release 0.4.0 kept for MQTT",
            Self::Broker => "the MQTT broker",
            Self::Reading(Log::Inbox) => "reading the inbox for MQTT",
            Self::Reading(Log::Reports) => "reading the reports for MQTT",
            Self::Publishing(Log::Inbox) => "publishing messages to MQTT",
            Self::Publishing(Log::Reports) => "publishing reports to MQTT",
            Self::Unheard(Log::Inbox) => "reaching a consumer over MQTT",
            Self::Unheard(Log::Reports) => "reaching a consumer of reports over MQTT",
            Self::Acks => "hearing acknowledgements over MQTT",
            Self::Rival => "holding the MQTT topic",
            Self::Claim => "claiming the MQTT topic",
            Self::Sending => "taking tasks from MQTT",
            Self::Replies => "publishing replies to MQTT",
            Self::Tak => "the feed to TAK",
            Self::Webhook => "the webhook",
            Self::Alarms => "publishing alarms to MQTT",
            Self::Paging(Outlet::Mqtt) => "paging over MQTT",
            Self::Paging(Outlet::Webhook) => "paging by the webhook",
            Self::Alerts => "keeping alerts",
        })
    }
}

/// Clones share one list.
#[derive(Clone, Default)]
pub struct Troubles(Arc<Mutex<BTreeMap<Part, Fault>>>);

impl Troubles {
    pub fn begin(&self, part: Part, cause: impl Display) {
        self.lock().entry(part).or_insert_with(|| Fault::new(part.to_string())).fail(cause);
    }

    pub fn end(&self, part: Part) {
        self.lock().get_mut(&part).map(Fault::clear);
    }

    pub fn has(&self, part: Part) -> bool {
        self.lock().get(&part).and_then(Fault::status).is_some()
    }

    pub fn all(&self) -> Vec<FaultStatus> {
        self.lock().values().filter_map(Fault::status).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Part, Fault>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
