# Judging a link before using it

## The problem

In meshes whose links fade with distance, the neighbour that seems nearest to the post is the furthest one heard, and so the faintest. Short frames cross such a link, so it looked sound until it was given a backlog.
In seed 135 of `light.py`, 44% of the frames' bytes went to links that lose over 60% of full frames. [Learning faster from a link's own tries](budget-on-modems.md#what-failed) had gained nothing. We think that is because the next neighbour to be tried looks clean, and is as faint.

## What was tried

We first gave the nodes the true loss of each link, to see what knowing it was worth. These are 14 fading meshes, of which seven were chosen for being hard. The switches are in [a patch](../experiments/faint-links-and-hidden-crowds.patch).

| | collapse | within 300 s | kB, geometric mean |
| --- | --- | --- | --- |
| before | 6 | 96.7% | 715 |
| shorter frames, by the true loss | 2 | 97.8% | 621 |
| prices, by the true loss | 1 | 99.9% | 536 |
| both | 0 | 99.9% | 526 |
| **prices of up to four times, by what is overheard** | 0 | 99.6% | 591 |
| and shorter frames | 0 | 99.8% | 594 |
| and prices of up to eight times, with calls that also heed a meeting's own price | 1 | 99.2% | 579 |

Calls and frames are numbered, so each node can count how many of a neighbour's it misses, whoever they were for. That costs no airtime, and changes nothing on the wire.
Raw counts are no good, since collisions take up to a third of a clear neighbour's frames. Taking off what the clearest third of the neighbours lose separates them well.
After 100 s of seed 188, nine clear links in ten had an excess fade under 0.94, and nine in ten of those that lose over 80% had one over 1.41.

## A wrong guess

We expected that to leave clear links alone. But in a LoRa valley with no faint link, an overload still raised some prices on all of seven seeds, and `lora::and_soon_after_the_post_is_back` failed. Two rules followed:

- A long streak with no gap bounds the fade, since collisions come and go. That alone did not change the test's seed.
- A link that has stayed clear for 96 datagrams is not judged while the channel is busy. The test passes with that.

That test has little margin either way. On a copy of its mesh without the tasks, the code before this change missed its limit on three seeds of seven.

## What it costs

Each neighbour that is heard takes about 60 more bytes of memory. Overheard headers are not authenticated, so a stranger who transmits can make a link look four times as dear. That cuts no route.

## What is left

Seed 135 has little margin. Its order to 112 sensors along 13 hops at 10% took 790 s, and 460 before the last two rules. Nearly all of it now arrives within five minutes. A carrier's links are not judged, and nor is the direction away from the listener.
