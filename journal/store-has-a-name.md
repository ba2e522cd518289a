# A store has a name

**Problem.** Three guesses stood for "these files are one store" or "this card is given up", and each had a known failure.

| guess | failure |
| --- | --- |
| Segments under 2^24 apart are one store's. | Once in 2,000, two stores begin closer, and are merged (K44). |
| A gap is excused if `synced` counts the bytes on both sides. | A slow backup lacks segments that its note counts, and was merged 23 times in 40 (K45). A joined store with retired segments left over was refused for good (K46). |
| A waiver for a dead card ends when the store is read. | With `noatime` it never ends, and the node runs under the next card's mount point (K47). |

[Work on 0.4.0](bugs/backup-over-a-new-store-mixes-two-logs.md) tuned the byte count three times, and each version traded K45 for K46.

**Chosen.** An empty file, `origin-LOW-HIGH`, which never changes and so is in every backup, however slow. Two of them are two stores. New logs begin above 2^37 and old ones began below 2^36, so a
backup with no name is always far from a new store. The byte count is left only for the first opening of a store with no name. The slow backup is merged 0 times in 40, and 0 in 5,000 in the trial.

The waivers are deleted. A listed card is given up by removing its line, which the manual already asked for. `lost` then needs no special content for a successor.

**What failed.** The trial patch refused any gap whose ends were not both near the name. A store's own log makes such a gap: a segment whose records are all still wanted is never compacted, and a small store
with segments of 7 kB passes 2^24 of them after 117 GB. 0.4.0 had excused that by the byte count. So compaction now moves a segment that is 2^22 behind. Without that one line,
`a_store_that_has_run_far_past_its_oldest_records_is_still_one_store` fails with `TwoStores`. The trial's test for K44 only planted a second file; it now builds two stores 1,000 segments apart.

**Not built.** A hash chain through the segments changes the format, and compaction breaks any chain. A name that follows the log would have to be renamed while the node runs.

**Left.** A store that began before 0.5.0, and a backup of another that was taken before 0.5.0, keep the odds of 1 in 2,000. Nothing in that backup names it.

**Tests replaced.** `a_card_that_the_operator_gave_up_is_not_waited_for_again_but_the_next_one_is` demanded the waiver. `a_listed_card_is_given_up_only_by_removing_its_line_and_the_next_one_is_waited_for`
demands the same restarts and the same wait for the next card, with no help from `atime`. `a_gateway_waits_for_a_spool_that_was_moved_to_a_card` moved its spool with `mv spool/*`, which left the hidden draft of a
record that its kill had interrupted, and then took that for a new write. 0.4.0 leaves such a draft in 10 kills of 60. The test now moves every file, and asserts what it did.

## A card that comes late (K48)

The claim was that no design avoids the operator. Half of it holds. A sensor that was backed up and wiped, and one whose store was moved to an unlisted card, see the same files. The first must start unaided,
so the second begins a second store too. No design avoids having two.

It does not follow that a person must join them. A store that is begun on a guess could be kept beside the node's record, where no mount hides it. But draining one and then the other needs a path, and the card's
messages would expire in silence meanwhile. Only a [merger](bugs/late-card-needs-an-operator.md) removes the wait, and that is a risk of second deliveries to mend a stall that is loud and loses nothing. So this is a choice and not a proof,
and its test stays, expected to fail. Listing the card in `/etc/fstab` avoids the case.
