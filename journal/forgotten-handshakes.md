# A handshake that one end has forgotten

**The problem.** After [the changes for copy pressure](copy-pressure-accounted.md), overload seed 2000007010 no longer recovered. Its 300 nodes receive only 300 datagrams a second between them for 30 s.
We turned off, one at a time, the five new rules that can act in a mesh with no carriers. The seed passed only when a post's greetings waited for its governor again. At seven timings, it failed twice with that rule and never without.

**The cause was older than the rule.** Post 2 finished a handshake with sensor 32 at 17.6 s. Its first frames were lost, so the sensor dropped its answer, and with it the session.
The post's radio was so strained by then that probes went 10 s apart. It gives a new meeting twelve probes, so it set itself 120 s to give up.
From 32 s the channel was clear, and the sensor called about every second. The post took each call for a late one, and went on sending probes that the sensor could not read. They met at 139.5 s.
The new rule probably makes this likelier by letting a post finish handshakes in the worst of an overload. Any node can reach the same state through loss alone.

**The mend.** A node that holds an answer makes no calls. So a call that comes more than 3 s after the handshake, while the meeting is still not up, shows that the answer is gone. The meeting ends, and a new handshake begins at once.
A meeting that is up is treated as before.

| option | longest wait of a reading on 2000007010 | at its other bad timing |
| --- | --- | --- |
| no change | 141 s | 144 s |
| a post's greetings wait for its governor | 68 s | 59 s |
| all the changes for copy pressure taken out | 53 s | 55 s |
| **a new handshake at once** | 52 s | 51 s |

The first 30 s of each are the overload. Taking the rule out would have left the deadlock for another seed to find.
Of 40 overload seeds from 2377000000, which had not been played before, only 2377000023 failed, both on 309daa0b and with the mend. It is a slow crowd.

**Slow radios are left as they were.** The mend first applied to them too. In seven runs of three slow crowds, the longest wait then rose six times, by 15 to 36 s from 307 to 328 s, and fell once, by 8 s.
We suppose that a dead meeting there serves as a pause between handshakes that the channel cannot afford. So on a radio whose frames take over 15 ms, such a pair can still stay apart for two minutes.

## What each rule for copy pressure does by itself

Each figure is from the rule's test, in `crates/link/tests/link` or `crates/lab/tests/promises/live_paths.rs`.

| rule | without it | with it |
| --- | --- | --- |
| a post keeps a tenth of the time | behind queues it sends 0.4% of the time, and meets 4 of 70 callers in a minute | 9.7%, and all 70 |
| its greetings pass its governor | it meets 90% of them in 10.5 s | 5.7 s |
| fewer marks in a crowd | 169 marks as 20 drones come by | 49 |
| acknowledgements wait longer among busy carriers | 0.4 s | 1 s, with no probe |
| a rush begins with quiet | the first reading arrives after 0.7 s | after 8 s |

A radio that expects queues, and fresh readings that pass their backlog in a rush, have tests too.
Three rules still have none: leaving aside a range that the post has put off, the 0.2 s for which news of posts waits, and the fewer probes for a fixed peer in a rush.
**What each rule gains by itself on `scenarios/copy-pressure.toml` has not been measured**, so none was taken out.
