# The edit of a burnt post was dropped

**Found by** the model that [first kept both edits](edit-at-a-post-that-was-apart-is-dropped.md), which listed it as a cost.

**How it showed.** Post 2 set a group, told post 3 and burnt. Post 3 then met post 1, which had a later group of that name, and dropped post 2's.

**Cause.** Only the author of the losing edit made the copy.

**Fix.** A post that cannot reach the author makes the copy itself.

**Test.** `an_edit_that_loses_is_kept_although_its_author_has_burnt`.

**Cost.** While the author is away, several posts may each send the same copy of a layer.

**Still open.** A post that runs 0.5.0 drops its own losing edit as soon as it hears of the later one, often before any other post has asked for it. To prevent that, an
upgraded post would have to hold back its rules and tasks until it had fetched all of the other's. Nothing in the exchange tells the releases apart, so every healed
partition would pay for that wait. It was not built.
