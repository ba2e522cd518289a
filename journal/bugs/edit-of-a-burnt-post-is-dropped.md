# The edit of a burnt post was dropped

**Found by** the model that [first kept both edits](edit-at-a-post-that-was-apart-is-dropped.md), which listed it as a cost.

**How it showed.** Post 2 set a group, told post 3 and burnt. Post 3 then met post 1, which had a later group of that name, and dropped post 2's.

**Cause.** Only the author of the losing edit made the copy.

**Fix.** Every post that sees the clash makes the copy at once, which removes a condition. Seed 9000041057 passes at 80 timings of 80, as it does on 0.6.0, and so do the first 400 seeds of shared pictures.

**Cost.** Several posts can make the same copy, so a large layer may cross more than once. A post that was long away can bring a copy, or a rule, that the edit's author had since replaced.

**Two attempts had failed.** Each passed the test below, and each made the posts of seed 9000041057 disagree more than 30 s after their partition healed.

1. A post that cannot reach the author made the copy at once. Just after a partition heals, that holds for many posts. They disagreed after 31 s.
2. Any post that saw the clash made the copy if none had come within a minute. They disagreed after 51 s, most likely over a late copy that its author had had no reason to make.
   This one is `experiments/others-keep-a-losing-edit.patch`.

The seed was played at one timing only then.

**Test.** `an_edit_that_loses_is_kept_although_its_author_has_burnt`.

**Its twin is open.** A post that runs 0.5.0 drops its own losing edit as soon as it hears of the later one, often before any other post has asked for it. To prevent that, an
upgraded post would have to hold back its rules and tasks until it had fetched all of the other's. Nothing in the exchange tells the releases apart, so every healed
partition would pay for that wait. It was not built. Nor would it help where the later edit comes by way of another old post, as in
`test_the_losing_edit_of_a_post_that_runs_0_5_0_is_kept`, since no upgraded post is running then.
