# A pause of a gateway's node lengthened the lifetime of a peer's file

- **Found by** a developer of the gateway, a model, by reading. A file with 10 s to live was delivered after a pause of 15 s.
- **Cause.** A file of 256 KiB or more is streamed, so it had no deadline as a batch has. Its lifetime is sealed as the upload begins, and counted from when it ends.
- **Fix.** `/v1/files` takes `before_s`. The upload must begin by then, and its lifetime counts from that beginning.
- **Not chosen.** A deadline for the end, which a slow disk could miss at every try. Cancelling a late file, which a crash would forget.
- **Test.** The script of this name, with the pause at the start and in the middle.
- **Cost.** A node of 0.5.0 refuses the parameter, so such files wait until the gateway's node is upgraded.
