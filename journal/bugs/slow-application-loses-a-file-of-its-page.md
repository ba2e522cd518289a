# A slow application loses a file of its page

Found by the tester of the fixes for any post, a model. No release has it.

**How it showed.** An application took a page with a file of 100 kB, and fetched the body 80 s later. The node refused that as `unknown_message`, in 2 runs of 2, which ends the manual's Python loop with an exception.
Another post had the file. Under 0.5.0 the body comes.

**Cause.** To [free the receipt](no-receipt-through-a-stalled-post.md), a stalled post dropped a served body 45 s after the last page or fetch. No time tells a slow application from a dead one.

**Fix.** The body stays. The post gives the other post's receipt to those who brought the file, and keeps it in memory to answer queries.

**A first try** only passed the receipt on. A source that was away just then waited five minutes, and the post went on offering the file every 4 s.

**Cost.** A dead application's last page keeps its room, as in 0.5.0.

**Test.** `a_large_file_stays_for_a_slow_application_and_another_posts_receipt_passes_it`, and the script of this name.
