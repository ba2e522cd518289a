# The console said things that were false, or left things out

- **Found by** two testers of the console, both models.
- **Test.** `tests/post/test_console_words.py`, and `test_a_member_whose_task_failed…` in `test_console_figures.py`.
- **Cost.** Each refresh lists 50 files and not one, and asks for each spelling of the map's field.

| how it showed | cause | fix |
| --- | --- | --- |
| A truck with no path to a post was "live". | Only posts list the posts that they cannot reach. | Another node looks at its routes. |
| A retired post kept the header red, and the retired counted as unheard. | The page did not know who was retired. | It is told, and draws them as crosses. |
| `retire` refused a node's name. | Only the page knew names. | The post takes a name that one node has. |
| A peak of a minute ago read "58 min ago". | A point was dated by its step's start. | It has the step's whole time. |
| A line crossed a silence. | With few points, the usual gap was the silence itself. | It takes the lower median, and 30 minutes at most. |
| "0 of 2 have it", though both had run it. | A failure counted as missing. | The title counts both. |
| The highest values stopped at ten, and lacked `Temp_C`. | The list was cut, and matched capitals. | It counts the rest, and matches as rules do. |
| A typed task was not sent with a file. | The file hid the task's field. | The answer says so. |
| `{"msg":"FIRE","msg":"ok"}` lost the fire. | Parsing keeps the last value. | Such an alert is shown as written. |
| A blocking task was named by an id or a key. | The page passed on the post's words. | It puts in the task's own. |
| Cancelling a member's file ended its task unannounced. | Only the order's button warned. | Both do. |
| Only the last of four files was announced, and a reload dropped it. | The page remembered one id, in memory. | The tab stores which it has opened. |
| On a phone, Cancel covered a task's words. | The table was 700 px wide. | Its rows wrap. |
| An acknowledgement dropped the keyboard's focus. | Its button was removed. | The banner's list takes the focus. |
