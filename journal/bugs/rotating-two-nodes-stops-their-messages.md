# A sensor sealed for keys that its post had not been given

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A post and a sensor were rotated at one sitting, and the sensor got its credentials first. None of its readings or alerts arrived until the post had its own.

**Cause.** Credentials list every generation that the authority has issued, and a source made its tags with the newest that it knew. The joint key had the same fault.

**Fix.** A source uses the oldest key of a post that is neither revoked nor older than an announced one (`Keyring::choose_key`). So a new node does as the nodes in the field do.
Credentials now also have the certificates of earlier joint keys.

| idea | why not |
| --- | --- |
| Leave new generations out of credentials | The authority never learns when they are installed. |
| Fall back after a refusal | A relay or carrier brings none back, and would keep its copy. |

**Tests.** `a_source_may_get_its_posts_next_certificate_before_the_post_has_those_keys`, `a_new_source_uses_the_next_joint_key_only_once_that_is_announced`, and the script of this name.

**Cost.** A node that is enrolled after a finished rotation seals for the old key until it meets a node with the decrees, and then seals again
(`a_node_that_is_enrolled_after_a_rotation_gives_its_mirror_seals_in_force`). If it burns before that, its mirror's copies go to the quarantine, and a captor of the old key can read them.
