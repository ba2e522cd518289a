# A file's receipt is stranded beside a parked truck

- **Found by** the tester of the fixes to carriers, a model.
- **How it showed.** A file waited unread at its post, and during a cut was also lifted to a truck. After the heal a relay restarted, and the
  application read the file. Its source heard nothing in 90 s on a connected path, and in one long run only after 246 s.
- **Cause.** By reading: every holder has the file as waiting at its destination. The source's query follows the old chain of custody away from the
  post, and ends at the truck, whose next hop is the asker. The truck never asks, since a holder precedes it.
- **Fix.** **Still open; none was tried.** The tester suggests asking about such pieces along the route, and not along the holders.
- **Test.** `tests/bugs/scripts/carriers/file-receipt-dies-at-a-parked-truck.py`, expected to fail.
- **Cost.** None.
