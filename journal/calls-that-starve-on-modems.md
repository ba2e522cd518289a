# Calls that starve on modems

Two seeds of the fault search lost a message whose source burnt with a second disk in earshot. Each was shrunk, and played at many timings.

## A receiver of urgent bytes never spoke (5000001186)

A declined `Knock` is repeated at once, while its receiver waits for quiet. So a relay that took tasks for 50 s sent no beacon, and the sender's frames drowned those of a post that it could not hear.
A receiver with a beacon or call due now ends the turn, and sends it straight after its reply.

| design | losses at 100 timings |
| --- | --- |
| before | 42 |
| the declined sender waits at random | 17 |
| the receiver speaks at once (chosen) | 0, and 0 at 100 more |
| both | 0 |

Ending the turn while the receiver had an urgent backlog for the same peer cut one direction to 8% of the rate, so that case is left as it was.
A newcomer with no use for a meeting only answers with a beacon, which the sender may still drown.

## Calls to a lossy post held up everything else (5000020230)

- A second post was called only after eight calls in vain, and only once it was heard again. It is now called after four, at once.
- Calls count as urgent, and the next was often due when the back-off ended. A repeated call now goes behind frames for other peers, as a repeated frame does.

With the wipe moved from 54 s to 44 s, 15 of 700 timings lost a reading, and now 2 do. A trial of the first change alone left 6. At 54 s, it was 3 of 1,000 other timings, and is now none.
The case that is kept has the earlier wipe. Calling every kind of neighbour sooner made a valley slower to join, so the first change is only for posts.

The two that remain come from the back-off, which is the radio's and not the peer's. The lossy peer widens it to 5 s, and the good one then gets a try about every 8 s.
One is kept as `lossy-peer-widens-a-modems-back-off`. I first suspected the duty cycle, and the node's wait for a destination that it has called.

## What it costs

On `lora-valley` with bodies, seeds 20001 to 20015 had 1,698 late readings before and 1,629 after. Eight did not change, four gained, and three lost up to 21. Seed 1 went from 51 to 106.
Of 1,000 seeds from 5000300000, five failed before, and four of those still do. No existing test was changed.
