# A relay takes half of the air from a file that has no second disk

**Found by** the fault search, in seeds 12100000102, 12100000294 and 12100000329.

**How it showed.** A file of 20 kB over two clean hops was whole at the relay only seconds before it was delivered.

**Cause.** The relay passed on each piece before it invited the next, on the same channel.

**Fix.** It holds a file's pieces while the rest keeps coming from the source on the same modem, and will fit. A pause of three pieces' airtime ends the wait. What is held counts as no queue.

**Tests.** `custody/full_air.rs` has a file of 60 kB on LoRa, which outlives its source at 15 timings of 20. With no loss, that was late at 20 timings of 20, and now at 1. Shrunk, the three seeds went from 20, 20 and 18 to 1, 5 and 4. What is left was not traced.

**Cost.** Over two hops that file takes 351 s, and took 355. A longer chain no longer uses its first hop and a far one at once, which was not measured.

**What failed.** The first version forgot backpressure. At 16 kB the relay told the source to hold back, and then waited for it. It was late at 10 to 14 timings.
