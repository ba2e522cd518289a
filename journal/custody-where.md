# Custody at every hop, or only where the path breaks

## The problem

Custody moves only after the taker has synced. On a live path a reading crosses many relays and is delivered within a
second, so each relay writes and syncs a message that is already safe at the post. Most relays are sensors, whose flash
wears out.

## The two sides

In both, a relay forwards at once, and the giver answers for the message until it hears a custody signal or a notice.

| `--custody` | when a relay syncs and signals |
| --- | --- |
| `every-hop` | at once |
| `at-breaks` (the default) | at once if it has no route; otherwise only if no delivery notice has come within a second |

The difference is one condition in `crates/node/src/relay/signals.rs`.

## Measured

`embermesh sim WORKLOAD --custody SIDE` at 0a8b5be, on seeds that were not tuned on. The judge found nothing broken in
any of the 18 runs. Each cell is `at-breaks` / `every-hop`. Disk figures are `SimDisk::stats()`, summed over the nodes.
The summary does not carry them, so they were printed by one temporary line in `Mesh::finish`. Bytes include the zeros
that files are extended with. A disk that chaos wipes or rolls back is counted only as it is at the end.

| workload, seed | syncs | MB to disk | MB on air | mean wait of readings, s | of tasks, s |
| --- | --- | --- | --- | --- | --- |
| heal-storm 11 | 131,483 / 230,666 | 1,517 / 1,663 | 766 / 769 | 46.2 / 46.3 | 0.31 / 0.32 |
| heal-storm 12 | 127,101 / 223,872 | 1,493 / 1,646 | 743 / 746 | 47.5 / 47.7 | 0.14 / 0.14 |
| heal-storm 13 | 123,510 / 226,715 | 1,649 / 1,866 | 808 / 811 | 47.4 / 47.4 | 0.13 / 0.13 |
| flap 11 | 5,946 / 14,879 | 75 / 105 | 53.9 / 54.2 | 1.56 / 1.59 | 0.98 / 0.97 |
| flap 12 | 5,844 / 14,699 | 75 / 105 | 53.8 / 54.3 | 1.63 / 1.67 | 1.06 / 1.04 |
| flap 13 | 5,867 / 14,735 | 75 / 105 | 53.9 / 54.2 | 1.53 / 1.61 | 1.11 / 1.08 |
| chaos 11 | 51,394 / 73,527 | 130 / 159 | 105 / 109 | 43.9 / 44.3 | 30.0 / 30.1 |
| chaos 12 | 53,673 / 82,437 | 147 / 190 | 108 / 111 | 47.1 / 47.2 | 17.5 / 17.4 |
| chaos 13 | 51,282 / 63,893 | 92 / 100 | 67.8 / 67.4 | 57.4 / 57.4 | 23.8 / 23.8 |

| seeds 11, 12, 13 | `at-breaks` | `every-hop` |
| --- | --- | --- |
| heal-storm: drain, s | 47.7, 41.5, 41.6 | 48.3, 41.5, 42.2 |
| heal-storm: task p99, s | 5.05, 0.82, 0.87 | 4.66, 0.75, 0.93 |
| flap: last file, s | 293, 287, 288 | 293, 290, 291 |
| chaos: readings missed, of 12,335 | 845, 838, 823 | 856, 838, 821 |
| chaos: tasks missed, of 2,000 | 54, 29, 6 | 55, 29, 6 |

## The choice

`at-breaks` needs 20 to 60% fewer syncs and writes 8 to 29% fewer bytes. Waits hardly differ, because neither side makes
forwarding wait for the disk. The risk of `at-breaks` is that a message is on fewer disks for a second. Under chaos it
missed about as many messages as `every-hop` did.

In a storm the saving is mostly the carriers': on seed 11 they made 19,494 syncs against 93,264, and the sensors 78,377
against 102,811.

A simulated commit takes about 1 ms. Slower flash was not tried, and the two sides were not compared on real processes.

## What a reading costs a sensor

Seven nodes, with a 300 B reading every 30 s. The simulated figures are over 240 readings, less a run without traffic.
The last column is `write_bytes` in `/proc/PID/io` over 16 readings under `run`, on ext4, so it counts whole pages.

| a sensor that | syncs | bytes written | page bytes, real disk |
| --- | --- | --- | --- |
| sends along a live path | 1.18 | 1,384 | 4,608 |
| only relays it, `at-breaks` | 0 | 0 | 0 |
| only relays it, `every-hop` | 1.09 | 761 | not measured |
| is alone | 1.05 | 881 | 6,656 |
| is cut off with one neighbour, and mirrors its readings too | 2.10 | 1,620 | 12,544 and 13,568 |

The second row is the strongest reason for the default: a sensor next to a post relays for everything behind it.
