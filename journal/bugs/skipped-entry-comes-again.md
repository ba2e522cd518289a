# A cancelled message came as skipped at each question of its source

- **Found by** the tester of the core, a model.
- **How it showed.** One page had the same id eleven times.
- **Cause.** `close` took every piece in doubt for one that was doubted on a loose age, and gave it a new entry. One that had been served stayed in doubt, so that happened again.
- **Fix.** What this disk has served is left out there.
- **Test.** `restores::pages::a_cancelled_reading_is_skipped_once…`; `core7/skipped-entry-comes-again-after-its-acknowledgement.py`.
- **Cost.** None.
