//! Each task is signed on the node's thread, so a batch for many devices goes in parts, with the radios served in between.

use std::collections::BTreeMap;

use embermesh_api::{Accepted, Address, Refusal, Reply, Request, Submission};
use embermesh_bundle::Class;

use super::Failure;
use crate::Handle;

const TASKS_A_PART: usize = 256;

/// Like any request, it goes ahead even if its caller leaves.
pub async fn submit(node: Handle, batch: Vec<Submission>) -> Result<Vec<Result<Accepted, Refusal>>, Failure> {
    let lengths = part_lengths(batch.iter().map(|one| (one.envelope.to, one.envelope.class)));
    let in_parts = async move {
        let (mut rest, mut results) = (batch.into_iter(), Vec::new());
        for len in lengths {
            match node.call(Request::Submit(rest.by_ref().take(len).collect())).await? {
                Reply::Submitted(part) => results.extend(part),
                other => return Err(other.into()),
            }
        }
        Ok(results)
    };
    tokio::spawn(in_parts).await.map_err(|_| crate::Unavailable)?
}

/// A refusal holds up the later messages of its destination and class, so those always stay in one part.
fn part_lengths(addresses: impl Iterator<Item = (Address, Class)> + Clone) -> Vec<usize> {
    if addresses.clone().filter(|&(_, class)| class == Class::Task).count() <= TASKS_A_PART {
        return vec![addresses.count()];
    }
    let last_of: BTreeMap<_, usize> = addresses.clone().zip(0..).collect();
    let (mut lengths, mut len, mut tasks, mut joined_until) = (Vec::new(), 0, 0, 0);
    for (index, address @ (_, class)) in addresses.enumerate() {
        if tasks >= TASKS_A_PART && index > joined_until {
            lengths.push(len);
            (len, tasks) = (0, 0);
        }
        (len, tasks) = (len + 1, tasks + usize::from(class == Class::Task));
        joined_until = joined_until.max(last_of[&address]);
    }
    lengths.push(len);
    lengths
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::NodeId;

    use super::*;

    #[test]
    fn only_tasks_for_different_devices_are_parted() {
        let lengths =
            |nodes: Vec<u32>, class| part_lengths(nodes.into_iter().map(move |node| (NodeId(node).into(), class)));
        assert_eq!(lengths((0..600).collect(), Class::Task), [256, 256, 88]);
        assert_eq!(lengths((0..300).chain([7]).chain(300..400).collect(), Class::Task), [301, 100]);
        assert_eq!(lengths(vec![7; 600], Class::Task), [600]);
        assert_eq!(lengths((0..600).collect(), Class::Reading), [600]);
    }
}
