# A restarting console held the others up

**Found by** the tester of the order: commands waited 51 s, in over 20 views.

**Cause.** A strike was counted at admission, which a boot that dies first never sees.

**Fix.** It is saved when the console asks. So a console that is restarted several times out of range may wait up to 30 s too.

One that is wiped each time has no strikes. So its request says that it began with an empty disk, and other nodes put off the third such boot, if each came within a minute of the last, until it has run for 30 s.

**Test.** `OrderSeats.AConsoleWhoseBootsDieBeforeTheyAreAdmittedIsMadeToWait` and `AConsoleThatIsWipedAtEveryBootIsMadeToWait`.
