# Deleting the old engine

## The problem

Modems had two engines. Contention answered each frame, under about a hundred tuned rules, and [rounds](rounds-on-modems.md) serve six times its sensors. Once rounds were the
default, the old engine was 4,900 lines that no deployment should run, behind a trait of 48 methods, a setting, a flag and a variable.

## The options

| option | for | against |
| --- | --- | --- |
| Ship both. | A mesh on which rounds do worse could keep contention. | Every rule of the node must suit both, every test runs twice, and an operator has to choose. Leaves speak only rounds. |
| Keep contention only to meet 0.6.0. | Modems could be upgraded one by one. | The two cannot share a channel well, so a node would have to speak the old engine until its whole valley had changed. |
| **Delete it.** | One mechanism. | A valley changes over together, and the figures below are worse. |

`experiments/contention.patch` puts it back, with the setting.

## What the tests had hidden

The link's tests had a list of 42 that "also ran on rounds". Eleven of them, those of `duty.rs`, built their radios by a constructor that named contention, so they had never run on rounds.
Three tests of sleep chose the old engine by an index. With every test truly on rounds, 20 of 120 failed. Half of those pinned the old datagrams or rules
([the list](loosened-tests.md#the-links-own-tests-moved-to-rounds)). These were faults:

| cause | the principle | before | after |
| --- | --- | --- | --- |
| A task's call was lost, and the turn that would have shown that was one for readings, which the relay was holding back. | Nothing urgent waits for readings, not even its acknowledgement. | The slowest task in a LoRa valley at ten times its load took 39 to 63 s on 8 seeds, and once had not come by the end. | 26 to 41 s. Contention took 11 s on the one seed that was played. |
| A relay at 1% spent all that it earned as a child, since that side is polled first. | Whoever spends first must not take all. | Its children had 945 to 2,835 bytes in two hours. | With the next row, 5,400 to 7,560 on 6 seeds. Alone, one child had 200. |
| A lane that never emptied was the oldest claim for ever. | What has been served queues anew. | 200 bytes against 10,920 | as above |
| A sensor allowed a carrier five of its paces, though one that takes no bookings has told only of its last round. | Allow only for what was promised. | A carrier that left amid a backlog was kept for over 6.5 s. | Under 6.5 s, on 100 seeds. |
| At 250 kbit/s, a short round had room for only nine frames. | A round must be long beside the modems' delay. | 28% of the rate, and 17% under loss | 31% and 18%, and 32% and 19% with a long gap after every fourth burst only. Contention had 33% and 22%. |
| A fixed peer was allowed three of the longest rounds, on any modem. | Count in frames. | A dead one took 9 s to miss at 50 kbit/s. | 5.2 s. Contention took 4 s. |
| A post's task waited for a burst of 11 frames, and for a gap that was only in case of other cells. | Nothing urgent waits for readings. | 0.68 to 0.78 s | 0.39 to 0.51 s, with bursts of 8. A lone backlog has 53% of the rate, and had 57%. |
| A post's rounds left a relay one try in 2 to 5 s, and half of those collided. | The same. | The slowest task above took 20 to 39 s on 8 seeds after other changes, and one had not come. | 14 to 30 s on 20 seeds, 12 of them unused, with the same readings. One is just over 30 s. |
| A parent kept the toil of a meeting that had ended, and gave up the next at its first failure. A child took the turns in which its parent awaited a join for answers. | Evidence belongs to one meeting. | Beside a radio that bars readings, a lossy modem made one late on 11 seeds of 200. A faint one beside a sound radio did on 6 of 80. | 7 and 3. The first mend alone gave 7 and 13, and the second 11 and 2. The rest is an open bug. |

The row of the post's rounds is two changes. Quiet after a task gave 22 to 34 s alone, and prompter tries 24 to 44 s alone.

### What failed

- **Capping the rest that a strained relay takes** was the first guess at the slow task. It changed nothing at all, since no node of that valley ever rests.
- **Replying with a task although another cell has the floor** made the slowest 32 to 48 s. A shorter turn for its acknowledgement, and holding readings for three times as long, changed nothing.
- **Shorter bursts at every parent,** or at a post that ends a chain, cost a chain up to a tenth of its rate. Fewer long gaps on every modem kept a newcomer from a busy LoRa relay.
- **Contention's budget was not put back.** Sensors that flood each other's urgent lanes drown a post that hears them all, which it had prevented. But the node budgets its own talk, and that now
  counts its parent's crowd. On 12 bowls of `light.py` this changed no verdict, and the bytes by -2% to +9%, so real talk was never near the limit.

## The change of a valley

`tests/daemon/test_modem_upgrade.py` upgrades six real nodes from 0.6.0 in three orders, kills each in every stage, and burns one. It replaces the simulator's range of seeds that switched engines.

Half of each engine's frames parse as the other's. The rule for other networks' packets keeps that harmless. In the simulator, a pair on one engine shared a channel with a post and four sensors on the other,
which kept it about a quarter busy. All readings came. These are the pair's longest waits, for the worse of short readings and backlogs:

| radio | rounds beside contention | contention beside rounds | rounds beside another fleet's rounds |
| --- | --- | --- | --- |
| LoRa | 12.8 s | 0.7 s | 1.6 s |
| 50 kbit/s | 6.3 s | 0.8 s | 0.2 s |
| 250 kbit/s | 0.8 s | 0.4 s | 1.5 s |

## What is worse than under contention

| on a calm channel at 50 kbit/s | contention | rounds |
| --- | --- | --- |
| a reading's hop along a chain | 34 ms | 50 ms |
| a record of two frames | 84 ms | 129 ms |
| giving up a dead fixed neighbour | 4.0 s | 5.2 s |
| a reading of 50 bytes and an answer of 50 | 126 bytes | 141 bytes |
