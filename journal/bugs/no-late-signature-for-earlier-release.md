# A console does not sign late for its older commands of release 3.0.0

**Found by** the tester of the core. A gate's last command had 200 bytes, and 4,200 others followed it before the upgrade. The gate was then swapped, and never took that position.

**Cause.** A console signs only for what its own disk shows it to have sent, since the old gate's thief can make the same MAC. Release 3.0.0 kept that for only its last 4,096 commands.

**Open.** Signing for the rest would vouch for a thief's forgeries. The gate raises its alarm, and the command must be given anew. `SwapStory.OpenBugAndForThose*` is expected to fail.
