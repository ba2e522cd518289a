# The console's headlines counted the wrong things

**Found by** the tester of the console, a model.

| headline | cause | fix |
| --- | --- | --- |
| "Owed" never drained. | It counted control messages, which wait in a healthy mesh too. | It leaves them out, as the age beside it always did. |
| "Overdue" left out tasks that waited for a file. | Such a task has no id until it is sent, and only ids were counted. | The post counts those orders' members by the states that it shows for them. |
| A post that was cut off said "live". | The word meant only that the page reached the post. | It also needs a neighbour, and a path to every other post. |

**Test.** `tests/post/test_console_headlines.py`. Two older tests expected "live" of a post with no neighbour, and now expect
"cut off".
