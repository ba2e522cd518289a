# A refused MQTT claim was made again and again

- **Found by** a run of CI, traced by a developer, a model.
- **How it showed.** With an access list that forbids the claim and the replies, four tasks had not all been taken after two minutes. Run 24 at once,
  the test took over 25 s in 36 of 48 runs.
- **Cause.** Mosquitto hangs up just after it refuses a publication. When the refusal and the hang-up were read together, the claim's work finished,
  but the session threw its result away and reported the hang-up. So the bridge began again, until it won that race.
- **Fix.** A session whose work has succeeded returns that, whatever became of the connection. None of 48 runs then took over 7 s.
- **Test.** `test_tasks_are_taken_from_a_broker_that_forbids_the_replies` in clients/python/tests/test_mqtt.py. Without the fix it fails only now and
  then.
- **Cost.** None.
