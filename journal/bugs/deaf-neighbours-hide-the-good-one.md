# Deaf neighbours hid the one that could hear

**Found by** the tester of the links, a model.

**Showed as** a sensor with a weak transmitter that met nobody in 212 s, among 16 trucks that could not hear it.

**Cause.** It called the cheapest offer for 6 s, and shunned it for 60 s. With ten such offers, the first was forgiven before a dearer one had its turn.

**Fix.** A neighbour that has not answered comes after all that were tried before it, or never. On a radio with air to spare, each failure also doubles the number called at once, up to eight.

**Test.** `company`, in the routing crate.

**Cost.** A few more calls from a node that nobody answers.

**Not done.** Shunning for longer at each failure. A link that had begun to work would then have been left unused for more than the promised 60 s.
