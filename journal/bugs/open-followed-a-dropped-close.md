# A gate opened after its console had dropped the urgent "close"

**Found by** the tester of the clients' record. A console was out of range for 36 s, with an "open" stamped and an urgent "close" behind it. The "open" was accepted, and the "close" read `expired`.

**Cause.** The "close" outstayed its expiry only while the older command was open. That one was accepted a moment before the "close" could be stamped.

**Fix.** When a command is accepted, each open urgent one that crosses it is marked on disk, and stays for good. See [when a command was given](../when-a-command-was-given.md).

**Tests.** `Giving.ItStaysOnceTheOlderOneIsAccepted…` and `GivingModel`.
