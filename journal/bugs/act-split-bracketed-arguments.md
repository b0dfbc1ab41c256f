# `act` split an argument in brackets

**Found by** the testers of the clients' leads and of the reports. `[17,27]` reached the program as two words, so a confirmed "open" closed the gate.

**Cause.** CLI11 reads brackets as a list in any option that allows extra arguments.

**Fix.** A list of positional words now expects very many instead, in every subcommand.

**Test.** `test_the_program_of_act_gets_its_arguments_as_typed`.
