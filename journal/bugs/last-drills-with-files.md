# Three failures in the last 5,000 drills with files

**Found by** the fault search, on 1c0bdf28, in the 5,000 unused seeds from 1999820000. All three fail on 60e85672 too. They are open, and **no fix was tried,** since they came after the last fix could be tested.

**A file's state is false** (1999821939, listed). Shrunk, a file of 4 bytes with a lifetime of 20 s is ordered at 7.8 s. The member's link ends at 9.8 s, and it loses its disk at 10.3 s. Of the frames, 30% come up to 20 s late.
From 31 s on, the post shows `expired`, although the member's application had the file. The cause was not traced. One guess is that a late frame makes the file look newer than the loss, so that the new disk reports `expired` what the old one delivered.

**An order never comes to an end** (1999824794, listed, and 1999821843). The post is killed about every second, many hundreds of times, while the file is being ordered. It then refuses the waiting task with status 409.
By reading, it keeps only its disk's last 256 starts, and takes the file for one from a lost disk. The refusal loses nothing.
