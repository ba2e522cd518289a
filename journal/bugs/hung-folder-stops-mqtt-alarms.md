# A hung folder stopped MQTT's alarms at the next connection

- **Found by** the second tester of alarms, a model, from a lead of the tester of paging.
- **How it showed.** With `may_send`, a broker that restarted while the folder hung got no more alarms. `status` showed the faults.
- **Cause.** The claim of the topic waited for a save, before the session that publishes alarms. By reading, so could the readers' acknowledgements.
- **Fix.** The claim goes on as it does after a save that fails. Readers that the folder holds up finish inside the session, beside the alarms.
- **Test.** `paging/hung-folder-stops-mqtt-alarms.py`. No test shows the readers' part.
- **Cost.** A crash during the hang loses the note of that claim, as after a failed save.
