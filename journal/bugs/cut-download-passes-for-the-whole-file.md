# A download that was cut off passed for the whole file

**Found by** the tester of the clients and connectors, a model. Behind a proxy that speaks HTTP/1.0 to the node, a restart left a part of a file saved
and reported `delivered`.

**Cause.** The reply has no length, so in HTTP/1.0 a cut looks like its end, and neither client counted the bytes.

**Fix.** Python's `download` asks again for a short part, and `recv` saves nothing and reads again. Rust's `download` returns the length, and says to
compare it.

**Test.** The script `apps/cut-download-passes-for-the-whole-file`.

**Cost.** None. A program that uses plain HTTP behind such a proxy must compare the length itself.
