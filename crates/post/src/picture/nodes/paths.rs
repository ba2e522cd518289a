//! A node's last path to its post. Each node's health names only its next hop, and the post joins those up.

use embermesh_bundle::{NodeId, Role};

use super::{Known, Nodes};

const MOST_HOPS: usize = 64;

impl Nodes {
    /// The nodes after `node`, up to a post. It ends sooner where a hop is unknown, or where reports of different ages loop.
    pub fn path_of(&self, node: NodeId) -> Vec<Known<'_>> {
        let mut path = Vec::from_iter(self.get(node));
        while let Some(last) = path.last().filter(|last| last.role != Some(Role::Post) && path.len() <= MOST_HOPS)
            && let Some(next) = last.health.and_then(|checkup| self.get(checkup.health.via?))
            && path.iter().all(|hop| hop.node != next.node)
        {
            path.push(next);
        }
        path.into_iter().skip(1).collect()
    }

    /// The likely cause of a node's silence, unless that is the node itself: the last of the silent hops that follow it.
    pub fn silent_on_the_way(&self, node: NodeId, is_silent: impl Fn(&Known) -> bool) -> Option<Known<'_>> {
        self.get(node).filter(&is_silent)?;
        self.path_of(node).into_iter().take_while(is_silent).last()
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::Health;

    use super::*;
    use crate::clock::Moment;

    /// The path of node 5 after these reports, in which node 1 is the post.
    fn path_after(reports: &[(u32, Option<u32>)]) -> Vec<u32> {
        let roles = (1..=5).map(|node| (NodeId(node), if node == 1 { Role::Post } else { Role::Sensor }));
        let mut nodes = Nodes::load(roles, &[], &[]).unwrap();
        for (&(node, via), seq) in reports.iter().zip(0..) {
            let (version, store_percent, backlog, oldest_s, neighbours, gauges) = Default::default();
            let health = Health {
                version,
                store_percent,
                backlog,
                oldest_s,
                neighbours,
                gauges,
                via: via.map(NodeId),
                awake_percent: None,
            };
            nodes.hear_health(format!("{node}-1-reading-00c0ffee1234-{seq}").parse().unwrap(), Moment(seq), &health);
        }
        nodes.path_of(NodeId(5)).iter().map(|hop| hop.node.0).collect()
    }

    #[test]
    fn a_path_is_followed_as_far_as_it_is_known_and_never_round_a_loop() {
        assert_eq!(path_after(&[(5, Some(4)), (4, Some(2)), (2, Some(1))]), [4, 2, 1]);
        assert_eq!(path_after(&[(5, Some(4)), (2, Some(1))]), [4]);
        assert_eq!(path_after(&[(5, Some(4)), (4, Some(3)), (3, Some(5))]), [4, 3]);
    }

    #[test]
    fn a_report_from_after_the_cut_does_not_erase_the_last_path() {
        assert_eq!(path_after(&[(5, Some(4)), (4, Some(1)), (5, None)]), [4, 1]);
    }
}
