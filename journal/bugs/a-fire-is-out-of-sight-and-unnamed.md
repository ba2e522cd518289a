# A fire among lesser alerts was out of sight and unnamed

- **Found by** two testers of the console, both models. It had twice been called fixed.
- **How it showed.** On a phone, six sensors raised lesser alerts and one then raised a fire, and only the counts changed. On a
  desktop, six lesser alerts pushed a fire out of sight. A banner that had been scrolled stayed so, even after it had emptied.
- **Cause.** The foot named one hidden alert, the newest, on one line that a phone cut off. Its test read `inner_text`, which
  includes clipped words. Nothing ever scrolled the list back. The post also gave the page only the newest 200 rows.
- **Fix.** Alerts that differ only in their figures are of one kind. The foot quotes as many hidden wordings as it measures to fit, with
  kinds and nodes in turn, and counts the rest. The post picks its 200 rows likewise. A new kind goes on top, and scrolls the list there.
  We did not rank by words such as "fire", since a fleet may use any language or a code.
- **Test.** `tests/post/test_console_visible.py` asks Chromium what lies on top at each letter, at three sizes.
- **Cost.** The foot takes up to a fifth of the screen. Among more different wordings than fit there, a fire is only counted.
