# One set of rules for the radio and IP links

**Problem.** Testers found that links had copied only some of the radio's rules: they took any key, gave any checkpoint, and ran no errands. Events did not cross three links.

**Keys, checkpoints and errands.** Links now ask the objects that the radio asks: `KeyStore`, `Checkpoints` and `ProxyFetcher`. A second fetcher for links was not tried, since an errand that begins on one carrier must often be served on the other. A greeting grows by a few bytes. The node owns the one `ForkWatch`. A link's claim is addressed to its peer, or its report each second would use up the answers that are owed on the radio.

**Events.** Three cures were weighed, and only the last was built.

| option | what it leaves |
| --- | --- |
| Charge only the first link 40 frames | ways still end at 120 frames, and a stale one still wins |
| A gateway sends what it overhears by link | nothing is sent where no way is known |
| Flood an event that stays unanswered | about 15 s of delay, and as much again for each console of the view that is dead |

A flood gets wherever a command does. Its danger is a whole field that trips at once, so all appeals of 5 s share one notice's key, and none is made while bulletins wait. In `EventStory.AStormHardlySlowsCommands`, on eight seeds, the median slowdown is 1.29 against the recorded 1.25, and the worst 1.66 against 1.67.
