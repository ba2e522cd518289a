# One alert for each fire, in any order of arrival

A node that rejoins sends fresh readings first and its backlog later. 0.5.0 kept one stretch of time for each rule and
node, which swallowed every peak inside it. The testers of the console saw three fires give two alerts, and one give four.

## Options

- **Wait for the backlog before judging.** It is exact, but makes a fresh fire late. Not built.
- **Keep every reading's verdict.** It is exact, but unbounded. Not built.
- **Share spells between posts.** 0.5.0 rejects a whole packet that has an unknown kind of fact. Not built.
- **Raise at once, and withdraw an alert that proves to be a second one.** Chosen. Hot readings merge into bursts, clear
  ones into lulls, and consecutive numbers into runs. Each merge is a union, so order does not matter.

Of a spell's alerts the least id stayed, and now [the gravest](bugs/acknowledgement-covers-an-unseen-alert.md) does, so two posts never withdraw both. A withdrawal travels as the existing value
`Removed`, which 0.5.0 ignores. Posts learn each other's spells from the words of alerts and from shared readings.

## What failed

The first version tried to withdraw only the alert that had just become spare. Seed 472 of the property test left two
alerts for one fire. Checking all of the node's alerts at that moment mended it.

An old test expected a third alert for a hot reading just before a known spell, with none between. The same readings in
order gave one spell, so that expectation was itself the bug. The test now has a clear reading between them.

## What remains

- Each list keeps 32 entries, so a backlog with more fires than that can repeat an alert.
- If a fire's readings are split between posts, a gap of over ten minutes that no post can bridge gives two alerts.
- A clear reading that is dated back between two consecutive hot ones parts them only at the post that gets all three.
- A reading raises one alert. If a second rule that it meets comes late, the alert does not gain that rule's words.
