# A sensor sealed for keys that its post had not been given

**Found by** the tester of the operator's tools, a model, on real processes. **It is open.**

**How it showed.** A post and a sensor were rotated at one sitting, and the sensor got its credentials first. None of its readings or alerts arrived until the post had its own.

**Cause.** Credentials list every generation that the authority has issued, and a source made its tags with the newest that it knew. The joint key had the same fault.

**Tried and undone** (`experiments/oldest-key-in-force.patch`). A source uses the oldest key of a post that is neither revoked nor older than an announced one (`Keyring::choose_key`). So a new node does as the nodes in the field do.
Credentials now also have the certificates of earlier joint keys.

| idea | why not |
| --- | --- |
| Leave new generations out of credentials | The authority never learns when they are installed. |
| Fall back after a refusal | A relay or carrier brings none back, and would keep its copy. |

That bred [a worse bug](new-nodes-seal-for-a-revoked-key.md). Untried: use the oldest key only on a disk that has run under the node's earlier credentials, and so would have heard the decrees.

**Tests,** expected to fail: `a_source_may_get_its_posts_next_certificate_before_the_post_has_those_keys`, and the script of this name.
