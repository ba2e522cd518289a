# `recv` acknowledged a task with no output

- **Found by** the tester of the record, a model.
- **How it showed.** With its output open only for reading, it exited with 0. An earlier tester had it as a lead.
- **Cause.** See recv-acknowledges-what-it-cannot-print.md.
- **Fix.** The same.
- **Test.** The same.
- **Cost.** The same.
