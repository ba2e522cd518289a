# What other implementations made of the gateway

## dtn7 0.21 (in CI)

It worked on the first run, because its quirks were known from its source: it acknowledges with no flags, so we go by
length; it hangs up after one keepalive interval, so we send at half; and we send no extensions. It acknowledges a
transfer before it parses it, which is the plainest case of why an acknowledgement is not custody.

## tshark 4.0.17 (in CI)

The first check passed with no malformed field, and was weaker than it looked. Counting showed that tshark had decoded
only 71 of the 91 bundles: with `-2` it skipped all 20 that the gateway had pipelined into one TCP segment. One pass decodes
all 91, and the check now requires the count. To see that the filter can fail, we corrupted a capture with `editcap -E 0.02`;
it flagged 5 frames. This version has no dissector for the custody block or signal, so it checks only their framing.

## Hardy c546790c (by hand)

The gateway dialled it, and a mesh application sent to its echo service: a short text, then a file of 1 MB.

| Setting | Result |
| --- | --- |
| Plain TCP | both came back intact |
| TLS, checking its certificate | the same |
| Its transfer limit at 40,000 bytes | the same; it joined our fragments |
| `custody = true` | the same. It has no custody, so the setting is wrong for it: the gateway would resend until expiry |

BPSec was not tried against it, since both ends would run the same library.

## ION

Not run. The newest source that could be had whole was from October 2024, with the release 4.1.3. Its `tcpcli` speaks
version 3 only, and it has no CCSDS 734.6 custody. So custody has met no implementation but our own.

## Crashes (in CI)

8,000 readings pass between two gateways under custody and BPSec while the gateways and their nodes are killed 16 times.
Each arrives once. Kills do not lose unsynced writes, so the tests on the simulated disk cover that: acknowledging before the
sync fails two of them.
