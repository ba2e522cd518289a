# A revoked post's flight plan stayed in force

- **Found by** the tester of the operator's tools, by reading, a model.
- **How it showed.** A truck that had the revocation went on telling its neighbours that it would soon reach the post which the plan named, for up to
  48 hours.
- **Cause.** A plan was checked only on arrival. Its note does not say who published it.
- **Fix.** A carrier drops its plan when it first hears that any post's key is revoked.
- **Test.** `a_revoked_posts_flight_plan_is_no_longer_followed`, in `crates/node/src/tests/revocations.rs`.
- **Cost.** Honest plans go too, also at a rotation, and must be published again. Plans are hints, so no message depends on them. Naming the key would
  have taken a new note and a new control message.
