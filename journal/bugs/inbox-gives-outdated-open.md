# The inbox gave an "open" that the node's missing entries undid

**Found by** the second tester of the clients. A follower got an ended drill's "open" as `live`, and a whole read ended before a "close" that the node knew it lacked.

**Cause.** The inbox looked at the incident only when a request began, and never at what was missing. Only `act` had a rule for that.

**Fix.** An old unsafe command is owed, like one that awaits a proof, for as long as the node is in arrears. So it holds up no "close", and is dropped by a later command or a new incident. Each entry is checked against the incident.

**Test.** `test_a_follower_gets_no_command_of_an_incident_that_has_ended_meanwhile`.
