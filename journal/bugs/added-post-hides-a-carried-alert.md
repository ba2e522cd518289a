# An added post hides a carried alert

Found by the tester of the fixes for any post, a model. No release has it.

**How it showed.** A post was added and announced as the manual says. A drone brought it a burnt sensor's alert while the old post was down. Two minutes later the application still had nothing, in 2 runs of 2.
The same happened, in 2 of 2, to a post that had worked with the old one under 0.5.0 and was upgraded while cut off. Under 0.5.0 either whole script takes 5 s.

**Cause.** To mend [a false `expired`](new-post-delivers-what-is-expired.md), an added post waited for an answer from the source or a founding post. A fire can take both.

**Fix.** The wait is undone, and kept in `experiments/added-post-waits-until-known.patch`. Sparing only alerts would not do, since a post's rules raise alerts from readings.
A time limit would delay the alert and still allow the false report.

**Cost.** The false `expired` is open again. Announcing a post first avoids it.

**Test.** `an_added_post_delivers_though_neither_the_source_nor_another_post_is_in_reach`, and the script of this name.
