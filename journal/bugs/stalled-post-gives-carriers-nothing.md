# A stalled post gives carriers nothing

Found by the tester of the groups, a model.

**How it showed.** A drone shuttled between a post whose application was dead and a sound one, and carried nothing.

**Cause.** Copies were only for what had no route, and the route to a stalled post counted.

**Fix.** Carriers get copies while only stalled posts are in reach. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_drone_takes_it_from_a_stalled_post_or_from_its_source_to_another_post`.
