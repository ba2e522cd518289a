//! Has TAK delete the markers of alerts that the post has withdrawn.

use std::collections::BTreeMap;

use super::{NOT_KNOWN, Name, PROLOGUE, REPEAT_EVERY};
use crate::clock::{Moment, date, rfc3339};

/// For each marker, when it goes stale by itself, and when its retraction is next due.
#[derive(Default)]
pub struct Retractions(BTreeMap<Name, (Moment, Moment)>);

impl Retractions {
    pub fn add(&mut self, name: Name, stale: Moment) {
        self.0.insert(name, (stale, Moment(0)));
    }

    pub fn retain(&mut self, now: Moment, is_withdrawn: impl Fn(&Name) -> bool) {
        self.0.retain(|name, &mut (stale, _)| now < stale && is_withdrawn(name));
    }

    pub fn handle_new_connection(&mut self) {
        self.0.values_mut().for_each(|(_, due)| *due = Moment(0));
    }

    pub fn next(&mut self, fleet: &str, now: Moment) -> Option<String> {
        let (name, (stale, due)) = self.0.iter_mut().find(|(_, (_, due))| *due <= now)?;
        *due = now.plus(REPEAT_EVERY);
        let (uid, today) = (format!("embermesh-{fleet}-{name}"), date(Default::default()));
        let (time, stale) = (rfc3339(today), rfc3339(today + stale.since(now)));
        Some(format!(
            "{PROLOGUE}<event version=\"2.0\" uid=\"{uid}-withdrawn\" type=\"t-x-d-d\" how=\"m-r\" \
             time=\"{time}\" start=\"{time}\" stale=\"{stale}\">\
             <point lat=\"0\" lon=\"0\" hae=\"{NOT_KNOWN}\" ce=\"{NOT_KNOWN}\" le=\"{NOT_KNOWN}\"/>\
             <detail><link uid=\"{uid}\" relation=\"none\" type=\"none\"/><__forcedelete/></detail></event>"
        ))
    }
}
