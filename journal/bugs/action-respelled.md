# The program got another word than was declared

**Found by** the tester of the clients' record, and that of the clients' leads. `gate_up` came as `gate-up`, and the wrong move was confirmed. A null `topic` was not understood.

**Cause.** The form for matching was also the one passed on. Null was not taken as absent.

**Fix.** The declared spelling is kept, and null is absent.

**Tests.** `test_the_program_gets_an_action_as_it_was_declared`.
