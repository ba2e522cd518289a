# An alert stayed where the node list put its sensor

Found by the tester of the clients, a model, with real processes. 0.3.0 has it too.

**How it showed.** A sensor stood 34 km from its listed place, and said so in a reading. Its alert overtook that reading, and the console and TAK showed the fire at the listed place for good.

**Cause.** A fix that came late replaced only another fix, and never the place of enrolment.

**Fix.** That exception is gone. A fix from after the alert still changes nothing.

**Test.** `crates/post/src/picture/alerts.rs`: `the_place_of_enrolment_gives_way…`. It failed without the fix.

**Cost.** None.
