# A delivered command was called `unsent`

**Found by** the fault search, on one of 30,000 seeds: `emberline swarm --first 97026394 --seeds 1 --trace`. It has not been shown on real processes.

**How it showed.** A console is wiped, gets an old disk back two seconds later, and is revoked while its clients retry. A retry goes `in_doubt` with a stamp, and then `unsent` as the console catches up and learns of its revocation. The command is in the log.

**Open.** The cause is not traced, and no cure was tried. The seed passes at `5ee0178` and fails at `d3ad65f`, but changes on the air between them reshuffle every seed, so the fault may be older.

**Test.** `test_no_delivered_command_is_called_unsent_on_seed_97026394`, expected to fail.
