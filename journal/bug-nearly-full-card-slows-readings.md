# A post whose card is nearly full takes ten readings a second

- **Found by** the tester of the fixes to the store, a model.
- **How it showed.** Another program left 56 to 80 kB free on a post's card. Of 1,500 readings from next door, 920 came in 95 s. They take 1 s with
  300 kB free, 3 s with 24 kB and 23 s with none.
- **Cause.** By reading: `fits_beside` keeps 73 kB back from readings and 47 kB from urgent pieces. Between the two, `may_pass_through` denies the
  escape buffer, and `may_unblock` admits one piece at a time.
- **Fix.** **Still open; none was tried.**
- **Test.** `tests/bugs/scripts/operator/nearly-full-card-slows-readings.py`, expected to fail.
- **Cost.** None.
