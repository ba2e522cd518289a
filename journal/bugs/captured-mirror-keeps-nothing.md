# Open: a captured mirror can agree and keep nothing

Found by a model that read the manual, which says so.

**How it shows.** A captured sensor takes a mirror's copy and discards it. If the source then burns, the message is lost.

**Why no fix is possible.** A captor can act as an honest mirror, and pass any test of what it holds, until the source has burnt. No node can tell it from an honest one before then. Only a third disk would help, and only
against one captor. The promise is that losing any *one* node loses nothing, and this takes two.

A captor that fills its neighbours' stores, under as many flows as it likes, breaks no promise either. They refuse, and the senders keep their messages.
