# The link emulator: exact in the model, cheap on the machine

## Problem

Every datagram of up to 4,162 processes passes through one process, which shares the machine with them. If it is
descheduled for 200 ms and then reads its socket, a well-paced sender looks like a burst, overflows its radio's queue,
and the node is blamed for the harness's fault.

## Arrival times come from the kernel

The socket has `SO_TIMESTAMPNS`, and the radio model is given each datagram at the time the kernel queued it. A stall
can then make deliveries late, which is measured and reported, but cannot change queues or airtime. It also lets the loop
gather for 200 µs between passes instead of waking for each datagram.

## Sending needs threads; the model does not

The load was a stand-in node that sends 1,200 bytes to one neighbour at a fixed rate, for 12 s, on a 32-core virtual
machine that was also compiling (load average 12 to 15). One run each.

| design | nodes | offered a second | late, median | late, p99 | dropped by the kernel | cores |
| --- | --- | --- | --- | --- | --- | --- |
| one thread does everything | 1,000 | 66,000 | 86 ms | 111 ms | 45% | 1.0 |
| a sending thread for each 500 nodes | 1,000 | 20,000 | 0.4 ms | 4.2 ms | 0 | 0.9 |
| the same | 1,000 | 66,000 | 0.7 ms | 1.8 ms | 0 | 2.3 |
| the same | 4,162 | 42,000 | 0.4 ms | 0.8 ms | 0 | 2.3 |
| the same | 4,162 | 104,000 | 0.8 ms | 6.9 ms | 0.4% | 4.0 |

The guess was that one thread would pass over 100,000 a second. It passed 37,000, or 27 µs each. Moving only the sends
to other threads lifted that limit, so `recvmmsg` was not tried. With the machine oversubscribed (load average 191) the
last row collapsed to a median of 73 ms and 70% dropped, and the run said so in two warnings.

## On a full machine, threads are the emulator's share

The real heal storm (1,000 nodes, cut to 130 s, so 100 s after the heal) was pinned to two cores that other work also
wanted. One run each, so only the large differences mean anything.

| design | late, median | late, p99 | readings delivered |
| --- | --- | --- | --- |
| one sending thread, as "half the cores" gave | 2,951 ms | 5,287 ms | 6% |
| one sending thread, nodes at nice 19 | 0.4 ms | 80 ms | 72% |
| 32 sending threads | 42 ms | 598 ms | 96% |

Sizing the threads by cores was the wrong guess. A full machine is shared equally among runnable threads, so one sender
among hundreds of busy nodes fell seconds behind, and at those delays the mesh carried almost nothing. Lowering the nodes'
priority made the emulator precise, but gave the nodes' time to every other program on the machine. Raising the emulator's
needs privileges. There is now a sending thread for each 32 nodes, up to 32.

The thread that receives is still one. With all 4,162 real nodes in four shares on the emulator's own machine (load average
44 to 60 on 32 cores), the first 90 s of the fleet's day cost 2.5 cores and broke no promise, but p99 lateness was 486 ms and
the kernel dropped 19,796 datagrams beside 774,906 received. The cause was not isolated; the likeliest is every node
shaking hands at time 0. At that size the emulator should have a machine of its own.

## What went wrong

- Socket overflows were first read from `/proc/net/udp` at time 0 and at the end. Both 4,162-node rows have a worst case
  of 66 to 96 ms that the 1,000-node rows lack, and that file is slow to read when there are thousands of sockets. The
  count now comes with each datagram (`SO_RXQ_OVFL`).
- The emulator learns a radio's address from what it sends. A restarted node can be given a dead node's port, and would
  then hear that node's neighbours, so a claim on an address now removes its former owner. This was foreseen, not seen.

## The whole fleet on one machine

`scenarios/fleet-heal.toml` lost about 34,000 datagrams at the emulator's socket, and ran 195 ms late at the p99. Timing each
pass showed that all of it falls in the first seconds, when 4,162 nodes meet at once. About 100,000 datagrams a second then
arrive. The model's thread needs 6 µs for each, so one core would do, but among the busy nodes it got 45% of one.

These are the first 25 s of that scenario, with the heal moved to 10 s, in the dev profile. The machine had other work (load
average 50 to 100), and each row is one run.

| design | late, p99 | dropped by the kernel |
| --- | --- | --- |
| one socket | 189 ms | 46,682 |
| a socket for each 128 nodes on one port, read by one thread and sorted by arrival | 486 ms | 0 |
| the same, with the emulator at nice -15 | 25 ms | 0 |

Sockets alone turn drops into lateness. A thread for each socket was not built, since a reader that waits for a core would
hand the model its senders' datagrams as a late burst. `recvmmsg` was not built, since the thread's cost was not the limit.

## Ten times the fleet

The question for more machines is whether 41,620 real processes keep every promise through the heal of
`experiments/fleet-heal-x10.toml`. One machine cannot answer it. The plain fleet takes 6 cores on average and 13 at its peak,
so ten times that needs 60 to 130, and the machine has only 32,768 process ids for some 83,000 threads.

We ran it on 16 virtual machines of eight cores, with the emulator on a seventeenth, in the dev profile. **It did not
answer the question.** All 41,620 nodes ran for the 270 s, in 20 cores and a median of 2 MB each, and accepted 2.2 million
readings. But the emulator had 60 million datagrams to send, and its machine's network passed 14 million, or 50,000 a second.
The interface dropped the rest, and the median datagram was 8 s late. Over such links 2,378 readings arrived. No promise but the
30 s was broken, which says little when so few moved.

The wrong guess was that only the first meetings would be too much for one emulator, so the scenario brings its links up in
bands. The plain fleet needs 19,000 datagrams a second on average, so ten times that was never going to fit, and we could have
measured the network first. What would answer it is an emulator on each machine, with shares cut by place, so that only the
datagrams at their borders cross the network. That is not built.

On the same machines, the plain fleet kept every promise while a quarter of them were cut off for 10 s in mid-drain. It drained
in 41.5 s, and the emulator was 7.3 ms late at the p99, with no drops at its sockets. Power was not cut, since a run ends
when it loses a share.

The plain fleet also fails on one machine if it is starved. Beside eight builds it got under five cores and the emulator a fifth
of one, and 853 of 212,255 readings arrived. With priority over those builds it drained in 24.8 s.
