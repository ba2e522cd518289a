# Cancelling again and again filled the stores

**Found by** the fault search, in seeds 860005463, 863001355 and 613001453. The first was wrongly put down to the search's operator.

**How it showed.** A device named a task as blocking, and then burnt. The operator cancelled that task every 20 s, since `status` went on naming it. After half an hour the issuer and its mirror each held
over 100 cancellations of it, in 15% of their stores.

**Cause.** Cancelling a named task again always wrote a new question, since the device may have lost the first.

**Fix.** No question is added while one about that task is still here and the device has no route (`has_question_waiting`).

**Test.** `found::cancelling_again_for_a_device_that_is_gone_stores_nothing_more`.

**Cost.** Such a repeat reads the issuer's control messages for that device.
