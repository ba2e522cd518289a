# Finished errands filled a small store

**Found by** the tester of the core, a model. After about 1,170 errands, a sensor with 128 kB refused alerts for a week. Release 0.5.0 does not.

**Cause.** The work on waiting tasks kept each errand's note for seven more days, with no bound.

**Fix.** Only the 32 that ended last are kept. The oldest of them says how far back the device can vouch, so forgetting needs no note of its own.

**Test.** `a_member_that_has_forgotten_an_errand_among_many_does_not_say_that_it_never_had_it`.

**Cost.** A question about an older errand ends `in_doubt`.
