# Checks on a neighbour use up an IP radio's duty cycle

**Found by** the fault search, in seed 7500000275.

**Showed as** a relay that kept a delivered file for hours, behind a lossy IP radio of 20 kbit/s at 1%. It sent 2,740 probes in two hours.

**Cause.** A watched neighbour is probed after 5.4 s of silence, but its duty cycle lets it beacon only every 9.6 s. Over a round trip of 2 s each check takes four probes.
That was all the airtime that the radio earned. Probes may spend the reserve and the normal lane may not, so that lane never moved, and the watch never ended.

**Fix.** Silence calls for a probe no sooner than one probe for each peer would take a sixteenth of the duty cycle. Modems already had that rule.

**Test.** `test_checks_on_a_silent_neighbour_do_not_use_up_an_ip_radios_duty_cycle` in `tests/bugs/test_search.py`. The change alone takes the case from 13 failures in 100 timings to none. So does a thirty-second.

**Cost.** An idle neighbour that has burnt is noticed later under a small duty cycle. At 1% that takes 17 s for each peer at 20 kbit/s, and 111 s for each at 3 kbit/s. A radio with no duty cycle is unchanged.

**Wrong guess.** The probes ask for credit, so I first looked for grants that lapse. The sender had credit all along.
