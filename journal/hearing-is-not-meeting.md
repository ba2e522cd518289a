# Hearing is not meeting

## The problem

Every pair in earshot shook hands, probed and traded tables. On `camp`, 101 nodes on one 250 kbit/s channel, that is 5,050
meetings: none of 1,430 readings arrived, and queues dropped 956,000 datagrams. On `staging`, 40 parked carriers also
copied every reading to one another, at 98 bytes on air for each byte delivered.

## What was chosen

Beacons say enough to choose by, and a node calls only those that it has a use for ([the rules](../docs/internals/link.md#whom-a-node-meets)).

The hard part is the 60 s promise: if two nodes are joined by hearing, they must be joined by meetings. With a post that is
easy, since everybody needs a next hop to it. Without one, a label for each component would need a new gradient, with its own
defence against counting to infinity. The *leader* needs none, because it is only ever a node that the sender has met. Take
two nodes that hear each other. Either they name the same leader, and both have met it, or the one with the lower leader
meets somebody who has met the higher.

| new | why nothing that existed would serve |
| --- | --- |
| the banner | a choice has to be made before there is a meeting to carry adverts |
| `Record::Needed` | one end cannot know that the other has no use for a meeting |
| the calls `Close` and `Closed` | a meeting that ended at one end used to be mended by meeting again. Now the other end may not want to |
| the timer for gathered adverts | a crowd's adverts were one frame and one acknowledgement for each change and neighbour |

News of posts stays in hellos. A banner is under the fleet key alone, and over a star hellos cost little.

## The alternatives

Seed 1, in `sim`. Each cell is the tasks' p99 over the floor, the readings', and bytes on air for each byte and hop. The last
column is `joined-day`'s recipe with 338 nodes for 13 minutes, where one file makes single runs noisy.

| | `camp` | `staging` | `fringe` | a small `joined-day` |
| --- | --- | --- | --- | --- |
| everybody, as in 0.2.0 | nothing arrives | 36 s, 378 s, 98 | drain 6.2, 5.9 bytes | not run |
| [a fixed few](../experiments/meet-a-fixed-few.patch): the three that rank highest | 6% arrive | 33 s, 119 s, 14.4 | drain 1.76, 1.83 | 7.1 s, 49 s, 6.7 |
| [only on demand](../experiments/meet-only-on-demand.patch) | 17 s, 19 s, 2.9 | 27 s, 109 s, 5.9 | drain 1.49, 1.79 | 4.9 s, 31 s, 6.4 |
| **all of up to eight, and on demand among more** | 1.1 s, 3.4 s, 2.3 | 30 s, 111 s, 5.5 | drain 1.49, 1.89 | 5.3 s, 57 s, 6.3 |

The fixed few were built plainly, with no wait before a call, which probably explains `camp`. But no pacing could make them find the
one link between two crowds. Meeting only on demand is as good or better where nodes hear few, except that it needs banners
everywhere: an idle node sent 6.3 bytes a second, against 4.1. Why it was slow on `camp` was not traced. Meeting all of a few
also leaves sparse meshes as they were: `heal-storm`, `flap` and `fire-day` moved by a few percent at most in bytes and drains.

## What went wrong on the way

| what was seen | the cause | what changed |
| --- | --- | --- |
| After `camp`'s 20 s jam, readings waited 18 s and there were 140 new handshakes | meetings ended in the jam, or in the rush after it | more than 24 who fall silent at once are a jam, and their meetings are kept: 4.8 s |
| 200 sensors round a post at 20 kbit/s left its other neighbour 10% of the radio, not 20% | the post's quick beacons made each probe it after two were lost | five must be lost |
| `staging` began with 307 meetings for 60 nodes | a newcomer had heard too few of a thrifty crowd's beacons, and took it for a few | three witnesses make a crowd: 206 |
| | each newcomer with a lower number became the leader | one with a following outranks it: 119 |
| A crowd of 60 that lost its post filled its channel for good | stale banners still offered the post, so nodes met at random; the sensors' tables then churned, in 3,180 adverts | offers from before the loss are dropped, and lesser adverts are gathered: 234 adverts, quiet after 15 s |
| The same crowd then made 36 copies of each reading | waits rise with time, so a card that is a little old always looks better | a margin of 90 s |
| 60 sensors with no post copied 7.7 MB to one another | those that were heard late, or again after congestion, looked like passers-by | one that can be reached already is not new: 0.2 MB |
| With answers 4 s late, pairs opened meetings for ever | each end gave up after 4 s, and its next `Open` ended the other's meeting | an opening waits longer after a slow greeting or a failure |
| Ending idle meetings cost `fringe` 6.0 bytes a node and second when it should have been quiet | each end sets off adverts | only a node with more than 24 ends any: 1.9 |

Tried and dropped:

- **Repeating a greeting no sooner than the mean time to an answer.** Loss lengthens that mean as lateness does, and it fed
  on itself: the last of 100 strangers at 30% loss waited up to 146 s, not 100. The least of the last eight is used, halved.
- **Gathering all adverts of sensors and carriers.** The pauses add up along a chain, and lookups then miss its far end.
- **Holding back every destination's custody signal for its notice.** It slowed a full store's trickle past the 30 s.
- **Backing off all of a radio's greetings together.** Where 1,000 nodes start at once on real radios it saved a quarter of the offers,
  and meetings came no later, but the channel stayed full of probes.
- **Beacons in a thirtieth of the channel.** It gained nothing on `staging`.
- **Pricing drones as two or four hops, and a coarser step for adverts.** On a third of `joined-day`, bytes stayed within the noise, 6.2 to 6.8.

## What bounds `staging`

The post's radio. Of 94 busy seconds, 43 are readings, 23 are meetings and tasks, 25 are notices, acknowledgements and credit,
and 3 are beacons. Readings, handshakes and tasks alone need about 58 s at 87% of the radio, so 50 s is out of reach while every
node goes straight to the post. Relays would fill the post's frames better, but would halve a shared channel, and a node cannot tell which it has.

## What bounds `joined-day`

Not meetings: it has about 12,000, whose hellos are a thousandth of its bytes. Of 591 MB on seed 1, before links were priced by
delivery, forwarded payload alone was 210 MB, which is 1.9 for each byte and shortest hop. Frames, acknowledgements and repeats were 231,
copies and their manifests about 60, notices 36, and lookups, adverts and trails 35.
