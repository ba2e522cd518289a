# A full post judged no reading

**Found by** the tester of paging, a model.

**How it showed.** A post that only paged, with no application, filled its store with unread readings. A sensor in its earshot then read 300 degrees, and
no alarm came. With a disk that another program had filled, a node's own alert paged nobody either.

**Cause.** Rules and alarms saw only what the inbox had admitted.

| option | verdict |
| --- | --- |
| The post acknowledges what it has judged, if no application has come. | An application that comes later has lost those readings. |
| The post moves unread readings to its folder. | That passes `storage_bytes`, and does not help on a full disk. |
| **The node asks for what it would refuse, shows it to the post, and refuses it.** | Chosen. It is called a *glimpse*. The giver keeps custody, and any release can be the giver. |
| The same, and refuse as `Blocked`, so that givers and full relays go on through their backlog. | Not built. A source leaves blocked pieces out when it judges its trickle, so by my reading it would fill the room that it keeps for its alerts. |

**Fix.** A node takes glimpses while its post asks for them: of alerts at once, and of readings once its application has taken none for 5 s.

**Test.** `paging/full-post-with-no-application-misses-fires.py`, with `DISK=1` too, and `a_full_post_glimpses_a_live_reading_and_delivers_it_once_it_has_room`.

**Cost.** While a post is full and unread, each live reading crosses its last hop once more. No format changes.

**Left.** A giver offers its live readings and the front of its backlog, so the rest of a backlog is not judged until there is room. Nor is a reading of over
2 KiB, or one that waits at a relay or behind it. The two tests `a_full_post_glimpses_a_live_reading_through_a_relay…` are expected to fail.
