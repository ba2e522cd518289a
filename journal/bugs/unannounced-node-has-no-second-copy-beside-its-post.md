# An unannounced node has no second copy beside its post

Found by the fault search, at seeds 11000001719, 11000002096 and 11000700902.

**How it shows.** A new node's only neighbour is the post that its messages are for. The post cannot check them, so it stores nothing, and they are lost when the node burns minutes later.

**Cause.** The post went only by its roster and the announcements, although the handshake had shown it the node's certificate.

**Fix.** A post stores a neighbour's certificate that it lacks, and then treats that node as announced (`node/src/introductions.rs`). The same goes for a successor's or a rotated node's. It passes nothing on. The key is not used unless it can be written, since a revocation must know unread pieces by their seals after a restart. A captor gains nothing: a post has always taken a piece that is signed under an enclosed certificate.

**Rejected.** Mirroring pieces that cannot be checked needs a place outside the inbox, with a share of its own, only to delay messages that are known to be real.

**Test.** `a_post_is_the_second_disk_of_an_unannounced_neighbour_and_keeps_its_key`. Two tests had asserted that such a neighbour's messages wait. They now assert it behind a relay.

**Cost.** A note of about 100 bytes for each such node.
