# A console that was made a relay could authenticate nothing

The tester of the operator's tools changed a console's role with `--replace`. Its gate then ignored long commands, with no alarm.

**Cause.** The unit had new keys under an order that only a new console would have carried, so consoles went on making the old MACs.

**Fix.** The relay's bundle holds that order, and the relay hands it to the consoles as a notice. The mesh's key changes at the next `revoke`.

**Test.** `VerdictStory.AConsoleThatIsMadeARelayBringsItsOwnOrder`.
