# Tasks took the metered link beside a free path

Found by the tester of radios, a model.

**How it showed.** Six of six tasks and files crossed the satellite, beside two idle LoRa hops.

**Cause.** Narrow links carry no gradients to sensors, and a gradient came before a trail whatever they cost.

**Fix.** A free trail displaces a paid gradient. A node that pays for a message to a sensor looks for a free way, at
most twice an hour.

**Test.** `crates/lab/tests/promises/radios.rs`: `tasks_and_files_take_a_free_path_over_lora_beside_a_metered_link`.

**Cost.** Those floods. The message that starts one is not held back, and is paid for. The cost does not tell two
metered links with no bar from one suspect, so no trail displaces such a route.

**What failed.** By arithmetic, a flood for each paid message would cost every other metered link more than it saved. It
was not built.
