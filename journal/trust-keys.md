# One key a node, derived from the authority's seed

## The problem

A node must sign (tasks, notices), agree on keys (links, tags on readings), and prove its role on radios whose frames
can be 240 bytes. The simulator must enrol 40,000 nodes at each start, and a sensor must not grow with the fleet.

## Choices

**One Ed25519 key, also used in X25519 form.** A second key would add 32 bytes to every certificate. As it is, one
encodes to 102 bytes for node 40,000. The cost is that signing and exchange cannot be rotated apart.

**Keys derive from the seed, the node number and a generation.** A replacement for a burnt post can then verify what
was tagged for the old one, and the authority keeps no table of secrets. The cost is that whoever has the seed can pass
for any node, and can compute every pair key. Keys made on the node would avoid that, but a lost post would then take
with it the only means of checking the readings that wait for it.

**A node keeps its earlier generations' secrets**, for the same reason: a sensor behind a jammer goes on tagging for a
post's old key. So rotation does not protect old traffic from a later capture.

**Rulings only raise a generation.** They need no order, no clock and no record of which were seen.

**Files are text with a checksum**, because credentials get pasted. A changed line ending or a byte-order mark loads;
a file cut short says so.

## Cost

Release build, on a 32-core VM with a load average near 300, so these are upper bounds. One run.

| Step | Time |
| --- | --- |
| Certify 40,000 nodes | 1.77 s |
| Enrol them from that roster | 48 ms |
| A pair key | 77 µs |
| Verify a certificate | 52 µs |
| Verify it again on the same thread | 0.9 µs |

Enrolling is only hashing, because it reuses the roster's certificate and expands a node's key on first use. All nodes
that are not posts share one map of the posts. Only good signatures are remembered, so forgeries cannot flush the memory.
