# `doubt settle` passed over lines that began with a path or a date

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A record made with `grep task logs/*` gave "0 that the application has", and four tasks ran again.
- **Cause.** Any line whose first word has a slash was taken for another MQTT topic.
- **Fix.** Every id that stands anywhere but in an entry's own place is noted with its line. If one of those is in doubt and has no entry, the command stops and names the line. That also covers an id nested in other JSON, and a line that was cut short and continued by the next.
- **Test.** `an_id_that_does_not_begin_its_line_is_never_taken_for_one_that_the_application_lacks`, in `crates/cli/src/doubt.rs`.
- **Cost.** A message in doubt that another's text quotes must be settled by name.
- **Not done.** Refusing every passed-over line with an id would refuse the bridge's `reply` topic. Counting such ids as had would be a guess: the line may say `skipped`, or be about something else.
