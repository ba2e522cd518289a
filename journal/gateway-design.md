# The gateway is an application with a spool

Since 0.5.0 the spool is only [a cache](gateway-spool-is-a-cache.md) of what the node holds.

## Where it runs

| Option | Why not, or why |
| --- | --- |
| Inside the node's state machine | Every node and every simulation would carry a second protocol, and a stranger's bytes would be parsed in the process that holds custody. |
| An application that holds nothing | The inbox is one log. A peer that is down would block the bundles for every other peer behind it, and fragments would have nowhere to wait. |
| **An application with its own spool** | Chosen. It costs a second sync for each bundle, and `delivered` then means "in the spool". |

The spool is the node's own store crate. Its commits are atomic, so the inbox position is saved with the bundles that it
covers. We assumed that a record could be any length; it is at most 1 MiB, so a bundle spans several.

Sharing the binary is not quite free. With the gateway linked in, the release binary grew from 11.5 to 15.7 MB, and an idle
node's anonymous memory from 568 to 648 kB. That matches its 3,200 more relocations. A second binary would avoid it.

## Telling bundles from messages

A mesh message has no port. A marker in the body would let any sensor send bundles under any source, and would misread
a file that began with the marker. So the sender decides: all that a listed gateway sends is a bundle, and nothing else is.
The price is that a mesh application cannot choose a foreign endpoint for each message; the settings give one for each class.

## Clocks

An exported bundle first had creation time zero, an age block, and a sequence number made from the message's id, so that
exporting a message twice made one bundle. RFC 9171 allows that, and dtn7 forwarded such bundles. But its store expires by
creation time plus lifetime, so with its next hop down for 5 s it deleted 5 of 5. The test had never made it store one.

| Option | Why not, or why |
| --- | --- |
| A fixed early date, and a lifetime that reaches past today | It keeps one identity, but a node that goes by the age block would hold the bundle for decades. |
| Date it as it enters the spool | The spool would no longer know a message that is served twice, and what 0.2.0 spooled would stay undated. |
| **Date it as it leaves, from when it entered the spool** | Chosen. Every sending has the same identity, and the spool's name for it has no clock in it. |

Fragments of one message must agree, so they are dated on entry; a crash in mid-file sends the file afresh under a new
date. If the date has run ahead of a bundle's age by half its lifetime, as when the clock is set late, it is dated anew:
a possible second copy is better than certain deletion.

Ages in the spool run on a clock that counts only while the gateway runs or its machine is suspended, so a jump in the date deletes nothing. Tasks are the exception: they take the larger of that
age and the date's, because running late is worse than being deleted with a report.

## Custody numbers are not stored

CCSDS 734.6 wants counters that survive a restart. We draw a new sequence id at each start and offer everything again, as
the mesh does with epochs. That costs one resend for each crash, and also covers a lost or restored spool, which a stored
counter would not. The layout comes from ION's header and the working group's mailing list; we have not read the book.

## Libraries

`hardy-bpv7` validates bundles and does BPSec, and passes the four vectors of RFC 9173. Three things are ours:

- **A limit check before it.** Its parser allocates for every block, tag and chunk of its input, and sets no bound.
- **Encoding.** A forwarded primary block must keep its source's bytes, and one endpoint has several encodings.
- **TCPCL.** `hardy-tcpclv4` brings a tree of 158 crates against the codec's 76, has no client certificates, and we need the
  last acknowledgement to wait for our own disk.

Two things seen in its source: an invalid-key error carries the key, so we never pass such an error on; and it compares
HMACs with `==`, not in constant time. A peer that can time refusals precisely is a reason to use TLS as well.

TLS uses `ring`, which the links already build. rustls marks that provider deprecated for lack of post-quantum exchange.

## Mistakes found by rereading

- The writer waited for each acknowledgement's sync before doing anything else. A peer that never paused would have got
  no bundles, and so no custody signals.
- Fragments were joined by source and timestamp alone, so a peer allowed only readings could have supplied part of another
  peer's task. The destination is now part of the key.

## Figures

Release build, loopback, a scripted Python peer, 32-core VM with a load average near 180. One run each.

| What | Result |
| --- | --- |
| Idle gateway | 652 kB anonymous, 9.7 MB resident |
| Take 50,000 bundles of 300 bytes, pipelined, synced before acknowledging | 0.60 s |
| The same, one at a time | 1.6 ms each |
| Reopen with 50,000 after `kill -9` | 0.74 s |
| Send them on | 1.4 s; 367 bytes a bundle |
| One bundle of 16.7 MB, in and out | 92 MB resident at the peak |
| 400,000 empty bundles for a peer that is down | 160,111 taken, the rest refused for room; 107 MB at the peak |

The fuzz target ran 11.1 million inputs in 200 s, without a sanitizer, and found nothing.
