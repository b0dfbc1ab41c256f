# A retried urgent "open" was given up for a "lamp on"

**Found by** the tester of the urgent commands' fixes, with no fault. Other retries waited 9 to 23 s.

**Cause.** The retry was held until the order had passed its arrival, and an idle order stands still. Any later command near its expiry then ended the wait.

**Fix.** The console sends a pulse. One that is level with the log gives the retry up only for a "close".

**Test.** `KeyDate.AtAConsoleThatIsLevel…`. The pulse is shown only by the finder's run, in which the wait fell to 1 s.
