# The end of running beside 0.4.0, and of going back

**The problem.** Four open losses needed a running 0.4.0 or a node that had gone back: a history that was set aside, two ways to lose a group's file, and plain text until a source had learnt its destination's release.
Each earlier fix there had added a mechanism, and the next bug lay in that mechanism. CI also built three more old commits for them.

**The decision.** A node refuses such a neighbour, and an earlier release refuses what this one has written. Everything that reads stored data stays.

## Refusing a neighbour

| option | result |
| --- | --- |
| Raise the wire's version | It would refuse 0.6.0 too, so no fleet could be upgraded node by node. |
| Refuse in the handshake | We guessed that a feature bit would tell, but 0.4.0 and 0.5.0 offer the same ones. |
| Keep the meeting, and say nothing in it | The old node would go on sending to a neighbour that takes nothing. |
| End the meeting at a hello with no traits | Alone, the link would meet it again at the next beacon, for ever. |
| The same, and the link ignores that start of the node | Chosen. An upgrade is a new start, so it needs no timer. The link lists it as it does a node of another wire version. |

A 0.6.0 in a fleet that 0.4.0 founded stops encrypting for a destination whose receipts lack one bit. So receipts in such a fleet still carry that bit.

## Keeping an earlier release out

The data folder's version is a note, which an old binary finds only after it has recovered the log, and which a full store may have no room to raise. A post's folder and a spool had no version at all.

| option | result |
| --- | --- |
| Rename the history's file | Release 0.5.0 would begin an empty history beside it, and would still write to the picture. |
| Rename every segment from `v1` to `v2` | A backup that is unpacked over the folder would give each segment two names. |
| Add one empty segment of version 2 | Chosen. Every release from 0.2.0 checks the segments' names before it touches the folder. This one file guards the data folder, the post's folder with its history, and the spool. |

The first commit makes that file, and not the opening, so that a store of 0.1.0 which is refused stays usable by 0.1.0. An old post whose data folder is restored runs on without its console, and shows a fault.

## What went, and what stayed

About 900 lines of the product went: learning releases, sending the long form, recalls, unfolded stubs, pleas and offers on port 3, trails to any post, and the clients' fallbacks for old nodes.
Reading the long form, unsigned alerts, old credentials and the old copies for MQTT stayed, since stores hold them.

CI no longer builds 0.2.0, 0.3.0 or 0.4.0. It still builds 0.5.0, which may run beside this release and whose quirks on metered links 0.6.0 cannot play.

| test that ran an old release | now |
| --- | --- |
| the mixed fleets, any post and groups' files | They run 0.6.0, in a fleet with the authority of 0.4.0's fixture. |
| two posts of 0.4.0; its copies for MQTT; a task unread under 0.2.0 | They start from fixtures. The last cancels the task, and asserts the documented `in_doubt`. |
| every test of going back | `test_releases.py` has 0.5.0 and 0.6.0 refuse both folders and leave them as they are. |
| old relays, old members and an issuer of 0.3.0 | `a_neighbour_of_0_4_0_is_refused_and_named_until_it_is_upgraded` |
| a command and an `Outbox` at a node of 0.4.0 | They went with the fallbacks. |
