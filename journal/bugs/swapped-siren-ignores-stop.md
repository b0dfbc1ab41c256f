# A swapped siren neither runs nor answers an earlier "stop"

**Found by** the second reader of `ActModel`, which had been weakened to allow it.

**Cause.** [A fix](safe-event-repeats.md) let no new unit run a safe event that the old one may have run. And a new unit reports no failure of such a command.

**Fix.** A safe "stop" begins nothing, so the new unit runs it.

**Left.** Any other safe event may be a sounding, and is neither run nor answered. Reporting it as "interrupted" was tried and undone: after a plain swap, the table showed a confirmed sounding as failed.

**Tests.** `ActModel`, restored, and `Siren.ThatIsSwapped…`. `ActOpenBug.ASafeSound…` is expected to fail.
