# After a jam of both radios, a dead modem shuts out a sound one

**Found by** the tester of the links' fixes, a model. [The fix for a deaf second radio](bad-second-radio-starves-a-slow-modem.md) bred it,
and no release has it.

**Showed as** an alert that had not come after 90 s, on real processes with LoRa and a fast modem at 1%. It had taken 20 s before.
In the simulator a reading took 186 to 270 s.

**Cause.** A modem that had made way in vain ignored every challenge until it had earned 100 frames. A jam of both radios looks the same.
When the fast modem alone was jammed soon afterwards, the post kept its dead meeting and turned away the sensor's calls on LoRa.

**Fix.** The pause covers only a modem's own offer to make way for an IP radio. A peer's call, or another modem in earshot, challenges as before.

**Test.** The case `second-modem-after-a-jam-of-both`.

**Cost.** Beside a second *modem* that is deaf, a slow one makes way in vain as often as it used to.

**A lead that was not this.** Seed 10500100534 ended with tasks still waiting at 7 timings of 52, against 1 before that fix. It does so at 7 without the
pause too, and at 6 without the limits on saturation as well. The seed fails at 50 to 52 timings in each of these builds. The rise is not traced.
