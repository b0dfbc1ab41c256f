# A command to a long list of zones ended its console

- **Found by:** the tester of the roster's fixes, before any release.
- **How it showed:** "close" to 80 zones ended the console, and again at each restart. 200 bytes to 35 zones were refused.
- **Cause:** The [wording](../wording.md) carried every zone's name. Past the body's limit, the room for the payload wrapped around.
- **Fix:** Only those names travel that have room. Every target is still reached, and knows that a zone brought it in. `log --to zone:NAME` does not find the command under a name that had no room, which is still open.
- **Test:** `Wording.OfAnyNumberOfZonesLeavesRoomForTheCommand`.
