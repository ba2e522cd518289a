# Radios that are missing, renumbered or asked for absent peers

**Absent peers.** With 300 absent `peers` on its subnet, a post sent 4 MB to a live one in 46.5 s, against 9.5 s with none
(4 Mbit/s, a veth pair, one run each). A veth has no air to fill, so the likely cause is the socket: a datagram is charged to
its send buffer for the 3 s that the kernel asks for a hardware address, and data then finds the buffer full.

| option | why not, or why |
| --- | --- |
| A second socket for beacons | It needs the same address and port, and the kernel would then share out arrivals between the two. |
| A larger buffer | The kernel caps it, and the address requests would still take a real radio's air. |
| **Absent peers take turns, and no beacon is sent into a buffer that is half full** | Chosen: 9.4 s with the 300, and 9.5 s without. |

The price is that a peer who lists nobody is found more slowly: 12 s for a list of 300 at best, and 37 s at 1 Mbit/s.

**One end's list.** The end that listed nobody sent no beacons, so after a cut the other could not hear that it was there.
It now beacons to up to 256 addresses that have called in the last minute.

**Addresses.** The node looks at its interfaces once a second, unless every radio is on loopback or a wildcard. Netlink events
would save that wake, for a second parser and a second way to miss a change. Naming the interface is the plain answer to a
changing address, but installed nodes name an address, so they follow it too.
