# A console that started at the present called a repeat new

- **Found by:** the tester of the commands.
- **How it showed:** A retry got `repeat: false`, though its first try was among the skipped entries.
- **Cause:** The verdict `unknown` counted as a judgement.
- **Fix:** Such a command stays unjudged, so `repeat` is null.
- **Test:** `Horizon.AConsoleThatStartedLateCannotCallARetryNew`.
