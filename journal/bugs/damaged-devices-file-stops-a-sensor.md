# A damaged list of devices stopped a sensor

**Found by** the tester of the fixes to keys, a model, on real processes. No release has this bug.

**How it showed.** The file `devices` was empty, as after a power cut during the copy that the manual asks for. The sensor did not start.

**Cause.** [The list](sensor-sends-plain-text-to-an-unannounced-post.md) was loaded like the credentials, although no message for a known post needs it.

**Fix.** The node logs a warning, and takes the list to name nobody. It then asks a device for its key before it sends to it. Ignoring the file would have let plain text go to a new post.

**Test.** The script of this name.
