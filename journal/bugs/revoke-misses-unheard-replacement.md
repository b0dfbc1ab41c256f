# `revoke` says nothing of a relay's unheard replacement

**Found by** the tester of the operator's tools. That was cut off. The code was 0, and the old gate read on.

**Cause,** as read. `consoles_with_spares` warns only of consoles.

**Fix.** It ends with 1 while any unit is still in that the register has replaced. Only the operator knows whether that unit is lost, or in use while its spare waits.

**Test.** `test_revoke_warns_of_a_relay_whose_replacement_has_not_been_heard`.
