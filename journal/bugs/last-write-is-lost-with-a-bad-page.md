# The very last write was lost with no report

**Found by** reading, and admitted in the manual. It had been [traded for the card's wear](../one-page-a-commit.md#taking-turns).

**How it showed.** The power failed just after a commit, and the page that it had written went bad. The next start took the commit for a torn one, and dropped an accepted message silently. For the same reason a missing segment could go unnoticed after a cut, and a copy of the segments without `synced` could lack the last commit.

**Cause.** Each commit synced one page, in the log or in `synced`. With that page gone, nothing showed that the commit had ended.

**Fix.** Every commit syncs the log, and then `synced`. The turns are deleted. A start still reads the commit that 0.5.0 may have left only in the note.

**Tests.** `a_power_cut_and_a_bad_page_together_hide_no_commit`, which used to exempt the last, and `the_segments_alone_have_every_commit_after_a_power_cut`.

**Cost.** A small commit makes two syncs and writes two pages, where it made one. So by arithmetic a busy card wears up to twice as fast, and messages that are submitted one at a time are accepted up to half as fast. Neither was measured. A sensor that commits only twice a minute already wrote both pages.

**Tests that changed.** The usual commit is now required to make two syncs. Two tests that counted a node's syncs to count its commits now count those of the log, with the same limits. The test that a running store finds a message in the note went with the turns.

**Measured cost.** 8c097293 and 05228889 ran in turn on an idle machine, so the figures include the other fixes between them. The disk happened to be faster for the second, which may hide some of the cost.

| each of three runs | 0.5.0 | now |
| --- | --- | --- |
| the disk's syncs a second | 4,531; 4,360; 4,258 | 5,455; 4,543; 5,946 |
| single accepts a second | 2,073; 1,972; 1,923 | 1,586; 1,488; 1,739 |
| booked batches, thousands a second | 92; 78; 91 | 70; 63; 79 |
| bytes of whole pages for a lone sensor's reading | 4,096 | 8,192 |
