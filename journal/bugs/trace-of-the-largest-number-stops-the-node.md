# Tracing an id with the largest number stopped the node

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** `GET /v1/messages/ID` with 18446744073709551615 as its last part overflowed.
- **Cause.** The id's range of pieces was computed with no check.
- **Fix.** An id whose number is in the upper half is refused when it is parsed, for every call.
- **Test.** `an_id_whose_pieces_could_not_be_numbered_is_no_id`, in `crates/bundle/src/ids.rs`.
- **Cost.** None. No message is numbered above 2^61.
