# A swapped siren neither runs nor answers an earlier "stop"

**Found by** the second reader of `ActModel`, which had been weakened to allow it.

**Cause.** [A fix](safe-event-repeats.md) let no new unit run a safe event that the old one may have run. And a new unit reports no failure of such a command.

**Fix.** A safe "stop" begins nothing, so the new unit runs it. Any other safe event may be a sounding: if it is the last command, it fails as "interrupted". A console that has the old unit's "done" keeps that.

**Tests.** `ActModel`, restored; `Siren.ThatIsSwapped…` and `Event.ThatIsSafeAndMayHaveHappened…`.
