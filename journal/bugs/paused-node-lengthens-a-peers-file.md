# A pause of a gateway's node lengthened the lifetime of a peer's file

- **Found by** a developer of the gateway, a model, by reading. A file with 10 s to live was delivered after a pause of 15 s.
- **Cause.** A file of 256 KiB or more is streamed, so it had no deadline as a batch has. Its lifetime is sealed as the upload begins, and counted from when it ends.
- **Fix.** `/v1/files` takes `before_s`. The upload must begin by then, and its lifetime counts from that beginning.
- **Not chosen.** A deadline for the end, which a slow disk could miss at every try. Cancelling a late file, which a crash would forget.
- **Test.** The script of this name, with the pause at the start and in the middle.
- **Bred.** A node of 0.5.0 refuses the parameter. I thought that only such files would wait, but the gateway took its node to be away and refused every bundle. The tester of this fix, a model, found that
  (`one-file-makes-a-gateway-refuse-all-at-an-old-node.py`). The gateway now uploads the file again with no deadline.
- **Cost.** One more call for each large file, while the node runs 0.5.0.
