# Logs that takers pull

## The problem

On `frugal-day` readings wait about 200 s over the floor in the mean, and 1,200 s at the p99. Tasks wait 84 s and 1,200 s. A model of the
air showed that most of the slowest readings needed a carrier's load to cross a few sensors. With logs that takers pull, it gave 31 s
and 332 s for readings, and 21 s and 477 s for tasks. The targets were 40 s and 350 s, and 25 s and 450 s.

They have [since been removed](what-crosses-sensors.md), and `experiments/pulled-logs.patch` has their code and manual. **It misses those targets, and stays off by default.** Tasks gain a little,
readings lose, and it takes three quarters more air. Nothing that it should replace has been deleted.

Below, a pair of figures is the mean and the p99 over the floor, in seconds. Bytes are those on the field radio. The engine is contention
unless the text says otherwise. A p99 is a few events, so distrust differences under about 100 s.

## The result

Nothing was tuned on these seeds of `frugal-day`. Logs were measured before a last small change, with which a node that has no spares also fetches a
bulletin every 20 minutes.

| seed | offers: readings | tasks | missed | MB | logs: readings | tasks | missed | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 81001 | 200; 1,812 | 82; 1,123 | 14 | 60 | 197; 2,740 | 71; 1,029 | 12 | 119 |
| 81002 | 130; 856 | 71; 627 | 7 | 57 | 188; 1,541 | 67; 612 | 7 | 96 |
| 81003 | 218; 1,194 | 50; 773 | 10 | 53 | 216; 1,189 | 37; 662 | 3 | 92 |
| 81004 | 167; 809 | 56; 752 | 11 | 62 | 185; 821 | 54; 953 | 9 | 103 |
| mean | 179; 1,168 | 65; 819 | 10.5 | 58 | 197; 1,573 | 57; 814 | 7.8 | 103 |

The tasks' gain of a third on the tuning seeds shrank to an eighth. Over the four days, 26 tasks are late on a connected path, and 9 with offers.
On 81002 the readings lose mostly in two events, in each of which offers got a load of over 1,000 to the post sooner. The cause has not been traced.

On one seed of `slow-day`, whose readings do not pack, offers gave 201; 1,497 for readings and 46; 1,333 for tasks, and missed 27 tasks in 146 MB. Logs gave
335; 3,033 and 20; 272, and missed 12 in 311 MB. So logs serve tasks better on both days, and offers serve readings better. Logs for what is urgent alone have not been tried.

With rounds as they were at 414e3b28, on two days with 1,500 s of traffic, offers gave 232; 1,315 for readings and 121; 1,129 for tasks, in 32 MB. Logs gave
255; 1,176 and 134; 1,462, in 45 MB. That was before rounds had bursts.

## What bounds it

The model gives a reading 25 bytes, broadcasts each run, and carries 57% of the raw rate. None of that holds.

- A further reading in a pulled run takes 32 to 38 bytes, of which 16 are its tag. A run opens with about 47 bytes, and a pattern is about 230.
- A load of 1,200 readings in 60 flows crosses two hops in 48 s and four in 89 s, with nothing else on air. Offers take 44 s and 84 s.
  With rounds as they were at 47461145, two hops took 150 s and four 276 s, and offers were no slower. So the link sets the pace, and
  who asks whom does not.
- The largest losses are loads of 1,000 to 2,300 readings, which the floor moves all at once.

The model itself agrees, once it has the product's sizes. These are its means over seeds 1 to 3.

| the model | readings | tasks | MB |
| --- | --- | --- | --- |
| as designed | 44; 437 | 13; 240 | 74 |
| with no broadcast | 70; 547 | 31; 639 | 104 |
| and readings of 38 bytes, and 35% of the raw rate | 162; 1,164 | 70; 1,090 | 94 |
| the same, with broadcast | 107; 807 | 31; 641 | 74 |
| the product with offers | 202; 1,180 | 84; 1,235 | 62 |

The 35% is a guess at what the chains above carry. So broadcast is worth about a third, and the rest needs a link that carries nearer to its rate
over several hops, and shorter readings. No ranking reaches the targets without both.

## Each step by itself

