# The journal

Each file below records one design decision: the problem, every option that was tried with its numbers, and the wrong guesses. A file describes the code as it was
when the decision was made. [The manual](../docs) describes it as it is. [bugs/](bugs) has a note for each cause of a bug, named for what went wrong.

## Custody, receipts, order and doubt

- [An alert for all posts is one message to each, whose body crosses a link once](alerts-for-all-posts.md)
- [Alerts that a crew can check](alerts-for-crews.md)
- [A message for any post](any-post.md)
- [Posts that cannot deliver, and posts that nobody knows](posts-that-cannot-deliver.md)
- [Ids before messages](bookings.md)
- [A chain in which nobody acts](chains-and-probes.md)
- [Checking the promises of 0.5.0 together](check-of-0.5.0.md)
- [Checking the promises of 0.7.0](check-of-0.7.0.md)
- [The collapse under several hubs](collapse-under-several-hubs.md)
- [Keeping what has been learnt on rough ground](rough-ground.md)
- [Custody at every hop, or only where the path breaks](custody-where.md)
- [A doubt is not final](doubt-is-not-final.md)
- [A file should not start again when its route changes](files-that-restart.md)
- [What a finished start costs](finished-starts.md)
- [A group is one message for each member, accepted in one commit](groups.md)
- [One owner for a waiting task](one-owner-for-a-waiting-task.md)
- [The last known losses and wrong answers of 0.5.0](last-known-losses.md)
- [A retry whose key was lost with the disk](lost-keys.md)
- [What a source says from an old disk](old-disk-reports.md)
- [One fate for each message](one-fate.md)
- [One page for a small commit](one-page-a-commit.md)
- [One query, and one signed answer](one-query.md)
- [One owner, and watchers](owners-and-watchers.md)
- [Pieces, and custody as a chain](pieces-and-chains.md)
- [A retried task has the place of its booking](place-of-a-retry.md)
- [Posts ask each other for the newest facts](posts-share-a-picture.md)
- [A destination still asks about marginal doubts](questions-about-marginal-doubts.md)
- [Second copies were rationed by guesses](rationed-second-copies.md)
- [Receipts, expiry and task order](receipts-and-order.md)
- [Receipts that are held back, and the rolls that lost](receipts-held-back.md)
- [Who owns a flow, and the relay's roles](relay-borders.md)
- [A tree of modems casts in common rounds](rounds-of-casts.md)
- [A safe sensor and device in a few lines](safe-first-programs.md)
- [Sparing a sensor that is short of power](saving-power.md)
- [Second copies behind fresh readings](second-copies-behind-fresh-readings.md)
- [Second copies behind large tasks](second-copies-behind-tasks.md)
- [What was served, across a restore](served-across-a-restore.md)
- [Changing the position before serving](position-before-serving.md)
- [Alerts pass the inbox](alerts-pass-the-inbox.md)
- [Alarms](alarms.md)
- [An alarm is owed](alarms-are-owed.md)
- [Owning an inbox once](owning-an-inbox-once.md)
- [The cliffs of a post](cliffs-of-a-post.md)
- [Backups and retirement](backups-and-retirement.md)
- [Restoring a post with its bridge](restoring-a-post-with-its-bridge.md)
- [Clear readings at another post](lulls-at-another-post.md)
- [Sensors that sleep and still relay](sleep.md)
- [A leaf on a microcontroller](leaf.md)
- [A leaf's books in parts](leaf-books-in-parts.md)
- [Putting the machine to sleep](sleeping-machines.md)
- [What is slower than in 0.4.0](slower-than-0.4.0.md)
- [Spreading a group's file](spreading-objects.md)
- [Part of a file that nobody will finish](stranded-parts.md)
- [A lost disk holds up tasks for a minute at most](tasks-in-doubt.md)
- [A second disk for unread reports](unread-reports.md)
- [A crowd that begins an overload at once](crowd-begins-at-once.md)
- [A batch reserves its air](reserving-the-air.md)
- [Second copies when a parent in rounds is lost](when-a-parent-is-lost.md)
- [Second copies, once rounds were the default](second-copies-on-rounds.md)
- [Attempts at the second copies that are still late](last-late-copies.md)
- [Refusing readings from the start of an overload](window-for-readings.md)

## The node's parts and their speed

- [The process around the node](daemon-event-loop.md)
- [The client interface and enrolment](daemon-interface.md)
- [What a node uses over a day, and in a fleet ten times the size](fleet-footprint.md)
- [Backlogs that freeze or outgrow a node](huge-backlogs.md)
- [Crates below the node](lower-crates.md)
- [Cutting the node into parts](node-parts.md)
- [Winning back one node's speed](one-node-speed.md)
- [Packing a body: a dictionary, or the changes in its numbers](packing-bodies.md)
- [Packing and encryption in the node](packing-in-the-node.md)
- [A port has flows of its own, and carries no readings](ports.md)
- [Rounds against the cases that contention had met](rounds-against-old-cases.md)
- [Deleting the old engine](deleting-the-old-engine.md)
- [What goes down or sideways in rounds](down-and-sideways.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Work follows what has changed](work-follows-change.md)

## Routing and copies

- [One budget for talk, and why routes are not broadcast](budget-for-talk.md)
- [Copies of tasks held up the tasks](copies-behind-tasks.md)
- [Why copy pressure drained slowly](copy-pressure-drain.md)
- [Why copy pressure takes more air than in 0.3.0](copy-pressure-spread.md)
- [Copy pressure: the changes, together](copy-pressure-together.md)
- [Copy pressure: every second of the post's channel](copy-pressure-accounted.md)
- [Copy pressure: the tail waited behind links that had gone](copy-pressure-dead-links.md)
- [A handshake that one end has forgotten](forgotten-handshakes.md)
- [Devices that are far away, or off the sender's tracks](far-devices.md)
- [A reading's first copies go anywhere](first-copies-go-anywhere.md)
- [Why the whole fleet's heal collapsed on real processes](fleet-heal-collapse.md)
- [Flight plans](flight-plans.md)
- [Logs that takers pull](logs-that-takers-pull.md)
- [What crosses sensors, and why offers stay](what-crosses-sensors.md)
- [Lookups that end by name, and follow a tree](lookups-by-name.md)
- [News that waits, and lookups that merge](news-that-waits.md)
- [One holder sends: a trial that did not pay](one-holder-sends.md)
- [Finding a device without flooding the fleet](roll-calls.md)
- [Routing across gaps](routing-across-gaps.md)
- [Readings run downhill](routing-downhill.md)
- [Nothing waits for ever](stranding.md)
- [Talk that starved tasks at a duty cycle of 1%](talk-at-one-percent.md)
- [Tasks wait on islands](task-depots.md)
- [What a copy is worth](what-a-copy-is-worth.md)
- [When a path appears](when-a-path-appears.md)

## Stores and room

- [A disk that forgets](disk-that-forgets.md)
- [A bare mount point is not a lost disk](edges-disks.md)
- [A large message and a small destination](full-destinations.md)
- [Permits, kinds of note, and the inbox's layers](permits-and-the-inboxs-layers.md)
- [The reserve of a small store](reserve-of-a-small-store.md)
- [Which rules for room earn their place](room-rules.md)
- [Stalls in full stores](stalls-in-full-stores.md)
- [A summary that grows](summary-that-grows.md)
- [The end of running beside 0.4.0, and of going back](end-of-old-releases.md)
- [A store has a name](store-has-a-name.md)
- [A log of our own, or redb](store-log-or-redb.md)
- [Staying under the cap, and living on a full disk](store-space.md)
- [Telling a torn commit from a damaged one](store-torn-or-damaged.md)

## Links

- [A crowd meets its post](a-crowd-meets-its-post.md)
- [Radios that are missing, renumbered or asked for absent peers](edges-radios.md)
- [Every datagram that calls for an answer pays](every-question-pays.md)
- [Far, lossy and poor links](far-and-lossy-links.md)
- [Hearing is not meeting](hearing-is-not-meeting.md)
- [The link's own bytes](link-bytes.md)
- [Keeping a shared half-duplex radio just under 90%](link-credit.md)
- [Crowds that appear at once](link-crowds.md)
- [Beacons, sessions and meetings](link-meetings.md)
- [Pricing a link by what it delivers](link-prices.md)
- [Relays on flapping links](link-relays.md)
- [Airtime that a radio cannot hear](link-unheard.md)
- [Measuring radios, and slowing them](measured-radios.md)
- [Why the heal storm and copy pressure miss the 30 s](shared-channel-gridlock.md)
- [Links that die under a backlog, and tasks on long chains](stalls-and-trails.md)

## Clocks

- [Clocks that jump alike](clocks-that-jump.md)
- [Who may vouch for time off](clocks-with-no-battery.md)
- [No date may decide identity](dates-and-identity.md)
- [Doubt that a wrong clock causes](needless-doubt.md)
- [Only running time deletes](only-running-time-deletes.md)

## Keys and security

- [A relay must not be able to end a message](ages-and-liars.md)
- [Nothing travels unencrypted: keys that follow from numbers](keys-from-numbers.md)
- [Each revocation carries the whole list](list-of-revoked-keys.md)
- [A revocation keeps what it refuses](quarantine.md)
- [A captured sensor could not forge, but it could stall](security-captured-sensor.md)
- [Fuzzing live nodes, not only decoders](security-fuzzing.md)
- [Changing keys while messages wait](security-rotation.md)
- [One key a node, derived from the authority's seed](trust-keys.md)

## Posts, gateways and planners

- [Figures that a reader can run](figures-that-a-reader-can-run.md)
- [The console acts only on what the operator can see](console-shows-what-it-knows.md)
- [Dating an export by a clock that may be wrong](gateway-dates.md)
- [The gateway is an application with a spool](gateway-design.md)
- [What other implementations made of the gateway](gateway-interoperation.md)
- [The gateway's spool is a cache of what its node holds](gateway-spool-is-a-cache.md)
- [What a gateway holds on one disk](gateway-on-one-disk.md)
- [Health rides on readings](health-on-readings.md)
- [Only a consumer's word delivers over MQTT](mqtt-consumers-acknowledge.md)
- [Telling a crashed post from a copy of it](mqtt-crash-or-copy.md)
- [Errands as ranges](errands-as-ranges.md)
- [A post's history is ordered by time, and summed up by the hour](post-history.md)
- [One alert for each fire, in any order of arrival](post-rules-in-any-order.md)
- [No guess joins two fires](no-guess-joins-two-fires.md)
- [MQTT as one more custody hand-off](post-mqtt.md)
- [The console watches, and does not read](post-watching.md)
- [One reader for positions](reading-positions.md)
- [A report that answers a planner](report-for-planners.md)
- [Contacts are solved, not sampled](scenario-contacts.md)
- [Reading what people and other tools write](scenario-input.md)
- [A replay that stays small](scenario-report.md)

## Narrow radios

- [A carrier's pass over modems](a-carriers-pass-over-modems.md)
- [One budget for each modem](budget-on-modems.md)
- [Judging a link before using it](faint-links.md)
- [What a link costs in rounds, and whom to join](prices-in-rounds.md)
- [Crowds that drown or exhaust their post](hidden-crowds.md)
- [Backlogs on modems go in bursts](bursts-on-modems.md)
- [Calls that starve on modems](calls-that-starve-on-modems.md)
- [One meeting, on the best radio that works](choice-of-radio.md)
- [Starting a mesh on modems](cold-starts-on-modems.md)
- [Copies on narrow radios, and under a mast](copies-on-narrow-radios.md)
- [Keeping a duty cycle with no disk](duty-cycles.md)
- [Judging the second copy of every message](every-second-copy.md)
- [Spending what the law allows, and accepting only what can be copied](spending-and-admission.md)
- [What a calm modem need not wait for](haste-on-calm-modems.md)
- [A way of sending for radios whose frames collide](link-modems.md)
- [Rounds on modems](rounds-on-modems.md)
- [One cell under rounds: duty cycles and crowds](rounds-in-a-cell.md)
- [Rounds in trees](rounds-in-trees.md)
- [Rounds in full meshes](rounds-in-full-meshes.md)
- [Sleep and casts in rounds](sleep-and-casts-in-rounds.md)
- [Carriers on rounds](carriers-on-rounds.md)
- [Rounds among carriers](rounds-among-carriers.md)
- [Tasks among carriers, and against a backlog](tasks-among-carriers.md)
- [Keeping a modem under 90% when it cannot hear what keeps it busy](unheard-airtime.md)
- [Rounds where the mesh is calm](rounds-when-calm.md)
- [Rounds on real processes, and the jitter that nobody states](rounds-on-real-processes.md)
- [Metered radios](metered-radios.md)
- [Drivers for radios that can be bought](modem-drivers.md)
- [Presets, and the rules of the bands](radio-rules.md)
- [One task for 961 sensors on modems](orders-on-modems.md)

## Testing and measuring

- [Auditing the promises from outside](audit.md)
- [The baseline, and what was gained on it](baseline.md)
- [What a lone reading costs on each hop](cost-of-a-hop.md)
- [What closing the known losses cost](cost-of-closing-the-losses.md)
- [What the round of bug fixes cost](cost-of-the-bug-round.md)
- [Can the checks see?](fault-planted-bugs.md)
- [What the fault search, and reading, found in the node](fault-search.md)
- [How the leads on the clients and the post ended](leads-clients.md)
- [How the leads on the connectors ended](leads-connectors.md)
- [Leads about stores and second copies](leads-custody.md)
- [How the leads on links and routes ended](leads-links.md)
- [Testers' leads about keys and the operator's tools](leads-operator.md)
- [Testers' leads about order, doubt and reports](leads-order.md)
- [Where the manual promises less than the brief](limits-reviewed.md)
- [The tests that had been loosened, read a second time](loosened-tests.md)
- [Comparing the policies](policies-compared.md)
- [The link emulator: exact in the model, cheap on the machine](run-emulator.md)
- [Starting, faulting and ending thousands of processes](run-processes.md)
- [The time that a build, CI and a simulated fleet take](build-time.md)
- [What the checker looks at, and what it excuses](sim-checker.md)
- [What a simulated event costs, and what was worth removing](sim-cost-of-an-event.md)
- [The fault search](sim-fault-search.md)
- [Changes of keys in the fault search](sim-changes-of-keys.md)
- [Making the simulator fast enough for the fleet](sim-islands.md)
- [Simulating a connected mesh on several cores](sim-lockstep.md)
- [Planning a fleet on real terrain](survey.md)
