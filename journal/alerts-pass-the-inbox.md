# Alerts pass the inbox

## The problem

The inbox is one log, read in order. Behind a drone's two million readings, `recv` got an alert after 67 s. The console's watcher and the MQTT bridge's search
walked the same log, so they could be as late.

## Options

Only the last was built. The others were thought through against the inbox's promises.

| option | fault |
| --- | --- |
| Give readings their entries only a page ahead of the owner. | Watchers follow entries, so the console and the history would stop whenever the application did. |
| Move the readings behind the alert. | It rewrites a note for each run, which can be millions, and watchers see them twice. |
| Swap the alert with the first unserved entry. | A watcher between the two places misses the alert or sees the reading twice, unless the swap is stored and every watch allows for it. |
| Have the node acknowledge the alert "by id" at the next revision. | Any later position would acknowledge it, even one from an empty page after a lost reply. |
| Raise the one mark for "served" up to the alert, as the bridges did. | All the readings before it then end `in_doubt` where they should be `expired`. |
| A second inbox for alerts. | Programs that follow the manual would never read it. |
| **A position also names a stretch of alerts, and alerts have a mark of their own.** | A page that is read again can begin differently. |

A position is the only thing that an owner stores, so it must say by itself which alerts its page had. The mark for alerts is written with a new revision, and so is their
acknowledgement. A disk from before either then shows as old, and an owner with no record gets a prelude as for any page. The rest is the existing bookkeeping for entries
that were acknowledged out of turn.

A page of alerts alone was simpler, but an owner that lets an alert wait would then never see the head of its inbox again.

The log keeps the indexes of its alerts and tasks, so neither a page nor the new watch for them looks at a reading.

## Results

In the script with two million readings, on a machine at a load of 45, the application had taken 151,000 of 500,000 when the alert was raised, and got it in under 0.5 s.
It costs two more commits for each page that has alerts ahead of their turn, and nothing otherwise.

## What a second reading found

- **Clients of 0.6.0 stopped at the first such page.** Its `recv`, gateway and Rust client parse a position, and the manual has a node upgraded before them. Packing the stretch
  into the high bits of the old fields would have put limits on indexes and revisions. Their requests look like the new ones. But they print a position afresh, so each inbox position
  now has a leading zero that they drop, and alerts do not pass for a position that lacks it. They do for a read with no position, or the first `recv` would not show
  an alert first. So an old `recv` that has never read at this node can still fail.
- **An owner with no record starved in a fire.** Each new alert raised the mark, and so called for another prelude. With one alert between any two reads, it got nothing until the alerts
  alone filled a page. A page now ends its alerts at the mark while some under the mark have yet to be shown.
- **Acknowledging such an alert by id** marked all the readings before it as served, so they ended `in_doubt` and not `expired`.
- **A former owner was told `follows_on`** although another had taken an alert meanwhile, since the head had not moved. Its record then vouched for a time in which it had missed one.

`restores::alerts::posts` searches further, with two posts, small stores, lost replies and an owner that refuses a class and acknowledges by id.

The fault search then found two alerts that were never served, and ended `in_doubt` and not `expired`. The mark passed over one that was too old to serve, so that kind is now withdrawn first.
The other ended during the commit of its own mark. So the node now keeps apart how far it may serve and how far it has, as it does for other entries.

**Tests.** `restores::alerts`, which includes a seeded search over partial pages, cancellations, power cuts and restores, with and without a record.
