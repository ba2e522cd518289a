# One task for 961 sensors on modems

The target for the `order` workload is that the last sensor has the task in 20 s, and the last receipt is back in 45 s.

## Where the time goes

The first guess was that the post's own channel would be the limit. It is not, since 39 hubs share the sensors. The limit is the longest branch behind one hub: up to 60 sensors on a chain of 15 to 25 hops.
Each member cost every link of that chain 244 bytes for its task, 18 for a custody signal, and 182 for its receipt, of which 102 are its certificate. The chain carried about 600 bytes a second in both directions together.
So plain tasks could not meet the target.

## What was tried

Each cell gives the last task and the last receipt, in seconds. Other work landed between the groups of rows, so compare rows only within a group.

| change | seed 2 | seed 3 | seed 4 | seed 5 |
| --- | --- | --- | --- | --- |
| plain tasks | 75, 77 | over 90 | 77, 79 | 74, 77 |
| the body once for each link, so a task takes about 104 bytes | 53, 57 | 56, 64 | 47, 52 | 43, 49 |
| that, and members wait 12 s to acknowledge | 61, 75 | 67, 85 | 61, 76 | 57, 71 |
| the body once, receipts in the normal lane, and later queries | 39, 49 | 49, 63 | 35, 45 | 34, 48 |
| the body once, and one signature for all | 43, 45 | 59, 65 | 41, 45 | 28, 39 |
| | | | | |
| the body once, and custody signals of 3 bytes | 46, 51 | 53, 62 | 50, 52 | 45, 49 |
| and queries wait, and lookups go first | 34, 49 | 51, 59 | 41, 51 | 41, 47 |
| and relays hold receipts | 25, 48 | 42, 58 | 29, 51 | 23, 52 |
| | | | | |
| on the link with bursts: all of that but holding receipts | 25, 32 | 30, 42 | 20, 29 | 26, 32 |
| holding them until 4 s pass with no task, for 15 s at most | 23, 34 | 28, 46 | 14, 30 | 20, 35 |
| that, and one signature for all | 13, 32 | 13, 34 | 10, 27 | 12, 26 |
| holding until 8 s pass, for 20 s at most | 18, 40 | 24, 47 | 14, 34 | 19, 38 |
| **holding for 1 s for each task passed on, and 15 s at most (chosen)** | 17, 37 | 23, 46 | 16, 33 | 19, 37 |

- **Delaying receipts at the members made it worse.** The issuer asked after each, and each answered with a signed notice that its task was pending.
- **The normal lane did not hold receipts back enough,** because the link trades full frames in both directions. The patch is `experiments/receipts-in-the-normal-lane.patch`.
- **Holding for 18 or 20 s made a few receipts miss their 30 s.** On the link without bursts, 15 s did too.
- **Lookups waited behind all the tasks.** Two members that had no route then got their task after 58 s. The gain of sending lookups first was not measured by itself.
- **One signature for all would meet the target with room to spare, and was not built.** The trial simply signed nothing, to find the gain. A real one must bind each member's number and place with a key that the member
  shares with the issuer. Whoever copied a device's keys could then make it run a group's task again, which a signature of its own rules out. A Merkle path would prevent that, but takes about as many bytes as the signature.

The shared body stays encrypted. Sending it in the clear would have saved 16 of the 104 bytes.

## The result

On seeds that were not used above:

| seed | 40001 | 40002 | 40003 | 40004 | 40005 |
| --- | --- | --- | --- | --- | --- |
| before, at 1017b966 | 33.9, 34.9 | 38.8, 40.3 | 46.1, 48.0 | 71.3, 75.5 | 43.2, 45.9 |
| these changes, at 225b7511 | 24.3, 33.3 | 14.8, 32.7 | 16.1, 35.4 | 38.4, 54.2 | 15.3, 34.8 |
| and bursts, at 13149be6 | 13.7, 28.6 | 12.2, 30.4 | 16.2, 34.8 | **21.1**, 40.0 | 17.3, 38.6 |

Seed 40004 misses by a second. In seed 40001, eight readings were late; the first of them were due before the order was sent.

What is left is the receipt's certificate. A link could remember those that it has carried, which would shorten every order but the first.
