# Pieces with no route filled a full relay's memory

**Found by** the tester of stores, a model, by reading.

**How it showed.** Twelve devices each went out of reach as a large task began to cross a full relay. After that only 56 of 100 readings for a reachable post passed in 30 s. Each further device would take more of what was left.

**Cause.** What passes through the escape buffer stayed there when its route went, for as long as it lived.

**Fix.** When the buffer is tight and a flow that has a route is refused, the pieces that have none are dropped and returned to their givers (`clear_escape_buffer_for`). No custody was signalled for them.
They are not dropped sooner, since a carrier may yet deliver them.

**Test.** `passing_over::tasks_that_have_lost_their_route_in_a_relays_memory_hold_up_nothing_else`.

**Cost.** Those pieces are sent again.
