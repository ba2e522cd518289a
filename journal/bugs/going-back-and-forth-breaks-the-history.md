# Going back to 0.5.0 and upgrading again made the history "damaged"

**Found by** the tester of the operator's tools, a model.

**How it showed.** Every export that spanned the hour in which 0.5.0 had run broke off with no rows.

**Cause.** Release 0.5.0 opens the newer file, and changes rows without their checksums.

**Fix.** The vantage is written in two rows, of which 0.5.0 knows one. If they differ at an opening, the checksums are forgotten. Triggers could have done that row by row, but would also excuse any other program's changes. To make 0.5.0 refuse the file would bar going back.

**Test.** The script of this name, which fails on 60e85672.

**Cost.** After such a return, earlier hours have no checksums, like those that 0.5.0 wrote. It goes unnoticed if 0.5.0 wrote only other posts' readings and never its vantage.

## What the fix bred

The tester of this fix, a model, upgraded a post whose history had one old bad page, and the whole file was set aside. Every file from 0.5.0 lacks the second vantage, so the first start read every hour
to forget checksums that did not exist. The step that adds the columns now copies the vantage too. `upgrade-sets-a-whole-history-aside` shows it, and it costs nothing. A post that goes back and forth with a bad page still meets that scan.
