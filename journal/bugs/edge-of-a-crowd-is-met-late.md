# A sensor at the edge of a crowd was met late

**Found by** the tester of the links, a model. Thirty sensors each came into the earshot of one member of a crowd of 150, with 20% loss. Up to six readings waited over 95 s.

**Cause.** A member does not call one who hears few, since that one may be deaf. So the newcomer waited for the member's beacon, which in that crowd comes every 90 s.

**Fix.** A member whose beacons are over 10 s apart beacons sooner for a neighbour that has been heard for 8 s, is not met, and still hears few (`Beacons::beckon`).
One in the midst of the crowd hears many by then. The pause is never shorter than the crowd can bear, and grows with the time for which that neighbour has been heard.

The finder proposed this for those who hear nobody. That would miss two sensors that come together. A cap on the interval would cost every idle crowd four times the beacons.

**Test.** `one_who_hears_a_single_member_of_a_large_crowd_meets_it_in_time`.

**Cost.** A deaf node in the midst of a crowd raises its beacons to 5% of the channel for a minute or so, and less and less afterwards.
