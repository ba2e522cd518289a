# Rounds among carriers

## The problem

On `frugal-day`, [rounds](carriers-on-rounds.md) were slower than contention, though the carriers' radios were idle for four fifths of the time. A record took two to
four times as long to cross a hop, and a load of 1,200 readings crossed two hops in 75 s and four in 135 s, against 43 s and 75 s.
