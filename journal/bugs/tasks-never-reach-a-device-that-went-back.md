# Tasks never reached a device that went back to 0.4.0

**Found by** the tester of the store, a model, on real processes.

**How it showed.** A device was upgraded, sent a reading, and went back. Its post went on encrypting tasks for it, and none arrived.

**Cause.** Only a refusal as invalid made a source ask for the release and seal again. Release 0.4.0 finds a coded task's signature true, and then refuses it as if its store were full.

**Fix** (`relay/going_back.rs`).

- The node beside the device knows its release from its hello. It disputes the coded pieces that are refused, so the chain is filled afresh from the source. It keeps its copy meanwhile, which may be the last.
- An old relay or a carrier passes no refusal back. So a source also asks once signed pieces have brought no word for 60 s on a live route, or any pieces for an hour. Each further wait is twice as long.
- A source that knows its destination to be old seals again whatever it holds coded, also after a restart.

Only the device's own hello or receipt makes a source stop encrypting, as before.

**Tests.** `a_device_that_has_gone_back_to_an_old_release_is_sent_its_waiting_tasks_plain` had a scripted device that refused as invalid, which is why it passed. It now plays both refusals, at one to three hops. See also `a_source_asks_for_the_release_of_a_silent_device_behind_an_old_relay_or_a_gap`.

**Cost.** In a fleet that 0.4.0 founded, a flow that has waited an hour sends one small question, and gets an answer.

**What is left.** If the relay beside the device runs 0.4.0 or 0.5.0, it keeps the coded copy, and takes the plain one for a duplicate. These ideas were set aside, before [a recall](task-stays-at-an-old-relay-of-a-device-that-went-back.md) mended that.

| idea | why not |
| --- | --- |
| Have the source recall the copy | Those releases replace a copy only on a word from the node that they gave it to, or after a change of keys. |
| Spoil the long form, so that 0.4.0 finds the signature false | Release 0.5.0 signs and checks exactly those bytes, so it would find it false too. |
| Sign coded pieces in a new way, for destinations of 0.6.0 | It would work, but a source must first tell 0.5.0 from 0.6.0, in receipts and on its disk. Not built. |
