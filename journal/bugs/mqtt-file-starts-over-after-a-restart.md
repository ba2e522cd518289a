# A file started over on MQTT after the post restarted

**Found by** a tester of the connectors' fixes, a model. The consumer had acknowledged half of it.

**Cause.** The acknowledged ranges were only in memory.

**Fix.** They are a table in the post's folder, saved with its other changes. Nothing waits for that, so a crash repeats the last few parts.

**Test.** The script of this name. **Cost.** One small row for each file under way.
