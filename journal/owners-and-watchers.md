# One owner, and watchers

## The problem

Whoever read a log acknowledged it. With the MQTT bridge on, `recv --follow` split 1,000 readings with it, 619 and 989, and in
another run missed 8 of 20 fire alerts. The console, which listened in on others' reads, showed nothing when nobody read.

## Who may acknowledge

| option | verdict |
| --- | --- |
| Every named reader must acknowledge before delivery | One forgotten reader stops all receipts and fills the store. |
| A lease that lapses | A slow or crashed application loses its messages to whoever looks next. |
| The owner is whoever holds the latest position | An application that restarts without one could not be told from an intruder. |
| **A name on disk, changed only on purpose** | chosen |

A name alone broke the commonest first hour: try `recv`, then start the application, which is refused. So a plain `recv` is a
stand-in, which any application displaces unless it is following at that moment. A second application is refused, not made a
watcher, since it would run each task again. Only a plain command falls back to watching.

## What watchers are kept

| option | verdict |
| --- | --- |
| A cursor in the node for each watcher | State for each name, a bound on names, and a rule for the dead ones. It would only save room that is spare anyway. |
| A ring in memory | A crash loses just what the console had not saved. |
| A second log with copies of the bodies | Every message is written twice. |
| **Leave the records where they are, and keep the log's notes behind the acknowledged mark** | chosen: no new write |

What is kept counts toward no level of the store, and goes before the store is three quarters full. In
`readers::a_watcher_that_falls_behind_…`, a watched store of 128 kB takes as many of its own messages as an unwatched one, within three.

Two records are new. The owner's name has no other home. The log's history says which start wrote which index; the list in the
marks would not serve, because watchers' starts would push the owner's out of it, and its position would then look like a lost disk's.

Messages in doubt have no entries, so watchers get them from a list in memory that a start rebuilds. Giving them entries would
have moved the owner's positions.

## What has been served

The node remembered only its last page, in memory. A partial acknowledgement, a peek or a restart made it forget, and a task that had
run was reported `expired`. The log is served from the front, so one index says it all.

| option | verdict |
| --- | --- |
| After a restart, take every entry for served | No write, but no task that waited through a restart could ever be called expired. |
| Sync the index before each page | A second sync in every delivery. |
| **Raise it in the commit that the entry needs anyway, and lower it after the page** | chosen: a second sync only for a backlog |

If the application asks again for a served entry after its lifetime, the node cannot know whether it ran. Serving the body would
start a task late, and make `overdue` false. So it comes as `skipped`, on a page whose positions say so, and the position that
comes back decides between `delivered` and `in_doubt`. No state is needed for that.

The node can also crash between that sync and its reply, and a disk looks the same on both sides of a reply. With only the rule above, 5 of
8,000 seeds ended `in_doubt` for a message that was merely caught in a reboot. So a page that was in time when the node stopped is given
again in the first 10 s of the next start. At first that held for tasks too, up to two minutes late, which made `overdue` false. Now a task
ends `in_doubt` where `expired` may be true, and the rest come however long the node was off.

A reader that has closed its connection did get pages in this
way, for up to an hour, so the daemon now tells the node when one leaves.

**A wrong guess.** At first any served entry that looked too old was given up. `ages::a_message_that_is_made_to_lapse_…` showed that a
lying relay could then end a message. Withdrawing it at once, for a sound copy to replace, failed in 34 of 2,000 impolite seeds: a peek took
the entry from under an application that was still at work. It is now withdrawn only when the application presents the position of the page that passed it over.
