# Two stalled posts keep what one could deliver

Found by a model that read the router.

**How it showed.** An alert stayed at a post whose application was down, because the other post held one old reading in doubt.

**Cause.** Nothing goes from one stalled post to another.

**Fix.** A doubt does not stall a post while all others in reach are stalled. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_post_with_a_doubt_takes_what_waits_at_a_post_whose_application_is_down`.
