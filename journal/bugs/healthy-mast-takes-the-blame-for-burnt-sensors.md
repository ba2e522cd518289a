# A `silent` rule blamed a healthy mast, and the next burnt sensor paged nobody

- **Found by** the tester of paging, a model.
- **How it showed.** A mast with no application relayed for three sensors. One burnt, and the mast was paged. A second burnt, and nobody was.
- **Cause.** A hop counted as silent after half of the rule's time, though one that sends no readings speaks only every 20 minutes. What it relayed
  was no sign of life.
- **Fix.** A relay is blamed only if nothing behind it has been heard lately, and it would have spoken by now: it was sending readings, it is a post's
  neighbour, or it has missed its health report. Otherwise each sensor has its own alert.
- **Test.** `a_mast_that_passes_readings_is_not_blamed_for_a_burnt_sensor` and `nor_is_one_that_was_not_due_to_speak_…` in `picture/rules/tests.rs`.
- **Cost.** Under a rule of less than 22 minutes, a burnt mast that sends no readings and is no post's neighbour pages for each sensor behind it. Each
  judgement follows every node's path.
