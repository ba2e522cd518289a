# A live task waits behind a stale one, after their carrier was switched off

**Still open,** for the reason that [the blackout](known-tasks-wait-after-blackout.md) is.

**Found by** the tester of the core, a model.

**Shows as** a task that lies on its device until it expires. A truck took two, was off past the first one's lifetime, and then met only a device that it had never heard.

**Proof.** No monotonic clock was read on both sides of the truck's gap. Let the truck instead reboot at once on a clock that has jumped by the gap, in a valley where the device booted on the same wrong time.
The truck and the device then see the same bytes, the issuer's sealed date included, and the first task is alive.

**What was tried.** `experiments/pass-on-three-clocks.patch` counts the time off if the truck's clock, the issuer's date and the device's calendar agree. The script passes.
`clocks::two_clocks_that_restart_two_days_ahead_skip_no_task_until_it_is_cancelled` fails, with a live task ended.

**What frees it.** Any neighbour that the truck had heard before it stopped, or the issuer's question, which the next carrier brings.

**Test.** `clocks::a_device_passes_a_task_that_went_stale_while_its_carrier_was_off`, which is expected to panic.
