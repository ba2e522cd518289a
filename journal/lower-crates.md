# Crates below the node

## The problem

89 files of the node formed one circle of imports. The list of records imported each payload from the part that used it, and the API imported its types from the inbox and the outbox.
So the lowest files depended on the highest, and the client depended on the whole node.

## The decision

`clock`, `api`, `wire`, `keyring` and `vault` are crates, so that Cargo refuses such an import. Modules and a lint would have kept more fields private, but a lint can be waived one line at a time.
The moves changed no digest of the simulator.

`wire` depends on `api`, because outcomes, results and health travel on the air. The other way round, the client would have depended on the link. The sizes of pieces, which both need,
went down into `bundle`.

## What it costs

- Fields that only the node should fill in are now public: those of `Position`, `Vantage`, `Booking` and `Timer`.
- A few methods of data types needed the node's state, and became functions in the relay.
- `wire` depends on `link` for the size of a record and the names of the lanes, and on `routing` for gossip.
