# Owning an inbox once

## The problem

The gateway and the MQTT bridge each read the inbox, presented a record, acknowledged by id and passed a stuck head, with their own code and in slightly different orders.
The fault search played neither, and many of 0.6.0's bugs lay there.

## What was done

`Owner` in `client` has those steps once. A bridge supplies only its calls to the node and the places of its position and record, and the record's file is now behind a trait.
The steps are asynchronous, as the post's `Desk` is, so the search runs them to their end in one poll against a simulated node.

A state machine with explicit inputs and outputs was the other way. It would have turned each step's few lines into states, and both bridges would have needed a driver for it.

`readers::bridges` plays a bridge on these steps. The bridge can crash before or after any call or write, and the node can be copied, restored or lose power between any two calls.
It demands that nothing live is lost, that nothing settled is passed on again, and that no report is false.

## What it found

Of 2,000 seeds, seven failed, for two causes that both bridges had in 0.6.0. Each now has a test of its own.

- **A cancelled message was passed on after it was reported `expired`.** A bridge acknowledged a skipped entry by its id, and did not put it on record. A node that was then
  restored took the record to show that the message was still owed. `settle` now records such entries first.
- **Messages stayed in doubt although the record covered them.** If a restored node first saw the position with which a bridge says what it has only watched, it took the
  plain position that followed for another, older one. It now counts the two as one.

One more seed, 1624, failed for a cause that no release had. A page that was to begin with alerts, and whose other entries had all been passed already, went out empty.
Its position lay beyond an alert at the head, which was then reported delivered although nobody had taken it. Such a page now has its alerts.

## What is not shared

Each bridge still decides for itself what to look for beyond the head, and when. The gateway waits for room in its spool by kind, and the MQTT bridge for consumers by topic.
The search plays a model of that part, with readings and alerts but no tasks. The gateway still falls back on dates to time its tasks.

The webhook does not read the inbox at all. It takes [alarms](alarms.md) from the picture.

## An export that stayed after its receipt

`gateway-under-faults.py` with copies and a second gateway left readings unsettled under load. The shared steps were suspected, but 0.6.0 failed so too, in two runs of three.
The readings had all reached the peer. A later spool had read their receipts, and the restored one submitted them again. A node that has not restarted answers such a repeat
with its outcome and gives no new report, and the gateway ignored that answer. It now takes a final outcome there as it takes a report.
`old-spool-has-missed-a-receipt.py` plays the case in order.
