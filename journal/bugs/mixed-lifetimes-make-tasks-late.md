# Queued tasks of mixed lifetimes took air as the square of their number

- **Found by** the tester of the core, a model.
- **How it showed.** 300 tasks of 20 bytes, with lifetimes of two hours and one in turn, took 130 s over a clean link of 20 kbit/s. With one lifetime
  they took 29 s.
- **Cause.** A task lists its open predecessors in spans, each with one deadline. A span took in the next task only if that ended no sooner, so every
  fall in the deadline began a new span, and each head listed half of all earlier tasks.
- **Fix.** A span also takes in the spans before it that end no later. The device must wait for the later task until its end anyway, and if that task
  arrives, its own list has the exact deadlines of those before it. So nothing waits longer than under the old rule, which rested on the same
  argument.
- **Test.** `queued_tasks_of_mixed_lifetimes_cross_a_slow_link_in_time`, in `promises/tasks.rs`.
- **Cost.** None in format. Deadlines that fall all the way, task after task, still get a span each, up to 256.
