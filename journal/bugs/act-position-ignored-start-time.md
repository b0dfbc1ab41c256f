# "open gate-2=600" opened at once

**Found by** the tester of the actuators. The gate opened ten minutes early, and the command was confirmed.

**Cause.** Start times in text were read only with `--once`. For a position they were dropped without a word.

**Fix.** A position heeds them, and an unsafe one is refused if they are mistyped or leave the unit out. The safe action is never refused for its further words. The cost: with `--actions`, "open speed=3" cannot be told from another unit's time, so it now fails, and needs JSON. With no list anything may follow the topic, so there a pair is a time only if it names the unit or `*`.

**The first fix delayed a true "close",** as the tester of the fixes showed with "close now. reopen gate-3=300 gate-2=600". Now a safe action waits only if a pair follows it directly. It also took "pump-3=on" for a time of unit 3, so a name must be whole words.

**Tests.** `test_a_position_heeds_a_start_time_in_text` and `test_with_no_list_only_a_pair_for_the_unit_is_a_start_time`.
