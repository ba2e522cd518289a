//! A leaf speaks only with posts, so it is sent only the latest announcement and the latest revocation of each.

use std::collections::BTreeMap;

use embermesh_bundle::NodeId;
use embermesh_link::Lane;
use embermesh_trust::Decree;
use embermesh_wire::Record;

use super::Registrar;

impl Registrar<'_> {
    /// The leaf has said hello with this `digest` of its own. Announcements go first, so that no post is left with no key.
    pub(super) fn update_leaf(&mut self, leaf: NodeId, digest: u64) {
        let mut about_posts = Vec::from_iter(self.decrees.by_key.values().filter(|it| self.concerns_leaves(it)));
        about_posts.sort_by_key(|it| it.ruling.generation());
        let latest = BTreeMap::from_iter(about_posts.into_iter().map(|it| (it.ruling.subject(), Decree::clone(it))));
        if latest.values().fold(digest, |digest, it| digest ^ it.ruling.hash()) != 0 {
            latest
                .into_values()
                .rev()
                .for_each(|it| self.common.tell(leaf, Lane::Urgent, Record::Decree(Box::new(it))));
        }
    }

    /// Passes on a decree that is new here.
    pub(super) fn tell_leaf(&mut self, leaf: NodeId, key: u64) {
        if let Some(decree) = self.decrees.by_key.get(&key).filter(|it| self.concerns_leaves(it)) {
            self.common.tell(leaf, Lane::Urgent, Record::Decree(Box::new(Decree::clone(decree))));
        }
    }

    fn concerns_leaves(&self, decree: &Decree) -> bool {
        let node = decree.ruling.node();
        node != NodeId::ANY_POST && self.common.keyring.is_post(node)
    }
}
