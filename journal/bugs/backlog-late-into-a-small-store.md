# Still open: a backlog is late over far and lossy links

- **Found by** the fault search.
- **How it showed.** 200 readings cross two links with 29% loss and 300 ms of delay, into a post of 128 kB. In about one timing of 100 they miss their 30 s.
- **Cause.** Not the store, in the timing that I traced. The last link moved one run of 10 kB every 2 to 6 s, and then its meeting ended. The post had priced that link at 400 times what its neighbour had.
- **Fix.** None was tried.
- **Test.** `experiments/open-cases/backlog-late-into-a-small-store.jsonl`, expected to fail. Any change of timing can make it pass.
