# Telling a torn commit from a damaged one

## The problem

Two promises pull against each other. A commit torn by a power cut must vanish whole. A flipped bit in a synced commit must
cost no more than its record. In the last commit both look the same, a bad checksum, and an idle sensor's last commit can
be its last for a long time.

## Options

Only the last was built.

| option | cost |
| --- | --- |
| Stop at the first bad checksum | One flipped bit loses everything after it. |
| Sync the data, then sync a commit mark | Exact, but two syncs a commit. |
| Write headers, tombstones and marks twice | Protects the structure, but the last commit's records are still ambiguous. |
| CRC-32, and correct single bits | A torn 10 KB record passes for a flipped bit about once in 50,000 (80,000 positions in 2^32), and is then "repaired" into wrong bytes. |
| CRC-64, and correct single bits | Four more bytes an entry. The same chance is 4 in 10^15. |

## The choice

CRC-64 with correction. A CRC is linear, so the difference between the stored and the computed value names the flipped
bit. One mechanism covers records, lengths, tombstones and marks, and a single flip loses nothing at all. The test flips a
bit in every byte of a log of several segments.

For worse damage, the reader searches for the next valid entry. The checksum is salted with the entry's address, and a
real log starts at a random address, so a message that contains log entries cannot pass for them. A gap counts as damage
when something shows that its commit was synced: a later entry, or a segment that the commit deleted. Otherwise it is a tear.

So worse-than-one-bit damage to the very last commit silently drops that commit. Only a second write could fix that. The
node already has to survive an old disk, and this is the mildest case of one.

## What the tests found

The main test runs random steps against a model, cuts the power at every write, sync, creation and deletion in turn, and
cuts it again during recovery.

- **A tear was counted as damage.** A mark's last byte was a flag with the value 1. Torn just before that byte, the commit
  differed from the truth by one bit, and was repaired and counted. The byte's spare bits are now set. Rubbish can still
  land one bit away, and no reader could tell; a search with 4,000 cases met no such tear. If a wider search fails with
  the right records and a count of one, that is the cause.
- **The cap was passed** (see `store-space.md`). This needed 4,000 cases; the default 64 missed it. Its seed is kept.
- **A closed folder stayed locked.** A child that another thread has just forked shares the `flock` until it execs. The
  store now unlocks explicitly.

Then ten lines were removed, one at a time, to see whether the tests would notice:

| removed | tests that failed |
| --- | --- |
| the file's sync | 7, among them the one with a real process and SIGKILL |
| the folder's sync after a creation | 4 |
| the folder's sync after a deletion | **0** |
| rewriting the last commit at opening (Linux marks pages clean after a failed sync) | 1 |
| the sync at opening | 1 |
| cutting off the torn tail | 2 |
| finishing interrupted deletions at opening | 1 |
| carrying tombstones out of a retired segment | 3 |
| the tombstone for a whole retired segment | 2 |
| rolling back a torn commit | 2 |

The miss needs two compactions in a row with no new file between them. A new test checks that a finished commit
leaves nothing unsynced, which catches it.

The undo journal trusts `FolderDisk::sync` to call `fdatasync`. Only `strace` checked that: 5,000 calls for 5,000 commits.
