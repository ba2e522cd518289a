//! Whom some words mean: a named group, numbers and ranges, a role or an area, or those who are in several of these.

use std::collections::BTreeSet;

use embermesh_bundle::{NodeId, Role};
use embermesh_daemon::http::Failure;

use super::areas::Area;
use super::unknown;
use crate::picture::Picture;
use crate::picture::nodes::Known;
use crate::{Post, watch};

const MAX_CHARACTERS: usize = 100_000;

fn kind_and_value(term: &str) -> (String, &str) {
    let (kind, value) = term.split_once(':').unwrap_or_default();
    (kind.trim().to_lowercase(), value)
}

impl Post {
    /// A named group comes first, so no name is ever taken for anything else.
    ///
    /// It leaves out the retired.
    pub(crate) async fn recipients(&self, words: &str) -> Result<BTreeSet<NodeId>, Failure> {
        self.in_service(&self.all_meant_by(words).await?)
    }

    pub(super) fn in_service(&self, nodes: &BTreeSet<NodeId>) -> Result<BTreeSet<NodeId>, Failure> {
        let left: BTreeSet<_> = self.with(|picture, _| picture.nodes.in_service(nodes).collect());
        if left.is_empty() { Err(Failure::bad_request("all of those nodes are retired")) } else { Ok(left) }
    }

    pub(crate) async fn all_meant_by(&self, words: &str) -> Result<BTreeSet<NodeId>, Failure> {
        if words.len() > MAX_CHARACTERS {
            return Err(Failure::bad_request("that list is too long; give it as `members`"));
        }
        if let Some(members) = self.with(|picture, _| picture.groups.named(words).cloned()) {
            return Ok(members);
        }
        // A decree that has just been published must count.
        watch::learn_keys(self).await;
        let mut chosen: Option<BTreeSet<NodeId>> = None;
        for term in words.split('&').map(str::trim) {
            let these = self.meant_by(term).await?;
            chosen = Some(chosen.map_or(these.clone(), |others| &others & &these));
        }
        let nobody = || Failure::bad_request(format!("this post knows no node that fits {words:?}"));
        chosen.filter(|members| !members.is_empty()).ok_or_else(nobody)
    }

    async fn meant_by(&self, term: &str) -> Result<BTreeSet<NodeId>, Failure> {
        let (kind, value) = kind_and_value(term);
        match kind.as_str() {
            "role" => {
                let role: Role = value.trim().to_lowercase().parse().map_err(Failure::bad_request)?;
                Ok(self.with(|picture, _| self.those(picture, |known| known.role == Some(role))))
            }
            "area" => {
                let area = Area::find(self, value.trim()).await?;
                let is_there =
                    |known: &Known| known.role != Some(Role::Post) && known.place.is_some_and(|at| area.contains(at));
                Ok(self.with(|picture, _| self.those(picture, is_there)))
            }
            _ => self.with(|picture, _| match self.others_named(picture, term) {
                Some(members) => Ok(members),
                None => self.listed(picture, term).map_or_else(|| self.called(picture, term), Ok),
            }),
        }
    }

    fn called(&self, picture: &Picture, name: &str) -> Result<BTreeSet<NodeId>, Failure> {
        let nodes = self.those(picture, |known| known.name.is_some_and(|it| it.eq_ignore_ascii_case(name)));
        match nodes.len() {
            0 => Err(unknown("group", name)),
            1 => Ok(nodes),
            many => Err(Failure::bad_request(format!("{many} nodes are called {name:?}; give a number"))),
        }
    }

    /// Whether the words mean nodes without naming a group.
    pub(super) fn is_a_selector(&self, picture: &Picture, words: &str) -> bool {
        words.split('&').all(|term| {
            matches!(kind_and_value(term).0.as_str(), "role" | "area") || self.listed(picture, term).is_some()
        })
    }

    /// A group that another post has named may have this one in it.
    pub(super) fn others_named(&self, picture: &Picture, name: &str) -> Option<BTreeSet<NodeId>> {
        Some(picture.groups.named(name)? - &BTreeSet::from([self.me]))
    }

    /// A range has only the nodes that exist, but a number that is given by itself must be one.
    fn listed(&self, picture: &Picture, list: &str) -> Option<BTreeSet<NodeId>> {
        // `1,040` is more likely one number than two.
        let number = |digits: &str| digits.parse().ok().filter(|_| !digits.starts_with(['0', '+'])).map(NodeId);
        let (all, mut members) = (self.those(picture, |_| true), BTreeSet::new());
        for item in list.split([',', ';', ' ']).filter(|item| !item.is_empty()) {
            match item.split_once('-') {
                Some((first, last)) => {
                    members.extend(all.range(Some(number(first)?..=number(last)?).filter(|range| !range.is_empty())?));
                }
                None => _ = members.insert(number(item)?),
            }
        }
        Some(members)
    }

    fn those(&self, picture: &Picture, fits: impl Fn(&Known) -> bool) -> BTreeSet<NodeId> {
        let others = picture.nodes.all().filter(|known| known.node != self.me && known.has_keys);
        others.filter(fits).map(|known| known.node).collect()
    }
}
