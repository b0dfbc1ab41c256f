# On a full card, `sign-off` ended with 0 though a command was dropped

**Found by** the tester of the operator's tools. The command still read `queued`, and was never sent.

**Cause.** The status counted commands by their unsaved states, and the list of commands gives the saved ones. An expiry that could not be saved was in neither.

**Fix.** While a console signs off, a command counts as open until its end is saved. So on a full card `sign-off` ends with 4, and names it.

**Test.** `test_sign_off_on_a_full_card_does_not_end_while_a_commands_end_is_unsaved`.
