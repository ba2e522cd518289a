# The network outside was taken to be kinder than it is

**Found by** testers who began from public reports about other systems, and by reading the gateway against RFC 9174.

**One cause.** Each connector had been tried against one well-behaved peer on loopback. There a name has one address, a dead peer sends a reset, and nobody else uses the server.

| showed as | cause | fix | by itself |
| --- | --- | --- | --- |
| With IPv6 silently dropped, no connector reached a host's IPv4 address. | `TcpStream::connect` tries addresses in turn, and the first used up the whole deadline. | One `net::dial` for all: each address gets 250 ms before the next joins it. | From never to 0.25 s. |
| A stop took as long as a dead name server's time-outs. | The runtime waits for its blocking threads, and look-ups ran there. | Look-ups get a thread of their own. | The stop no longer waits. |
| A TAK feed whose connection died without a reset took alerts for 15 minutes. | CoT has no answers, and the kernel's default patience is that long. | Keep-alives, and a user time-out of 30 s. A new connection gets the whole picture. | `status` shows it after 31 s. |
| Two fleets moved each other's TAK markers. | Every fleet has a node 1. | The uid names the fleet. | |
| A radio whose only address had a label (`wlan0:avahi`) had "no address". | Linux lists it under the label. | One function lists addresses by interface, for radios and TAK. | |
| A certificate for another node got into the gateway if its host name fitted. | Only the host name was checked. | If a certificate names node ids, the peer's must be among them. | |
| The gateway closed on SESS_TERM, and both ends sent their transfers again. | | It answers, begins nothing new, and closes when those under way have ended. | |
| Two nodes that heard each other's beacons and could not exchange unicast said nothing. | Nothing reported a greeting that never ends. | After 60 s and twelve calls, the node is listed among `strangers` until it answers. | |
| A quiet link with no loss showed 10%. | `status` showed the estimate that prices the link, which starts from a guess. | It shows only what was measured. The price is as before. | |
| A quote in a radio's name broke every metric. | The metrics library does not escape labels. | They are escaped. The post's labels are checked names already. | |

## Options that lost

- **Ending the runtime without waiting** (`shutdown_background`) also cures the slow stop, but would abandon any other work on those threads, and had to be repeated in each command.
- **A user time-out on every connection.** Linux also applies it to a peer that is alive and not reading. A node may rightly stop reading an upload for longer, and the gateway and the clients have keep-alives of their own.
- **Choosing one address for TAK over UDP.** Nothing shows which one works, so each gets a copy. TAK keeps one marker for a uid, so repeats do no harm.

## A node that nobody has announced

Its post cannot check its tag, and called that a forgery. The post now lists each source that it has no certificate for. It cannot tell a newcomer from a made-up number,
so it keeps 64 for five minutes. The sensor hears only that its seals are refused, as it always did, and now says that in place of "over capacity".
A new reason on the wire would make it certain, but 0.4.0 could not read one.

The Python client did try every address of a name, but waited a minute for each silent one. It now races them, as the Rust client does.
