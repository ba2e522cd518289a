# A drone kept its copy of a cancelled alert

**Found by** the fault search, seed 72169679.

**Showed as** a copy that stayed owed until its lifetime ended, on a connected path with no fault.

**Cause.** It had been put down to a notice that never came. In fact a sensor lifted the alert to the drone, the drone handed it back once a route appeared, and the sensor dropped it because it held the cancellation.
A holder asks nothing about pieces that one before it will ask about, and the drone still counted the sensor as that.

**Fix.** A neighbour that has been handed a piece back no longer counts as before it.

**Test.** `found::a_holder_asks_about_what_it_has_handed_back_to_the_one_before_it`.

**Cost.** A query in that case.

**Still open.** A spare of a question can miss its notice (`experiments/open-cases/spare-of-a-question.jsonl`, seed 417035824). Nobody owes it, and it goes when its room is needed.
