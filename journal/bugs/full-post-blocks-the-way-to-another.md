# A full post blocks the way to another

Found by the tester of the groups, a model.

**How it showed.** A file waited in front of a post that was too small for it, on the shortest way to another.

**Cause.** A post wanted room for the whole of any message for any post.

**Fix.** A stalled post relays what does not fit. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_file_passes_through_a_post_that_has_no_room_for_it`.
