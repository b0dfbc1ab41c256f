# A Bluetooth mouse froze a console every 30 s, and a failed gauge cleared `low_battery`

**Found by** the tester who looked at public reports. Linux waits 5 s for a sleeping mouse's level. The other console's urgent commands then took up to 6 s.

**Cause.** The node read every supply's level on the radio's thread, before it looked whose that was. And "cannot read it" gave the same as "no battery".

**Fix.** It reads nothing of a foreign supply, and the rest on a thread for which nobody waits. A battery that is there and tells nothing keeps its last level. Levels under 0, `charge_full_design` and `Critical` are read.

**Tests.** `Batteries`.
