# A revocation that comes before its announcement leaves a doubt

**Open.** The tester of the operator's tools, a model, found it on real processes. The script of this name is expected to fail. No fix was built.

**How it shows.** A cancelled reading for any post waits for the second post's answer. That post's keys are rotated, and the source hears the revocation 5 s before the announcement. It reports `in_doubt`, and never asks that post.

**Cause.** `Canvass::verdict` gives up a post that has no keys in force, and the message is then awaited no longer.

**What a fix needs.** The report is true when it is made, since a captured post is revoked in the same way. Waiting for an announcement would only move the limit, as a carrier can bring it days later. The message would have to stay awaited after its `in_doubt`, and be asked about again when the post has new keys.
