# Contacts are solved, not sampled

**Problem.** A scenario gives places and movement; a run needs rows of who hears whom. The obvious compiler steps the
clock and measures distances. It needs a step, and no step suits both the demo, whose passes and jamming bursts last
two or three seconds, and a day of 4,162 nodes. A planner who chose it badly would silently lose the short passes, which
are the ones that test the link layer.

**Choice.** Every kind of movement reduces to straight legs between fixes. On a leg the distance between two nodes is
the root of a quadratic, so entering and leaving range are solved exactly. A fixed node is a track of one fix, and so is
a jammer, so one function of 15 lines serves fixed pairs, passes, meetings of carriers and exposure to jamming. A sweep
over the tracks' bounding boxes picks the pairs. A property test compares it with measuring the distance. A sampling
compiler was not built, so there is no figure for it.

| scenario | contacts | compile and write | peak memory |
| --- | --- | --- | --- |
| `heal-storm` | 3,359 | 0.01 s | 6 MB |
| `fleet` | 286,364 | 0.30 s | 24 MB |
| `fleet-24h` | 1,546,504 | 4.7 s | 102 MB |

(One run each, the dev profile at opt-level 2, on a busy 32-core machine.) The day costs twice as much for each hour,
probably because a carrier that changes sector twice has a box that covers much of the map.

Ridges are the exception: the line of sight of a moving pair is tested once a second, while it is in range, against the
ridges near both. Jammers and partitions then cut the spans, so bursts keep their exact lengths.

**Rounds.** Random waypoints make contact history worthless, and hand-written patrols for 150 carriers are not something
a planner writes. `rounds` deals carriers to posts and gives each a sector to tour. Routes repeat, so history predicts;
every sensor is passed; and dealing again is a shift change in one line.

**Do the scenarios pose their questions?** The floor (flooding with foresight) of their readings, seed 1:

| scenario | have a path when taken | floor p50 | floor p99 | never deliverable |
| --- | --- | --- | --- | --- |
| `fleet` (a sample of the first half) | 39% | 42 s | 1,742 s | 0 |
| `copy-pressure` | 40% | 61 s | 355 s | 0 |
| `misleading-busybodies` | 0 | 499 s | 832 s | 0 |
| `misleading-shift-change` | 0 | 225 s | 509 s | 0 |
| `misleading-full-stores` | 0 | 177 s | 252 s | 0 |

The floor ignores storage, so no scheme can reach it on `misleading-full-stores`.

**What they found.** The first simulated runs broke the 60 s / 30 s promise on `heal-storm`, on `misleading-shift-change`,
and on three of four imports, where any node sends to any other. A search's answer did not always get back to its seeker;
mending that cleared all but two. In those two, carriers held copies and had a path, yet did not send. In the one that
was traced, each copy deferred to the neighbour that gave it, even with the destination in earshot.
