# A replay that stays small

**Problem.** A day of the fleet has 1.5 million contacts and 11.6 million messages. A page that carried them could not
be mailed, and the same page must show two-second jamming bursts in the demo.

**Choice.** The replay is a bounded number of frames (at most 900, and fewer for many nodes or contacts). A link is its
run lengths in frames, a node's backlog one character a frame on a scale of powers of four, and a path its steps. The
JSON is gzipped, and the browser unpacks it with its own `DecompressionStream`. Contacts between two frames are not drawn,
so a longer run is not a larger page. The figures and charts are rendered in Rust from the whole record, and need no script.

| workload | nodes | page | written in | opens in | draws a frame in |
| --- | --- | --- | --- | --- | --- |
| `demo` | 37 | 56 kB | 3 ms | 0.19 s | 5 ms |
| `fleet`, 3 h | 4,162 | 1.14 MB | 0.35 s | 0.52 s | 33 ms |
| `fleet-24h` | 4,162 | 0.90 MB | 3.0 s | 0.45 s | 32 ms |
| `fleet-day`, no places | 4,162 | 1.35 MB | 1.0 s | 0.52 s | 27 ms |

(One run each on a busy machine, headless Chromium without a GPU. The records were synthetic, with deliveries a little
behind the floor.)

**Without places.** The layout fits page distances to distances in the contact graph, against 40 landmarks. The trouble
is that carriers meet everyone, which folds the map. So an edge between nodes that only meet in passing is longer than
one between steady neighbours. Scenarios have true places, which gives a measure: hide them, and correlate drawn with
true distances between fixed nodes.

| length of a passing edge | `fleet` | `demo` | `misleading-shift-change` |
| --- | --- | --- | --- |
| 1 (all edges alike) | 0.16 | 0.42 | 0.36 |
| 5 (the first guess) | 0.70 | 0.99 | 0.58 |
| **10** | 0.73 | 1.00 | 0.45 |
| 20 | 0.68 | 1.00 | 0.53 |

Anything from 5 up will do; 10 is best on the fleet. It is a sketch, and the page says so. Carriers are then drawn amid
the fixed nodes that they hear in each frame, so they still travel.
