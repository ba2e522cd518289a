# `trace` gives custody of a group's file to a relay that has only its stub

**Cause.** The trace read the stub's exchanges, as for any message. The file travels apart, and may not have left the issuer.

**Fix.** For a stub, the copies are the neighbours that keep the whole object, as `status` already counts them. The state is `handed_on` only while there is one, and the stub's custodian "has the order, and perhaps not the file".

**Test.** `a_trace_gives_custody_to_no_node_that_lacks_the_file` and `a_trace_names_the_neighbour_that_keeps_the_whole_file`.
