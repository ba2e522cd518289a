# A sensor sealed for keys that its post had not been given

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A post and a sensor were rotated at one sitting, and the sensor got its credentials first. None of its readings or alerts arrived until the post had its own.

**Cause.** Credentials list every generation that the authority has issued, and a source made its tags with the newest that it knew. The joint key had the same fault.

**Tried and undone** (01d67fbf). A source uses the oldest key of a post that is neither revoked nor older than an announced one (`Keyring::choose_key`). So a new node does as the nodes in the field do.
Credentials now also have the certificates of earlier joint keys.

| idea | why not |
| --- | --- |
| Leave new generations out of credentials | The authority never learns when they are installed. |
| Fall back after a refusal | A relay or carrier brings none back, and would keep its copy. |

That bred [a worse bug](new-nodes-seal-for-a-revoked-key.md).

**Fix.** The same rule, with a floor: the keys that the node first ran with on this disk (`FirstKeysNote`). So new credentials change nothing in how a node seals for a post, and a new or wiped node takes the newest keys as before. A disk of 0.5.0 counts as new at its first start. A node now always stores the announcement of a post's later keys, even if its credentials list them.

The node's own generation would not do as the sign of an old disk: a node that was enrolled after one rotation and is rotated during the next would go back to the first key.

**Tests.** `a_source_may_get_its_posts_next_certificate_before_the_post_has_those_keys`, `a_refused_source_falls_back_from_a_joint_key_that_is_not_announced`, and the script of this name.

**Cost.** New credentials alone no longer moved a source to a post's new key. That was [a bug](spare-seals-for-a-revoked-key.md), so the rule now applies only after a refusal. By reading, a truck of 0.5.0 that is given new credentials after a joint key's rotation lists a node 0 on its console.

**Still open.** A node whose disk is new in the middle of a rotation. It has the same credentials and disk as one that starts after the rotation, and a wrong guess costs more there. `a_node_may_be_enrolled_in_the_middle_of_its_posts_rotation` is expected to fail.
