# The keys of finished tasks jammed a small leaf

**Found by** the tester of the leaves' fixes, a model, on real processes. It was a regression, which no release had.

**How it showed.** After 307 to 329 tasks on errands, a leaf with 24 KiB refused every reading although it held none. It could not finish its running task, or tell the issuer why the next one waited.
That lasts as long as the tasks' lifetimes, which can be 30 days.

**Cause.** The batches of keys have the tier of answers, and nothing else bounded them. So they took every page that readings and answers may enter.

**Fix.** They take at most half of that tier's room.

**Test.** `trials::keys_leave_room_for_readings_and_for_naming_the_task_that_waits`.

**Cost.** With 24 KiB, a keyed task waits once about 185 live ones have run, in place of about 320. Its issuer is told.

**Still open.** The books of twelve posts take about 10 KiB, and lie among the batches. On 24 KiB they jammed a leaf in the same way after 190 to 208 keyed tasks, with each post restarting between its tasks.
With 64 KiB all 240 ran, as they did on 0.7.0 with 24 KiB. To count the books against the keys' half would stop every post at its tenth key. The log would have to move notes out of pages with cargo,
and that was not tried. `trials::the_books_of_twelve_posts_leave_room_for_readings_in_the_least_flash` is expected to fail.
