# A console listed an event, and lacked it after its restart

**Found by** the tester of the disks. Its card had taken no writes for over two minutes.

**Cause.** Nobody told an event again once its bulletin had ended.

**Fix.** Such a console floods an empty plea each minute. While one stands, the others count no event as spread, and when the last ends they tell those again. The list also says which events are `saved`.

**Not chosen.** To hide an unsaved event would hide a fire. If that console itself kept telling them, the air would grow with their number. To ask at each boot would cost air with no fault.

**What is left.** The telling ends three to four minutes after that console stops. With no other console on, nothing has the event but their disks.

**Test.** `EventStory.AConsoleIsToldAgainWhatItsCardDidNotTake`.

**What the tester of the fix found.** A console that stopped within 20 s had made no plea. The first now comes after 5 s.
