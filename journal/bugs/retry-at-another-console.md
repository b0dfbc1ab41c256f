# A retry at another console makes a second command (open)

**Found by** the developers, who listed it as a known issue.

**No fix is possible** within the released interface. It says that a key holds at one console, so two programs at two consoles may both count their keys from 1, and both send "close" to one gate. That is the same pair of requests as a retry
at another console, and taking it for one would lose a command while calling it accepted. Two consoles that are cut off from each other could not see it either. It needs keys that are declared to be mesh-wide, and a verdict on repeats at every node.

**Test.** `CommandStory.OpenBugARetryAtAnotherConsoleMakesNoSecondCommand`, which is expected to fail.
