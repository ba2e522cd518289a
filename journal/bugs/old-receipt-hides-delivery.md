# A relay's old receipt kept the issuer from hearing `delivered`

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** After a device's rotation, a truck answered each offer of a task with the receipt under the revoked key, and the post rejected it 61 times.

**Cause.** Pinned notices outlived the key that signed them.

**Fix.** A revocation unpins that node's notices that no longer verify, and drops its bulletin and the notices that chase copies.

**Test.** `crates/node/src/tests/revocations.rs`: `a_receipt_under_a_revoked_key_does_not_hide_the_delivery`.

**Cost.** The pieces travel once more, to fetch a new receipt.
