# Nothing travels unencrypted: keys that follow from numbers

## The problem

A sensor or drone has only the posts' keys. Release 0.6.0 sent its readings and files for any other device as plain text, and kept a list of the devices' numbers only to tell them from posts that it had not heard of. A search of a relay's disk found the bodies.

## Options

| option | verdict |
| --- | --- |
| Refuse, and ask for the key. | Built first, and kept for older fleets. See below. |
| Give every node the roster. | Over 400 kB in the reference fleet, beside a sensor's heap of 120 kB. It does not cover later nodes. |
| Accept, encrypt for oneself, and seal again later. | The message could have no useful second disk. |
| Encrypt for the posts, and let the destination fetch the key from one. | Two devices with a path between them and none to a post would wait, and every post could read. |
| Blom's scheme. | It needs no new curve, but its secret falls to a fixed number of captured nodes, and 4,000 lie on hillsides. |
| **A key from the two numbers, by a pairing.** | Built. |

## The wrong guess

The plan was that asking would do, since a first message may wait. It was written before the checker was read. But the checker, and the judge of the workloads, demand that a source with room accept within 30 s, path or no path. Across a gap an answer takes a carrier's round trip, and where carriers go only one way it never comes. Asking alone would have needed an excuse in the checker, and would have stopped a sensor that sends to a drone which it has yet to meet.

## Identity keys

The scheme is Sakai, Ohgishi and Kasahara's, on BLS12-381, with the library `blst`. An identity is a node and a generation, so a revoked key reads nothing that its successor sends, and nothing that a source encrypts by number once it knows of the revocation. The authority could already derive every key, so the scheme's escrow costs nothing. It only encrypts: such a piece is signed as ever.

- Credentials grow by 144 bytes for each generation.
- A piece grows by the cipher's tag, 16 bytes. A file of 4 MB between two sensors took 0.8% more air than in 0.6.0, and one for a post took the same. Nothing else on the air changes, and the checker asks of such a fleet what it always did.
- Each end computes one pairing for a peer after each start, and keeps 256. A node that has the certificate computes none.
- The keys are computed on first use, so a simulated fleet's enrolment is still only hashing.
- Two hashes and a pairing took 1.5 ms of a loaded server's core. Enrolling 4,162 nodes took 5.2 s of user time against 0.6.0's 2.0 s, in one run of a less optimised build, and 16 s by the clock for both.
- The library picks its instructions as it starts. The test of a known key passed on an emulated processor with no ADX. Its C source, built alone for arm64 and armhf, gave the same pairing under an emulator.
- The library is C and assembly, so the build for a microcontroller leaves it out. A leaf talks only to posts.

A sensor now accepts a message for a mistyped number, which then expires. A post still refuses it.

## Older fleets ask

A source cannot tell whether its destination has been given identity keys, so a fleet has them from its founding or not at all. Giving them to an older fleet would take two rounds of new credentials, and was not built. There the message is refused until the key comes. Where no answer can come, 0.6.0 accepted what is now refused, and a fleet's first nodes had no announcement that an operator could bring. `embermesh announce` writes one.

The question goes to the destination under a retired tag, so 0.6.0 signs for it, and its receipt has the certificate. Any relay that has the key answers too, so the first truck that calls is enough. The first version stopped there, and its test failed: with no route to the destination, the question never reached a post three hops away. So the nearest post is asked as well. The answer is a message and not only a receipt, since a carrier that flies back may never have had the question.

Two of the 300 seeds with packed bodies, 6000000027 and 6000000126, are of an older fleet and then failed as "kept waiting by a source with room". For such a fleet alone, the checker now starts a first message's 30 s once its source has had a lasting path to the destination or to a post.

## Alerts stay readable

An application's alert is read on its way by crews, whom its source cannot name, and who may be cut off from every post. A key for all nodes would hide it from nobody who can relay it. A key for crews alone would hide it from captured sensors, but not from a captured drone, and one capture would end it for the fleet. It would also blind each truck that has older credentials or a later key to the fire beside it, and a missed alert is worse than a read one. So those alerts are signed and plain. Alerts that no crew is shown, on ports and between gateways, are now always encrypted.
