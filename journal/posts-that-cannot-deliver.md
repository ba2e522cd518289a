# Posts that cannot deliver, and posts that nobody knows

Testers showed six ways in which a message for [any post](any-post.md) reached none, or was misreported. Each has a file in `bugs/`.

## A post that was added

A source cannot ask a post of which nobody has heard, and that post cannot tell a partition from a fire that took all the others. So either it waits, or `expired` can be false. Waiting was built and then undone, because [it hid alerts](bugs/added-post-hides-a-carried-alert.md).
The rest of this section describes that trial, which is `experiments/added-post-waits-until-known.patch`.

| option | verdict |
| --- | --- |
| Seal into each message which posts its source knew. | Not built. It costs bytes in every reading for good, and never frees a backlog from before the announcement, or what 0.5.0 sent. |
| Hold the message in doubt. | Not built. The application's record would settle the doubt by itself. |
| Let any other post vouch. | Two posts that were added together would vouch for each other. |
| **Wait until the source or a founding post has sealed something for this post with a tag.** | Built. Only a post is sent tags, so the answer to `AskTime` is proof, and 0.5.0 gives it. |

A founder is a post whose first keys were never announced. So a post's credentials now carry the announcements of all added posts, and `enrol --replace` no longer announces a post's first keys.
A founder's word is stored, and a source's is not. Revoking every founder ends the wait.

**The cost is availability.** Until a founder has answered, the first message of each source takes a round trip more, and a burnt source's waits. It has no entry meanwhile, so the console does not list it.
The question lives for an hour, so a slower carrier never brings it.

**What is left.** A post that is added after a cancellation was answered can deliver a stray copy. A fleet that began with no post has no founder, nor has one whose founders 0.5.0 replaced. There an added post delivers at once, as before.

## Stalls

I looked for one rule, and considered enclosing stuck messages in `Parts` for each other post's number. That crosses anything, but control messages are urgent and pass every bar.
A fleet whose posts have no application would also copy all its readings to every post. It was not built. What was built is one idea in five places: a stall only ranks the posts, and never closes a way.

| where | rule |
| --- | --- |
| the post | Progress is judged for each class. A doubt does not stall a post while all others in reach are stalled. |
| routes | Each class has its own nearest post, among those whose way takes it. |
| carriers | While only stalled posts are in reach, and some other post is not, holders give carriers copies. The stalled post gives them custody, which they hand back and take up again as they leave. |
| room | A stalled post relays what does not fit, through an eighth of its store. Queries and notices follow. |
| bodies | A served body stays until it is acknowledged, and another post's receipt passes it. [Dropping it after 45 s failed](bugs/slow-application-loses-a-file-of-its-page.md). |

No record on the air changed. A 400 kB file crosses a post of 200 kB after 78 s, most of which is the wait for the stall. The post was sent 244 pieces for the file's 196.

**A wrong guess.** Ignoring the route was not enough to give a drone a file. Its holder has no share to split, and hands its own over only to a carrier with better prospects, which none has beside a post. Beside a stalled post it now hands over in any case.
