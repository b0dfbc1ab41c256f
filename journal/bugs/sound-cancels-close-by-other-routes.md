# A "sound" still cancelled a "close"

- **Found by:** the tester of the clients' record.
- **How it showed:** It cancelled the retry if the zone had a third kind of unit, or the command itself if it went to nine sirens alone.
- **Cause:** The log knows no kinds, and the console saw two kinds only if a gate was among the targets of the "sound".
- **Fix:** The countermand leaves such a command out, and the test of kinds goes both ways.
- **Test:** `Precedence.AndTheRetryOfThatCloseThoughTheZoneHasAThirdKind`, `SoDoesASoundToTheSirensAlone`.