These are means over seeds 1 and 2, on which the choices were made. They were measured before the last two changes under
[what was wrong](#what-was-wrong), with the switches of `experiments/logs-switches.patch`.

| | readings | tasks | tasks missed | MB |
| --- | --- | --- | --- | --- |
| offers | 189; 1,178 | 88; 1,143 | 17 | 63 |
| marks and requests, toward hubs and along routes only | 185; 1,219 | 71; 899 | 12 | 76 |
| and carriers' loads cross sensors to other carriers | 185; 1,178 | 80; 1,078 | 15 | 93 |
| and islands pool | 183; 1,264 | 87; 1,012 | 16.5 | 97 |
| and islands of three keep tasks | 198; 1,264 | 64; 866 | 10.5 | 109 |
| the same, but no load crosses to another carrier | 199; 1,334 | 59; 704 | 9.5 | 95 |
| loads cross, only islands of six keep tasks and at the lowest rank, and a carrier's route outranks first copies | 195; 1,264 | 66; 865 | 13 | 106 |

Sensors that keep other islands' readings were tried on two days with 1,500 s of traffic. Readings went from 201; 1,017 to 204; 1,038, and the
bytes from 49 to 64 MB. On the same days, six open requests in place of two took the readings' mean from 198 s to 189 s, and four of twice the size to 193 s.

So on narrow links a load does not cross to another carrier, and sensors keep foreign readings only when those are late. Both are on for fast
links, and should be tried again once the modem link is faster. Pooling is neutral here. It stays because it serves a pass that touches only a
part of an island. Patterns that cross once were not measured on a whole day. They save about 230 bytes for each flow at each later meeting.

## What was wrong

- **Notices as logs for everybody.** At first every hub was offered every notice, also through sensors. A short day had 48,000 notices of readings, where
  offers have 15,000. Now a narrow link carries one toward its source, or in answer to a debt, and that day has 10,000.
- **Copies for every sensor in earshot.** A carrier hears about ten sensors, mostly of islands of one to three. Its marks alone took 6 MB of a short day. It now
  leaves copies on one sensor of each island, and a hello says how large the island is.
- **Receipts had no way back** along links that are never all up, since a pulled run leaves no chain. Nearly all the tests of stranding failed. A node now
  remembers the last four neighbours that brought a flow or asked about it.
- **Spares stayed in a healed mesh** in 5% of the fault search's seeds, where no bulletin covered them. Now they follow custody after three minutes.
- **A destination told nobody of a new notice,** since an inbox announces only to neighbours that have an exchange.
- **Stale loads.** Of the readings that sensors pulled along a route, 44% had already arrived. A node now asks for a bulletin sooner the more it is about to request.

Bulletins were not made exact. A full name would take them from about 1.1 kB to 2.5 kB, and they are already 7% of the bytes. A false match hides one
flow from one bulletin, with a chance of about 1 in 5,000, and never from its destination or from custody.

## What stands in the way of making it the default

1. It loses on readings, on both days, for the reasons above. The link knows nothing of ranks, and no run is broadcast.
2. `fire-day`, `real-day`, `frugal-storm`, `frugal-fleet` and the audit have not been played with it. Nor has a real node of 0.6.0 met it, only one with the setting off.
3. The bound is on what a sensor holds. No number bounds the nodes that one reading reaches, and control messages lose their bound of 32 copies.
4. These scripted meshes fail with `EMBERMESH_COPYING=logs`, and show real faults:
   - `passing::a_loaded_carrier_with_a_slow_route_leaves_nothing_behind`. The sensors along the route go on passing the load, and take the air of the collection.
   - `passing::a_ferry_that_has_only_brief_routes_uses_them`. Logs deliver no more than 20 of 300 readings over five hops in 40 s.
   - `stranding::ferries::nor_do_those_for_five_burnt_devices_or_for_twenty`. Backlogs for burnt devices leave a small carrier no room for a large task.

   Three more in `passing`, four in `gaps` and three in `flight_plans` assert what offers do, and need their cases written for logs.
   `stranding::crossings::it_does_so_although_another_post_is_nearer` is an open bug of offers, and passes. The lab's other modules have not been played with logs.
5. Of 405 unused seeds from seven of the fault search's ranges, none has a loss, a wrong answer or needless doubt, and four have a delay. Seeds 70000, 70182 and 5000100006
   leave a spare in a healed mesh for too long, and 70160 has a late reading. Seeds 850000019 and 850000044 go on sending among full stores. All six pass with offers.
6. Files still cross sensors in parcels, so summaries and partners stay until files are logs too. Toward a neighbour of 0.6.0, lifts and offers must stay for one release.
7. A new meeting plans every flow again, in slices. A post's bulletin reads all its ledgers, and a hub's meeting with another reads all its notices.
