# A file stopped for good at a full relay

**Found by** the fault search, in seed 863001006.

**How it showed.** A file of 21 pieces had two full relays and a full destination ahead of it. The first relay refused the last seven pieces until the file expired.

**Cause.** A full relay takes only the front of a flow, and counts what its next hop has refused as queued. It forgot a refusal when the next hop asked for the piece. But after a go-ahead
pieces are sent unasked, and a next hop that has them only in memory signals nothing. So they stayed refused, and the rest was never the front.

**Fix.** Sending a piece ends its refusal too (`Refusals::handle_sent`). If it is refused again, that is noted again.

**Test.** `found::a_full_relay_takes_the_rest_of_a_file_whose_start_is_in_the_next_ones_memory`. The whole seed failed 5 timings of 200, and fails none.

**Cost.** None known.
