# A second upgrade sets a whole history aside for one old bad page

**Found by** the tester of [the fix that bred it](going-back-and-forth-breaks-the-history.md), a model. That fix's author had foreseen it, but it was not listed.

**How it shows.** A post is upgraded, goes back to 0.5.0, and is upgraded again with one bad page in hours that are over two weeks old. An export of the last seven days then has 99 rows in place of 170.
All 170 are there on 60e85672, with no bad page, or if the post stays on 0.5.0.

**Cause.** The two vantages differ, so `Database::open` runs `FORGET_STALE_CHECKSUMS`. That reads every page of the hours, and the post takes its failure for a write that met damage. 16b145ac spared only the first upgrade.

**Tried and undone.** I let damage undo that step and nothing else (`experiments/history-passes-over-damage-at-an-upgrade.patch`). The script passed. But its tester, a model, showed that one passing read error then
made the stale checksums permanent, so that a sound history's export failed with no fault shown. The old bug at least shows a fault and keeps the file.

**Fix.** No earlier release opens the post's folder any more, so the step is needed once at most. It renames the two columns and adds new ones, which changes only the schema and reads no page of the hours.

**Test.** The script of this name, in which 0.6.0 now makes the first upgrade.
