# An order counted the tasks of one whose row was lost

- **Found by** the tester of the clients, a model, by reading.
- **How it showed.** In a unit test: with the newest order's row gone, as after damage, the next order had that one's tasks in its counts.
- **Cause.** An order was numbered after the newest row, and tasks name their order by number.
- **Fix.** It is numbered after the tasks' orders too.
- **Test.** `an_order_does_not_count_the_tasks_of_one_whose_row_is_lost`, in `crates/post/src/picture/groups.rs`.
