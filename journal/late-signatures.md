# Late signatures

A command of the brief's 200 bytes has room for a MAC in its frame, but not for a signature. Three testers showed that a swapped gate could therefore not check its last command.

Only the last of these options was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Sign every command to an actuator | Each would take two frames. |
| Send the command again after the swap | An old command would become the newest. |
| Give the new unit the old keys | It would obey what a thief had forged. |
| The console signs for its entries when the id changes hands | Chosen. It needs that console and its disk. |

**One signature covers a list of digests.** The console does not know an actuator's topics, so it cannot tell which commands still matter. A digest takes 14 bytes, where a signature takes 64. A swap costs one entry from each console that has sent the unit such commands, and one more for each further 64. Nothing goes on the air at other times.

**The console remembers spans of the log, not commands.** Its book forgets after 4,096 commands, and a position may be older. One small record says between which indexes every entry with MACs under its id was in its book as it joined the log. What an earlier release sent is covered only while the book has it.

**The new unit waits in two ways.** Readers of the inbox never look back, so the node holds the entry back for 20 s, but never in front of a newer command. `act` does look back, and waits for as long as a signature can come. The first version began the 20 s at the node's next look at its health. A reader got in before that, since `caught_up` changes between looks.
