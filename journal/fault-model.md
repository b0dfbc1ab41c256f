# Where the fault model ends

Eighteen expected failures asked a unit to tell apart two pasts that look alike to it. They stood among the known issues as if a fix were coming. Each argument was read again, and `guarantees.md` now states them once.

Each test now asserts what does happen. Those named `PastTheLimit…` show that the harm is real just beyond a limit that a neighbouring test holds. Whole nodes show what follows:

| case | what follows | shown by |
| --- | --- | --- |
| four old disks | the forgotten side halts, with an alarm | `ForkByOldDisks` |
| every card forgets, and the console is late (three tests) | it accepts nothing, and the mesh names it and goes on | `ForgetfulCardStory` |
| a second founding | the stray halts | `UnitLeftFromADrill` |
| a mistaken `go-on` (three tests) | alarms, and the given-up side takes no command | `GoOnStory`, `GivenUpHistoryAndASleeper` |
| a successor from a short log | it says what it inherits, and `install` refuses a unit that has more | `test_fault_model.py`, `test_register.py` |
| a crash after an outside act; a full broker | just that step is repeated; publishing again gives each command once | `test_fault_model.py` |

A stolen unit's lie raises no alarm where it is believed.

## Cures that were weighed

| case | cure | why not |
| --- | --- | --- |
| the wait of 10 s for an unknown or copied console | always wait 25 s | It only moves the limit. An earlier trial made six fault tests miss their times. |
| a hurried write on a very slow card | sync its seal too | This one is a choice, and no impossibility. The second sync would hold every console up for over 2 s, and the result now is one older disk, which the order bears. |
| an urgent command that waited at a broker | date it by the bridge's clock | That gives only the most that it can have waited. A sender that was cut off all the while echoes the same clock at the end of the outage. |
| a stolen card | encrypt it | A unit must restart unattended, so the key would travel with the card. |
