# Open: the audit's LoRa mesh delivers under half of its messages

**Found by** the audit's `mixed-lora`. The known issues blamed its restarts.

**Cause.** Its load is more than a duty cycle of 10% carries, with or without a restart. Each branch has three sensors behind one relay, which earns 8.8% of the time.
On a hop, a task takes 214 bytes and its receipt 148, which is 0.73 s with their acknowledgements. A reading takes 89 bytes, or 0.23 s.
The relay must pass 0.13 tasks and 0.27 readings or alerts a second, so it needs 16% of the time before any loss, receipt for a reading, or talk. No schedule keeps the 30 s.

We played the same links and rates in `sim` for half an hour, with sleep, on two seeds. Messages for any post went to the nearer one, and each member's task went by itself.

| load | needs, of what the relay earns | delivered five minutes after the end | the same if all lose power halfway | within five minutes, of those sent in the five after that |
| --- | --- | --- | --- | --- |
| the audit's | 180% | 22% | 16% | 4 to 9% |
| a third | 60% | 58% | 45% | 15 to 20% |
| a sixth | 30% | all | 93 to 100% | 60 to 63% |

**What is a bug.** The second row fits by arithmetic, and does not keep up. In the third, headers, bare frames and reveilles take two thirds of the air. And more load should deliver more than it does here: 319 messages against 275. No fix was tried.

**Test.** `test_the_audit_is_prompt_on_modems` is expected to fail.
