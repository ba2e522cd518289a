# A post's successor took messages under a key that a rotation had revoked

The rest is mended in 0.5.0 by a [signed list](../list-of-revoked-keys.md).

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Among small sensors, an alert under node 4's old key was delivered.
- **Cause.** Credentials leave a rotation's revocation out, since the authority cannot tell whether it has been published. Small nodes keep most
  revocations unsigned, and cannot pass those on.
- **Fix.** The rotated node keeps its own revocation signed, and [passes it on](wiped-post-never-relearns-a-rotated-key.md). That does not mend
  the tester's case, in which that node is gone.
- **Test.** That entry's. `a_post_that_has_lost_its_disk_learns_from_small_nodes_that_an_absent_ones_key_is_revoked` shows the rest, and is expected
  to fail.
- **Cost.** That entry's.

**Why the rest stays.** No node in reach then has proof. The signatures of 4,162 revocations take twice a 128 kB store. A sensor's unsigned word would
let a captured one shut anybody out. Credentials that revoked every rotated key would destroy the messages of a node whose rotation is unfinished. A
node with a large store passes the revocation on, and the manual says to publish the decrees again at such a post.
