# Testers' leads about keys and the operator's tools

Testers left these untried. "By reading" means that the code was read again, and nothing was run.

| lead | how it ended |
| --- | --- |
| A node list reads `101,102,103` as one node, and a plan `301 302`. | [Fixed](bugs/several-nodes-read-as-one.md). |
| `plan` takes a carrier that is not enrolled. | [Fixed](bugs/plan-for-a-stranger.md). |
| A repeated `enrol --replace` names no announcement. | [Fixed](bugs/repeated-replace-asks-for-no-announcement.md). |
| The post deletes files that it does not know. | [Fixed](bugs/post-deletes-others-pictures.md). |
| A restored disk passes for current after 22 starts. | [Fixed](bugs/restored-disk-passes-after-22-starts.md). |
| A source counts a mirror under a revoked seal as a second disk. | [Fixed](bugs/stale-seal-replaces-a-good-one.md) for a carrier that had the old seal from elsewhere. The source's own mirror was already given new ones. |
| A source counts a mirror on a revoked node. | Not a bug: `on_one_disk` rises at once, and another is found after the 70 s that any lost mirror is given. `a_source_whose_mirror_is_revoked_counts_it_no_more_and_finds_another` shows it. |
| Credentials carry no revocations; a full store forgets one; decrees are sent from the first; a successor believes its revoked key; a new fleet trusts the old one's keys; a data folder inside an unmounted card; a readable `authority`; damage to both copies of the calendar. | Already mended, each with a test. |
| A refusal for a guessed age spoils the mirror's copy, or rests half an hour in any rotated flow. | Already mended, by reading: a keeper's copy only rests, and for long only if an end has no keys in force. |
| A source that is restored and then rotated loses what its mirror gave back. | Already mended, by reading: [the same code](bugs/wiped-then-rotated-source-drops-backlog.md) serves any piece that came back. |
| Copies on a revoked carrier that is out of earshot are not made up for. | Not a loss, by reading: the source and its mirror keep theirs, as when a carrier crashes. |
| A node that is deployed before a rotated post has its new key seals for that key. | Not a loss, by reading: it keeps what is refused, and sends it again. |
| `lost` is older than the record, in a successor's folder that was moved with its times. | Not a wrong answer, by reading: the folder has no mark, so it counts as lost, or the node waits and says why. |
| A rotation after a `revoke` writes credentials that 0.3.0 refuses; the tools of 0.3.0 drop the column `revoked`. | An old release cannot be mended. Upgrade the authority's machine and a node before changing its keys. |
| A store with no checksum note and no counted damage passes for whole. | Open, by reading. A backup of a running node must miss the segment that holds the note, which is nearly always the newest. A full store may have no such note, so its absence cannot count as a loss. |
| Going back to 0.2.0 on a new folder and upgrading again says "put it back". | Not a loss, by reading: the node refuses to run, and `lost` takes the folder that is there. |
| A post's folder or a spool that is restored over the present one may bring removed rows back. | Open, not tried. |
| `check` as root passes files that the service's user cannot read. | [Fixed](bugs/check-passes-what-the-service-cannot-open.md). |
| A revoked post's flight plan stays in force. | [Fixed](bugs/revoked-posts-plan-stays.md). |
| A successor in a new place is shown where the old node last was. | Open, not tried. It lasts until the successor reports a position. |
| A power cut between the package's two scripts; the units under systemd. | Not tried. |
| A revoked node's own `status` gives no reason for having no neighbours. | Open. Nobody talks to it, so it seldom has the decree. |
| An MQTT post drops what comes before its claim; a lost fragment's repeat; an ended order is called a live repeat. | Fixed: [MQTT](bugs/mqtt-drops-tasks-before-its-own-claim.md), [fragment](bugs/lost-fragments-repeat-is-dropped.md), [order](bugs/ended-order-is-called-a-live-repeat.md). |
| A gateway's payload just under 64,000 bytes is never split; its `Ahead` records stay; a flapping chain; `settles_any`. | Not tried here. Each is a delay or some room, if it is anything. |
| A key that "lasts for an hour" is still known after a night switched off. | The manual now says an hour of running time. A node cannot trust its clock for time off, and forgetting a key early would repeat a message. No test shows it. |
| A stale `adopting` lets a second run of `embermesh-adopt` copy over a store that has run since. | [Fixed](bugs/adoption-resumes-over-a-used-store.md). |
| A stale `lost` is copied with a store, and waives a new card. | Open, not tried. |
| A kill of `init` between its two files leaves a folder that `init` and `enrol` refuse. | Open, by reading. Nothing is enrolled yet, so delete it. |
| A rotation's revocation that comes after a new flight plan drops that plan. | Open, by reading. A plan is only a hint. |
