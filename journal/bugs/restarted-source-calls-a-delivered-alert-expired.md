# A restarted source called a delivered alert `expired`

**Found by** the tester of the core, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** Post 2 delivered an alert for any post, and post 1 noted its cancellation. The source reported `delivered`, and later restarted or was restored.
When an old copy came back, it reported `expired`.

**Cause.** A source ignores one post's `expired`. But it skipped that step if everything expired in the notice lay below the floor, where a post still remembers a few outcomes.

**Fix.** It ignores those too. The floor then ends the copy, with no further report.

**Twins sought.** The canvass already forgets whatever lies below an answer's floor, and nothing else reports from a post's tally.

**Test.** `a_copy_that_returns_to_its_restarted_source_does_not_expire_on_one_posts_word`.

**Cost.** A source that is restored from before it reported a true `expired` for any post does not repeat that report.
