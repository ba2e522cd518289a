# With custody, a later task passed one that the peer had refused

- **Found by** the tester of the connectors, a model.
- **How it showed.** A peer acknowledged the first transfer and refused custody. It ended with "close the valve" before "open the valve".
- **Cause.** A task left its line at the acknowledgement.
- **Fix.** It stays until the signal, or until it ends.
- **Test.** `custody::a_task_keeps_its_place_in_line_until_the_peer_has_custody`.
- **Cost.** One signal's round trip for each task from one source to one destination.
