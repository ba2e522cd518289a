# A gateway dropped the files that followed a group's file

**Found by** the tester of the applications, a model. With no fault, five of five later files were reported `delivered`, and the peer got none. The gateway asks its own record
whether it has had a message, so a fix in the node alone would have left this.

The cause, the fix and the tests are those of [the same loss at a device](group-file-called-delivered-after-a-restart.md). The script `apps/gateway-drops-files-after-a-groups-file` guards it too.
