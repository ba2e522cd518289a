# A relay can tell that a group's file was sent before

**Open.** The manual has always stated it. `a_relay_cannot_tell_that_two_orders_have_the_same_file` is expected to fail.

**Cause.** An object's key follows from the file's bytes, so the same file has the same name and the same parts.

**Considered, and not built.** The key could also follow from the order's key. A repeat would then still name the same object. But each order would store and spread its own copy, where a file that is sent hundreds of times now takes one. And a charter shows the file's exact length, by which a relay could tell almost as surely. Hiding that needs padding, which members of 0.5.0 would hand to their applications.
