# Attempts at the second copies that are still late

This goes on from [spending and admission](spending-and-admission.md), which left four cases untried. One was [mostly mended](bugs/first-readings-wait-for-their-turn-to-join.md).
[The patch](../experiments/late-copy-switches.patch) has the other attempts, under the names in capitals. None of them was kept.

## Two fires on LoRa

The figure is the shortest time between the fires that a reading survives, in steps of 5 s and at one timing.

| trial | the next hop burns first | the source burns first |
| --- | --- | --- |
| none | 110 s | 80 s |
| no wait for a partner to return (`WAITED=70`) | 110 s | 80 s |
| and a probe after 20 s, with custody good for 40 s (`CHECK=20 CUSTODY=40`) | 50 s | 80 s |

The last row mends only one order of the fires. We did not trace why the other stays at 80 s. On one seed of `lora-valley` it cost 2% more air, and 25 readings were late against 16.
No design closes the gap, since a dead partner looks like an idle one until a probe has gone unanswered. `a_reading_on_lora_outlives_two_fires_that_are_a_minute_apart` is expected to fail.

## A batch behind late frames

The source is told twenty times its radio's real rate, so its window of 20 s takes all 100 readings. The link's own price would put them at 18 s.

| trial | timings of 60 that lose a reading |
| --- | --- |
| none | 23 |
| a window that is shorter by 2 to 200 round trips, and at most by half (`TRIPS`) | 23 |
| a window by the link's price (`PRICED=1`) | 23 |
| both, with 5 round trips | 22 |
| both, with 200, which is half the window on nearly any link | 2 |

We had guessed that late frames would show in the round trip. By the time of the batch they have not. The last row refuses batches that a clean link carries, and fails two tests of `full_air.rs` for that.

## The onset of an overload

The figure is the longest that a reading is on one disk, over four timings, or one for thirty sources.

| trial | 3 sources at 10 kbit/s | 5 at 50 kbit/s | 30 at 250 kbit/s |
| --- | --- | --- | --- |
| none | 37 s | 21 s | 63 s |
| the window is divided among up to 8 neighbours or contenders (`SHARERS=8`) | 37 s | 21 s | 63 s |
| among up to 30, and 1 s of the radio may always wait in place of 4 KiB (`SHARERS=30 LEAST_S=1`) | 20 s | 21 s | 63 s |

Dividing the window gained nothing. The smaller allowance mends the slow channel, but refuses readings that the radio carries, and fails two tests of `full_air.rs` for that.

## The four seeds

In a shrunk 8000044968, the source sent no beacon during a clean contact of 35 s, because it was still calling a post that had left. So we let it seek once two calls have gone unanswered (`SEEK=2`),
and from smaller savings (`PLENTY`, in thousandths of the allowance). The shrunk case then lost at 1 timing of 10, against 5. The whole seeds gained nothing:

| timings of 20 that fail | 5033000703 | 5271000394 | 8000042760 | 8000044968 |
| --- | --- | --- | --- | --- |
| none | 20 | 20 | 17 | 17 |
| `SEEK=2` | | 20 | | 19 |
| with `PLENTY=50`, or `PLENTY=35` | 20 | 20 | 17 | 17 |

Of 400 unused seeds, 81 had a late copy with `SEEK=2`, against 79. The traces show why so little helps at 3 kbit/s and 1%, where a first start has 2.9 s and earns 0.45 s a minute:

- In 8000044968, the only neighbour has spent about 2.6 s on another meeting and its own task before the contact begins. To answer a handshake and take the reading needs about 0.9 s, and it has about as much.
- In 5271000394, the source's handshake and first two frames take 2.1 s, and one answer has to be repeated. Its task needs a third frame.
- In 8000042760, a file of 438 bytes takes the savings, and the talk about its expiry takes the next minutes' earnings.

These are not proofs. Each message would fit if nothing else had been sent, but a node cannot know which of its messages a fire will test.
