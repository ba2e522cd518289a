# A mistyped id was said to be cancelled

- **Found by** the tester of the fixes to the tools, a model.
- **How it showed.** With one wrong digit in the start's name, `cancel` succeeded and the real task ran.
- **Cause.** My first fix of [the restored post](order-cancel-does-nothing-on-a-restored-post.md) believed any id of another start.
- **Fix.** That is undone. Only a node that knows of a lost disk, or whose post knows the task, believes such an id.
- **Test.** Both tests of that entry demand the refusal.
- **Cost.** None.
