# An empty option took the next word

**Found by** the tester of the clients. `send close --retry-key= --urgent` had the key "--urgent", so a second "close" was a repeat, and read confirmed at an open gate.

**Cause.** CLI11 takes `--name=` for `--name`, and then any next word for its value.

**Fix.** Every subcommand refuses `--name=`, and a value that is one of its own options.

**Test.** `test_an_option_with_no_value_does_not_take_the_next_word`.
