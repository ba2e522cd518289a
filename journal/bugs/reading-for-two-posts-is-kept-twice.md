# A reading for two posts was kept twice

**Found by** a tester, a model, once. A script now shows it each time: three readings left six rows.

**Cause.** Each post's copy has its own id. A post kept its own, and the other post's as hearsay.

**Fix.** The row of hearsay says what post the reading was for. A reading for another post with the same figures within 10 s is taken for a copy, in
either order of arrival. The post's own readings never count as copies of each other.

**Test.** `a_reading_that_went_to_several_posts_counts_once_and_its_repeat_counts_again`, and the script of this name.

**Cost and limits.** A reading that names its post takes a second look-up. If a sensor sends the same figures to two posts by turns within 10 s, each keeps only its own.
A copy for `any_post` is not matched with one for a number. Rows that are already double stay so.
