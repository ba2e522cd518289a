# A post's successor took messages under a key that a rotation had revoked

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Among small sensors, an alert under node 4's old key was delivered.
- **Cause.** Credentials leave a rotation's revocation out, since nobody can tell whether it has been published. Small nodes keep most revocations
  unsigned, and cannot pass those on.
- **Fix.** The rotated node keeps its own revocation signed, and [passes it on](bug-wiped-post-never-relearns-a-rotated-key.md).
- **Test.** That entry's.
- **Cost.** That entry's.

What is left: a post that has met neither that node nor one with a large store lacks the revocation, like any node that a decree has not reached. The
manual says to publish the decrees again there.
