# An upgraded valve returns to an older position at every boot

**Found by** the tester of the core. Under 3.0.0 a swapped valve had taken "valve 90", since the later "valve 10" lacked its proof. The upgrade brought that proof, and changed nothing.

**Cause.** `act` trusted the old file's last move, and its cursor had passed both commands.

**Fix.** While an unsafe move of 3.0.0 is in force, a starting `act` judges the commands that follow it. One that was reported as failed stays so.

**Test.** `FileOf300.RestoresNoMoveThatALaterCommandFollows`.
