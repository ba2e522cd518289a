# One cut link destroyed an encrypted file

**Found by** the tester of the connectors, a model.

**How it showed.** A 500 kB file went through dtn7 in fragments, the link was cut once, and the far gateway could not decrypt it.

**Cause.** Each sending encrypted afresh. Fragments of two ciphertexts had one identity, and were joined.

**Fix.** A bundle is protected and cut once. Its fragments are spooled beside it before the first leaves, and each is released by its own
acknowledgement. The receiver also joins only fragments that have the same confidentiality block.

**Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `an_encrypted_file_goes_on…`.

| option | why not, or why |
| --- | --- |
| Keep the IV, and encrypt again | The library chooses the IV. |
| Replace the bundle with its fragments | A wrong key at the sender could then never be mended. |
| **Keep both** | Chosen. A change of peer or keys drops the fragments, and the bundle is cut anew. |

**Cost.** A file that is being sent in fragments is on disk twice, and takes one more sync. The spool has new records, so 0.3.0 cannot use
it again. If the sender's key is changed in mid-file, a dtn7 in between drops the new fragments as repeats.
