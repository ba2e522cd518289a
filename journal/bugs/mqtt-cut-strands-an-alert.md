# One cut of the link to the broker stranded an alert

**Found by** the tester of the edges, a model.

**How it showed.** Behind 500 unwanted readings, an alert that was going out at a cut never came, though later ones did.

**Cause.** The search moved on before the broker had answered, and never went back.

**Fix.** It moves on only after the answers. If any was a refusal, or found no subscriber, it begins again 5 s later.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_an_alert_behind_a_backlog…`.

**Cost.** While something is left, the waiting entries are read every 5 s.
