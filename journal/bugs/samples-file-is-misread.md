# A file of samples was misread

**Found by** the tester of outside formats, a model. With lines that end in CR, each message was the whole file, and `SAMPLES.BASE64` was not decoded.

**Cause.** The reader split only at LF, and compared the extension by case. The reader of base64 lines had the first fault too.

**Fix.** Both take any line end, and the extension in any case.

**Test.** `a_sender_takes_the_samples_in_order_and_an_alert_has_one_body_for_all_posts`, in `crates/workload/tests/workload/bodies.rs`, and the
script.

**Cost.** None.
