# Part of a file that nobody will finish

## The problem

One run of the audit, on seed 1, ended with post 1 still owing a file after three minutes on a healed mesh. Its record was lost.
The fault plan was replayed in the simulator instead: the audit's twelve nodes, files and faults, with each fault moved by up to
0.9 s. 36 runs of 1,000 ended that way, and all had the same shape.

1. Post 1 comes back from its outage, and files start toward it along two paths.
2. A relay is paused, or cut off, with part of a file.
3. The file arrives whole by the other path. Its notice releases the source and every relay in earshot.
4. The relays that pinned the notice restart, which empties their boards, and the post returns on an old disk.
5. The first relay sends its part. The post signs for it and waits for the rest, which no longer exists.

The part stayed on the post and on each relay behind it until its lifetime ended, and was asked about every 27 s. Nothing was
lost or delivered twice. `hear_former_self` covers this only if a neighbour still has the notice, and a flow's floor only if the
same start of the source sends another file.

## The options

| option | why not |
| --- | --- |
| The destination drops a part that has stopped growing. | The relay sends it again. And a file that carriers bring over hours would never be finished. |
| Relays drop what the destination has signed for. | The destination's part stays, and it is then the only copy of what a burnt source had sent. |
| The destination asks the source, which answers "I hold none of it". | A source on an old disk says the same of a file that its mirror is still to bring. |
| The source keeps a durable note of each finished file, and answers from that. | It is safe, but costs a note for each flow, two control messages and a path, and fails if the source loses its disk too. |
| **The part is listed as in doubt, and the application says whether it had it.** | Chosen. |

Only the last was built. A stale copy that is whole is already settled this way, the application is the one witness that
outlasts every disk, and nothing new goes on disk or on air: `had` is written to the ledger, whose ordinary notice then clears the
relays. With it, none of the same 1,000 runs leaves anything.

A part is listed only after 20 s without a new piece, so that a file on its way is not listed twice. It is not put into the
ledger's `in_doubt`, because that would tell the keepers to stop sending the rest.

## What is left

An application that never settles doubts keeps the part until its lifetime ends, as it keeps a whole message in doubt. The
part now shows in `in_doubt`, and no longer only as an old debt.

The fault search could not have found this: it excuses whatever is left of a flow whose end has lost a disk.
