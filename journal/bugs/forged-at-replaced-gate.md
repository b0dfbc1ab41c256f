# A replaced gate called true commands forged

The tester of proofs and revocation revoked a gate while commands flowed to it. Its replacement called four of them `forged`, and raised the alarm for a stolen unit.

**Cause.** It took every MAC behind the order as made for itself. A console makes the old one until it has the order too.

**Fix.** At a unit whose id was once voided, a MAC that holds is `authenticated`, and one that does not is only unproved. No index or stamp bounds how long
a console may lag.

**Cost.** A made-up MAC raises no alarm at such a unit. It moves nothing.

**Test.** `VerdictStory.AMacThatWasOnItsWayToTheOldGateIsNotForgedAtTheNew`.
