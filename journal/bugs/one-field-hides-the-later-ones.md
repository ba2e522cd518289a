# One field hid the later ones

**Found by** a tester, a model. `{"gas_ratio": 1e+9999, "temp_c": 95.2}` raised no alert, and left no history and no count.

**Cause.** A strict parser read the reading, after a pass that mended the flaws known so far. Any other flaw ended the reading: a number out of range, half a
surrogate pair, a name with no quotes, a missing value, or deep nesting. In CBOR, one text in Latin-1 took all the fields.

**Fix.** JSON and CBOR are now taken apart token by token, and each value is read by itself. Positions use the same reader, and the mending pass is gone.

**Test.** `no_field_hides_another`, which shuffles good fields among odd ones in all three forms.

**Limits.** A flaw that changes the structure, such as a bracket or a string that is never closed, still takes what follows. A rule counts such a reading if it names the field.

**Beside it,** `Temp_C` was counted as a number that the post could not read. The cause now names the capitals. To ignore them was rejected, since `T` may be a time beside a temperature `t`.
