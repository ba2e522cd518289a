# Two nodes that heard each other never met again

**Found by** the fault search, in seed 121000331.

**Showed as** a sensor that still owed a task six minutes after its only link had come back.

**Cause.** A cut had ended the meeting at one end only. The other end then got a beacon, 17 s late, from before the first had restarted, and said `Hello` to that earlier start.
The first answered with an offer of a handshake, which the other could not take. Each later beacon kept that offer alive, so the first never said `Open`. The other heard beacons, and took its meeting for sound.

**Fix.** A beacon no longer keeps an offer alive if there is a session with that peer. The offer lapses in about half a minute, and `Open` follows.

**Test.** `stranding::routes::two_nodes_meet_again_after_an_offer_that_nobody_answers`.

**Cost.** None that we know of. A peer that has really lost the session keeps the offer alive by repeating its `Hello`.
