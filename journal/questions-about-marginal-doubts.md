# A destination still asks about marginal doubts

After a lost disk, a destination doubts every message whose age may precede the loss. A doubt is *marginal* if the bounds on that age also allow the message to be newer.
The destination then asks the source, which knows the exact age. A design review proposed asking only about tasks. It expected "a few more `in_doubt` reports", and 1,500 ordinary seeds had passed without the questions.

## What was measured

Both builds are of 363a27e4, and the seeds were fresh.

| | asking | not asking |
| --- | --- | --- |
| 3,000 seeds from 73,500,000 | 1 fails, by a delay | the same one |
| 500 with full stores, from 876,500,000 | none | 1: in seed 876500166 a reading that is newer than the loss stays in doubt |
| 500 with damage, from 3,000,650,000 | none | none |
| scripted tests of doubt | all pass | 6 fail |

Five of those tests find a needless doubt. In one it is an alert, which would be withheld until an operator settled it. The sixth, in `tests/ages.rs`, needs a question to tamper with.

## Why the questions stay

Deleting them saves about ten lines. Tasks need the question, its schedule and its answer anyway, and a source must go on answering destinations of release 0.4.0.
The review's 150 lines counted the redating of retries too. Since the review, [a sealed date can also add doubt](dates-and-identity.md), and that design counts on the source to clear a doubt that came of a wrong date.
Ordinary seeds rarely reach the case, which is why they passed. The change is kept as `experiments/no-questions-about-marginal-doubts.patch`.

## What else looked useless

Acknowledging by id now takes effect only with a later position. On reading, that seemed to leave two sets in `inbox/books/ahead.rs` with no job. Neither deletion was run.

- `confirmed` holds the acknowledgements that a position has confirmed, which is now all new ones. But a store of release 0.4.0 can hold unconfirmed ones, and a source must not be told `expired` of those.
- `shown` holds the entries that were shown as skipped, which a call can now say itself. But a program that follows the manual of 0.4.0 does not say so, and its call would turn a skipped task into a receipt.
