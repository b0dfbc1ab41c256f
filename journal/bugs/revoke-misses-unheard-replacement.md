# `revoke` says nothing of a relay's unheard replacement

**Found by** the tester of the operator's tools. That was cut off. The code was 0, and the old gate read on.

**Cause,** as read. `consoles_with_spares` warns only of consoles.

**Open.** No fix has been tried. `test_revoke_warns_of_a_relay_whose_replacement_has_not_been_heard` is expected to fail.
