# A report hid what its battery rests on, and a survey hid its unreached sensors

- **Found by** a tester of the reports, a model.
- **How it showed.** A battery's size came with no board and no number of dark days. On a survey's map, the first hub's sensors were as
  red as those that nothing reaches, and no table named those.
- **Cause.** The report left the figures out. Hubs took their hues from the whole wheel, beginning with red.
- **Fix.** The report states them. Hubs take no red, and the page lists the unreached.
- **Test.** `tests/report/test_survey_pages.py`.
- **Cost.** The hubs' colours are a little closer to each other.
