# A task stayed at an old relay of a device that went back

**Found by** the tester of the store, a model. It is what [the first fix](tasks-never-reach-a-device-that-went-back.md) left.

**Cause.** A relay of 0.4.0 or 0.5.0 keeps a coded copy that the device refuses, and takes the source's plain one for a duplicate.

**Fix** (`relay/going_back.rs`). Those relays do drop their copies for as long as they hold a signed cancellation. So after 20 s of silence on a live route, the source sends a *recall*:
a cancellation that lives for 8 s, with an odd extension for which every release refuses it as the destination. Once it has expired, the source sends the pieces afresh. Each further wait is as long as the message is old.

**Wrong guess.** The first account says that a source cannot recall a copy. It looked only at how a relay replaces one.

**Tests.** `a_source_recalls_the_coded_task_that_a_relay_keeps_for_a_device_that_has_gone_back`, `a_recall_that_reaches_its_destination_cancels_nothing`, and the script of this name.

**Cost.** The task takes about 100 s. A mirror on the way drops its copy too, so the source alone has it for 16 s, and longer on a modem. A carrier is too slow to bring a recall.
