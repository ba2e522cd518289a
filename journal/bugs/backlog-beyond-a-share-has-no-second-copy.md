# Open: a backlog beyond a flow's share of the only neighbour has no second copy

Found by the tester of the final code, a model, in seed 868012965 and on real nodes.

**How it showed.** A source accepted 100 readings. Its only neighbour, with a store of 128 kB, mirrored 83 and stopped with 58% free. The source was rolled back, and 17 were lost. `status` had counted them as on one disk.

**Cause.** By reading, one flow may take only about 40% of a relay's store, so that it cannot shut out others. A mirror's copies count too, and the source goes on accepting.

**Fix.** None was tried, for lack of time. The source could refuse readings then, or the share could give way while nobody else wants the room.

**Test.** The seed is in `tests/bugs/seeds.txt`.

**Cost.** None.

What this left open was [mended in 0.5.0](../rationed-second-copies.md).
