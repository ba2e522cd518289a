# How the leads on the connectors ended

Models found all of these, most by reading. "Fixed" names its entry, as bugs/NAME.md.

| lead | end |
| --- | --- |
| A wrong clock freezes GeoJSON and TAK | Fixed: post-is-frozen-after-a-clock-correction. |
| A post that is down for an hour repeats an MQTT task | Fixed: a repeat renews its key (`picture/bookings.rs`). |
| A restored folder lets repeated tasks through | Fixed: restored-post-sends-a-task-twice. |
| What one gateway sends another is dropped; fragments go without custody; an export over the peer's limit waits a day | Fixed: custody-taken-then-deleted and export-deleted-when-peer-refuses. |
| A full disk drops the memory of a bundle | Fixed: full-spool-disk-never-drains. |
| Part-joined bundles fill a share; acknowledgements wait behind files | Mended with those, with no test of their own. |
| Status reports go missing on a full spool disk, or after the node loses its disk | Fixed for the disk: status-reports-are-lost-on-a-full-disk. The other is not traced. |
| An old alert gets no TAK marker | Fixed: tak-alert-at-old-position and tak-forgets-a-late-alert-at-restart. |
| Mosquitto's queue, and a consumer that may read nothing | Open, with a proof: broker-loses-what-it-acknowledged. |
| One `in_doubt` after an upgrade from a folder with no rows | Not a bug. Such a folder is the same as a new one, and the answer is true. |
| An acknowledgement ahead of its turn passes the post's copy | Fixed: console-misses-what-passes-by-mqtt. |
| A gateway that restarts behind an oversize file exports again | Fixed: readings-past-a-file-are-exported-again. |
| The repeat of a damaged fragment is dropped | Fixed: lost-fragments-repeat-is-dropped. |
| A lone post drops what comes before its claim | Fixed: mqtt-drops-tasks-before-its-own-claim. |
| Records of exports that went ahead stay in a busy gateway | Mended with gateway-gives-no-receipt-for-what-passes, with no test of its own. |
| A payload just under 64,000 bytes gives way to alerts and is never split | Fixed: nearly-short-transfer-restarts-for-ever. |
| A reading of nearly 64,000 bytes reaches dtn7 in pieces | Not a bug. Its limit includes the headers, and it joins nothing. The manual now says so. |
| A booked task that was refused is passed by another source's | Not a bug, by reading. Its booking lapses, which is on disk, and it is booked again. |
| Tasks from dtn7 came out of order once | Not traced. The gateway keeps the order of arrival, and dtn7 retries in any. |
| A few reports never reached MQTT after the post lost its disk | Not traced. Reports that have no second copy yet are a known loss. |
| A spool or a post's folder that is restored over the present one | A spool: restored-spool-runs-a-task-twice and restored-spool-calls-a-task-failed. A post's folder lost none of 253 messages and repeated 50; tasks and orders that were published again ran once, by the node's keys. |
| A task that is cancelled just as the broker takes it is `delivered`, and left out of a replay | Fixed: replay-leaves-out-a-task-cancelled-too-late. |
| A replay sends one task of an issuer in each round trip, and new ones wait | Open, and only late. A replay is now shorter, and new tasks wait only for its alerts and tasks. |
| An MQTT order that was refused as `unavailable` goes after later tasks if the broker repeats it | Not a bug, by reading. `unavailable` invites a repeat, and tasks run in the order in which the node accepts them. |
| A damaged record leaves tasks out of a replay; a restart during a stuck replay repeats what was done | Gone with killed-broker-loses-what-the-node-let-go. The replay needs no record, and its progress is saved. |
| A task is not looked at again between reading and publishing | Mended, with no test of its own. The round trip that came between is gone, and each wave checks the lifetime. |
| A replay drops an outlived alert | Fixed: replay-drops-an-outlived-alert. |
| A killed broker loses replies | Fixed: killed-broker-loses-a-reply. |
