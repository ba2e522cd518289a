# The client interface and enrolment

## Following is a long poll

The position that an application presents is its acknowledgement. A stream of events has no way back, so it would need a
second call to acknowledge and a rule for which of the two wins. A read with `from` and `wait_s` is both, and is safe to
repeat. Bodies are Base64 in JSON, which with its escaping is a tenth of the destination's thread in a backlog. That did
not justify a second, binary format.

## A refused file costs only its headers

A full node may be offered 256 MiB every second. If it answers at once and closes, a client that is still writing sees
a broken pipe and no cause. If it reads the body first, each retry costs the whole file. So a client that sends `Expect:
100-continue`, as ours does, is answered before the body; for any other, the node discards the body for up to 2 s and
then answers.

## Limits, and the one that was missing

The first limits covered what clients send: 4 MiB of JSON, four large requests being read at once, and 128 connections.
With 100 clients each sending a 4 MB batch that is over the limit on messages, a node peaked at 39 MB, and `status` never
took more than 65 ms.

They missed what clients fail to take. 120 connections that asked for an inbox page and never read it grew a post from
62 MB to 524 MB, and without a write timeout they would have stayed. Now a reply that makes no progress for 60 s is
dropped, and eight pages can be under way at once. A page's permit lives inside the reply's buffer, so it is released
when the last byte is written, not when the handler returns.

## The mark must be made only once

An empty data folder means a lost disk, and a marked one means a node that has delivered nothing. The dangerous command
is therefore the ordinary one: running the enrolment list again after a sensor has burnt. If that made a fresh marked
folder, the successor would deliver old tasks a second time. So the fleet's folder records who is enrolled, a repeat
changes nothing, and `--replace` makes a folder with no mark. A copy of a marked folder is the remaining hole, which is
why the guide and `embermesh-adopt` move it.

A data folder that is missing altogether is an error, not a loss: a mistyped path or an unmounted disk would otherwise
start a node that has forgotten what it owes.
