# Changes of keys in the fault search

## The problem

The search had no decrees, so testers found every bug about announcements and revocations by hand.

## The design

From seed 11,000,000,000 a case of another kind gets up to three changes of keys (`lab/src/explore/keys.rs`). A newcomer is announced late, a node or the joint key is rotated, the old keys are revoked, or leaked keys are revoked before there are new ones. All decrees are published again at the heal.
Besides the usual promises, no last copy may be dropped, no relay may hold plain text, and nothing may be served under a key that every node knows to be revoked.

| what it leaves out | why |
| --- | --- |
| The 30 s count from a minute after the heal, and so does a source's duty to accept where the links are fast. | A message rightly waits for its announcement, and the checker cannot see decrees. |
| No revocation comes in a case with a lost disk. | What that disk sealed rightly goes to the quarantine. So the search cannot find bugs/restore-after-a-rotation-strands-live-messages.md. |
| No post is left without keys beside messages for any post. | Those are then rightly in doubt. |
| No fleet has its joint key from a decree alone. | So it cannot find bugs/retry-for-any-post-panics-a-wiped-sensor.md. |

## Wrong guesses

The first draw moved all traffic for a newcomer to just before the heal, so that no refusal lasted. It was simpler to have the application retry what awaits a decree.
The check of last copies took a loss to be noticed at once, though a large case is inspected only in rounds. The check of recovery had never met a cancelled message.
