# The thirteenth order to the fleet erased the first, while it still waited

- **Found by** the tester of the clients, a model.
- **How it showed.** With 4,000 members, `group cancel` of the first order said that the post knew no such order.
- **Cause.** Orders were forgotten by age once their members came to 50,000.
- **Fix.** An order stays while a task of it is open, or is unknown and within its lifetime. Orders now save when that ends.
- **Test.** `an_order_is_kept_while_its_tasks_may_run…` in crates/post/src/picture/groups.rs.
- **Cost.** About 60 bytes of the post's folder for each member of such an order.
