# A replaced console's unsigned commands still applied

The tester of proofs and revocation replaced a console while it sent long broadcasts. Those behind the order read `applies`, while their sender said that nobody would act on them.

**Cause.** The order gives the id a new key at once, and an entry with no proof shows no key. The sender had a judge of its own, `is_revoked_at`.

**Fix.** A replacement signs all that it sends until its first signature is in the log. Between the order and that entry, what is not signed is `forged`.
That signature is checked on the spot, since the old unit's signed commands land there too. Orders of earlier releases keep the old rule, or history would
turn `forged`. The second judge is gone: a console asks the `Verifier` about any entry of its own that an order puts in doubt.

**Cost.** A replacement's first long commands take two frames. A node that started after the order cannot apply the rule.

**Test.** `VerdictStory.AReplacedConsolesUnsignedCommandsAreForgedAndItsSuccessorsAreNot`.
