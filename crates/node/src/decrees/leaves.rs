//! A leaf speaks only with posts, so it is sent only the latest announcement and the latest revocation of each.
//! A revocation that has come only on a page of the list is proved with that page.

use std::collections::BTreeMap;

use embermesh_bundle::NodeId;
use embermesh_link::Lane;
use embermesh_trust::{Decree, Generations, Ruling};
use embermesh_wire::Record;

use super::Registrar;

impl Registrar<'_> {
    /// The leaf has said hello with this `digest` of its own. Announcements go first, so that no post is left with no key.
    pub(super) fn update_leaf(&mut self, leaf: NodeId, digest: u64) {
        let latest = self.latest_about_posts();
        let mut rulings = BTreeMap::from_iter(latest.iter().map(|(subject, it)| (*subject, it.ruling.clone())));
        for (node, up_to_generation) in self.only_on_pages().iter() {
            rulings.insert((node, false), Ruling::Revoke { node, up_to_generation });
        }
        if rulings.values().fold(digest, |digest, it| digest ^ it.hash()) != 0 {
            let decrees = Vec::from_iter(latest.into_values().rev().cloned());
            decrees.into_iter().for_each(|it| self.common.tell(leaf, Lane::Urgent, Record::Decree(Box::new(it))));
            self.prove_to_leaf(leaf);
        }
    }

    /// Passes on a decree that is new here.
    pub(super) fn tell_leaf(&mut self, leaf: NodeId, key: u64) {
        if let Some(decree) = self.decrees.by_key.get(&key).filter(|it| self.concerns_leaves(it)) {
            let is_announcement = matches!(decree.ruling, Ruling::Announce(_));
            let revocation = (decree.ruling.node(), false);
            self.common.tell(leaf, Lane::Urgent, Record::Decree(Box::new(Decree::clone(decree))));
            if is_announcement {
                // It was of no concern while its post was unknown.
                let earlier = self.latest_about_posts().get(&revocation).map(|it| Box::new(Decree::clone(it)));
                earlier.into_iter().for_each(|it| self.common.tell(leaf, Lane::Urgent, Record::Decree(it)));
                self.prove_to_leaf(leaf);
            }
        }
    }

    /// Sends the pages that end a post's keys with no decree to show for it.
    pub(super) fn prove_to_leaf(&mut self, leaf: NodeId) {
        let mut unproven = self.only_on_pages();
        for page in self.decrees.list.pages() {
            if unproven.0.extract_if(.., |node, up_to| page.keys.ended.covers(*node, *up_to)).count() > 0 {
                let record = Record::Page { page: Box::new(page.clone()), revoked: Generations::default() };
                self.common.tell(leaf, Lane::Urgent, record);
            }
        }
    }

    fn latest_about_posts(&self) -> BTreeMap<(NodeId, bool), &Decree> {
        let mut about_posts = Vec::from_iter(self.decrees.by_key.values().filter(|it| self.concerns_leaves(it)));
        about_posts.sort_by_key(|it| it.ruling.generation());
        about_posts.into_iter().map(|it| (it.ruling.subject(), &**it)).collect()
    }

    fn only_on_pages(&self) -> Generations {
        let latest = self.latest_about_posts();
        let listed = |post| {
            let ended = self.decrees.list.pages().filter_map(|page| page.keys.ended.0.get(&post).copied()).max()?;
            (latest.get(&(post, false)).map(|it| it.ruling.generation()) < Some(ended)).then_some((post, ended))
        };
        self.common.keyring.posts().into_iter().filter_map(listed).collect()
    }

    fn concerns_leaves(&self, decree: &Decree) -> bool {
        let node = decree.ruling.node();
        node != NodeId::ANY_POST && self.common.keyring.is_post(node)
    }
}
