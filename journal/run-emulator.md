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

## What went wrong

- Socket overflows were first read from `/proc/net/udp` at time 0 and at the end. Both 4,162-node rows have a worst case
  of 66 to 96 ms that the 1,000-node rows lack, and that file is slow to read when there are thousands of sockets. The
  count now comes with each datagram (`SO_RXQ_OVFL`).
- The emulator learns a radio's address from what it sends. A restarted node can be given a dead node's port, and would
  then hear that node's neighbours, so a claim on an address now removes its former owner. This was foreseen, not seen.
