# Changing keys while messages wait

A reading may wait for days under the key of the day it was accepted. The keyring knew only each peer's newest
certificate, so a post that learnt of a sensor's new key would have refused that sensor's whole backlog.

**Every generation stays in the roster**, and a seal is tried against each that is not revoked. The alternative was a
generation number in each piece, at a byte a head for something that is almost always zero.

**Rotating and revoking are two decrees.** Announcing a new key harms nothing, so it can go out at once. Revoking the
old one is what gives any protection, and it turns the backlog into forgeries. It must also cover the *post's* old
generations: a pair key is the same at both ends, so a post's stolen key can tag readings in any sensor's name.

**A source whose seal is refused seals again as it sends.** Rewriting its store on each decree would need room that a
full node lacks, and doing it always would sign every task twice. One flag for each flow, in memory, is enough, since a
restart only costs one more refusal. A mirror cannot seal, so a message whose source has burnt does not survive the
revocation of its key. That is what revocation means.

**Small nodes do not store every announcement.** Rotating 4,000 sensors would put over a megabyte of decrees, each
written twice, on stores of 128 KB. They store revocations and news of posts, and only a few of the rest. All still take
memory on every node.
