# Three more jobs had no bound on the radio's thread

**Found by** reading, after [a late command had hung every relay](late-close-hangs-every-relay.md). The tester of the limits had seen a console take 504 MB for the second.

| job | cause | fix | test |
| --- | --- | --- | --- |
| Looking at proofs again after a late admin record | It read the rest of the log at once. | It goes on in short turns, and after a restart. Entries whose proof it could change wait meanwhile. | `AtAReplacement.ALongLogIsLookedAtAgain…` |
| Asking for receipts | It listed each open receipt every 2.5 s: millions, for a large zone that is off. | Past 32,768, each target has four more. | `Zone.ALargeZoneThatIsOff…` |
| Finding a unit's wanted position | It judged 256 commands at once, each against the queue before it. | It goes on in short turns. A console judges only the newest of each topic for a late starter. | `ShortTurns` |

**Left.** The console still passes over all its receipts in one turn, though it lists few. A read of a sector that is slow to fail holds the thread too. Hundreds of followers that are all behind are served in one turn.
