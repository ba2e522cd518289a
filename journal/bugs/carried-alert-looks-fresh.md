# What a truck had carried through a stop looked fresh

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A truck was off for 90 s, and then met a post that it had not met. An alert of 101 s was "raised 10 s ago", its burnt sensor was
  `heard`, and MQTT's `observed_at` was 91 s late. All clocks were right.
- **Cause.** An entry's age was the lower bound, which leaves out time off that no former neighbour proves. That is the bound for deleting. Every
  reader of an age wants the other: how long ago at most, and how long it surely has left.
- **Fix.** An entry has the upper bound, which is within its lifetime for all that is served. This also mends the gateway's exports.
- **Test.** `readers::an_age_counts_the_time_that_a_carrier_was_off…`, in the lab.
- **Cost.** After a wrong clock, or on slow links, a message can look older than it is.
