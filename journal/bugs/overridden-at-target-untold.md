# A sender never learnt that its command was overridden at the target alone

**Found by** the tester of the core: while a gate still had its old bundle, `wait=delivered` gave 200, and `wait=confirmed` timed out.

**Cause.** Only the target knows that an urgent command to its zone has passed the entry, and no application reports on an overridden one.

**Fix.** The target's node reports `failed`, with a fixed reason, which the console's API answers as `overtaken`.

**Cost.** One flood for each such entry.

**What is left.** On a card that takes over half a second to sync, or when floods are rationed, a bare receipt can come first, and `wait=delivered` then gives 200.

**Tests.** `ZoneStory.NothingOlderFollowsAnUrgentOneAtAMemberOfARosterThatTheConsoleHasNotHeardOf`, `CommandGoal.ACommandThatItsTargetCallsOverriddenIsNotDelivered`.
