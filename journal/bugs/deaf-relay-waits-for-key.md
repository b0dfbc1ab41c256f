# A relay with one neighbour is slow to return after being deaf across a change of key

**Found by** the tester of the core's fixes, on real processes. The relay's receiver failed for about four minutes, during which the key changed. Once it heard again it took 35, 46 and 180 s to catch up (B11), against 6 s with no change of key.

**Cause.** The neighbour answers the deaf relay's hellos in vain, which slows `KeyAnswerer::Pace` to one answer in 64 s. At that pace a lost answer is not repeated, and no other neighbour can step in.

**Fix.** A hello does not show whether its sender hears. A node that has opened nothing for 40 s and then sees a later key also sends a [call](split-with-another-key-raises-no-alarm.md), which no stranger can forge. Calls and their answers have falling paces of their own, so forged labels earn no more than before.

**Cost.** A revoked unit that stays on sends one more short frame a minute. A replayed call can double the answers.

**What stays.** The relay first waits for a full label. Deaf relays that hear each other again before they hear the mesh do not call. This was measured in the simulator only.

**Test.** `RevocationStory.ARelayWithOneNeighbourCatchesUpSoon…`. Its four spells of deafness gave 13 to 59 s, and give 5 to 14 s. Eight more give 4 to 14 s.

## The wait for a full label

An unrelated change of the draws made that test take 70 s. A trace showed that the twelve spells above had been lucky. The neighbour says hello every 18 to 54 s and answers every 64 s, and one loss of each left the relay with nothing to hear. Of ten spells, five took 28 to 70 s.

**Fix.** A node that has opened nothing for 40 s calls every 2 s without waiting for a label. Those calls are numbered, so a neighbour can answer each new one and still pace replays. Twelve spells of 200 to 900 s take 2 to 14 s.
A quicker pace of answers to hellos was not tried: anyone can forge those.

**Cost.** A cut-off node sends a short frame every 2 s beside its hellos. While it is deaf and has an old key, a neighbour answers as often.
