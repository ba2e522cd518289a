# Contacts of 2 s passed no piece of a file

**Found by** the tester of the links, a model.

**Showed as** a file of 30 kB that made no headway in 33 contacts, on a link of 300 ms or of 20 kbit/s.

**Cause.** A cut of over 3 s ended the meeting. Each contact was used up by opening the next, by hellos and by an offer.

**Fix.** After two meetings that were shorter than eight exchanges of a full frame, the next waits out cuts of 12 s, then 24 s, then 48 s. That is forgotten five minutes after the last brief one.

**Test.** `stranding::flapping`.

**Cost.** When such a neighbour really has gone, routes through it last up to 48 s longer, or 12 s if anyone else is heard meanwhile (brief-passes-black-hole-a-steady-path.md). Contacts this short that are more than 48 s apart still carry nothing.

**What failed.** A long meeting at first reset the count. But a meeting that the peer ends at its return looks long, so the two ends reset each other, and cuts of 20 s were never waited out.
