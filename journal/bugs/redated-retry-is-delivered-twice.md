# Partly open: a retry is delivered twice if its booking was made on a clock that was ahead

**Found by** the tester of the last fixes, a model.

**Showed as** a reading that was given to the application again. It was booked on a clock 40 s ahead and delivered, the post lost its disk and its record, and the sensor lost its disk. Release 0.3.0 does the same.
If no receipt was asked for, a plain restart of the source is enough.

**Cause.** A destination that has lost its disk takes a retry as new if its booking is newer than the loss. The booking has only a date. That is too late if the clock was ahead as the node restarted, or has been since its first start.

**Fix, for a restart.** A node that has ever met another leaves out of the date any time off that no second clock has confirmed.

**Cost.** A booking that is made between a restart and the next meeting looks older by the time off. If its destination lost its disk in that time, and the source restarts again before it has accepted the message, that is in doubt.
The tester of the final code, a model, met that in seeds 170095299 and 170036863, which passed before. A needless doubt is the lesser fault, so the fix stays.

**Still open** for a node that has met nobody since its disk was new. It has no earlier date to fall back on.

| tried | why it lost |
| --- | --- |
| `experiments/undated-bookings.patch`: such a node's bookings count as of any age | It mends the test. But a retry is then in doubt at any destination that has ever lost a disk, with every clock right. Seven cases of `found` fail, and three more of the first 8,000 seeds (1056, 2245, 4934). |
| `experiments/redate-on-an-empty-disk.patch`, a fix of needless doubt (seed 863009950) | It widened this to retries on a clock that was behind, and was undone. |

A booking could carry its calendar's offset, and be doubted only once that has changed. That was not built, since commands and gateways of 0.3.0 would refuse its text.

**Tests.** `unused_bookings::a_retry_that_was_booked_just_after_a_restart_is_delivered_once`. `nor_if_it_was_booked_on_a_clock_that_was_ahead` is expected to fail, and the test before it is its control.
