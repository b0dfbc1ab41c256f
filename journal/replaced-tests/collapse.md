# Idle slots, and admission on weak links

| test | now | why |
| --- | --- | --- |
| `Admission.OnWeakLinksFourCommandsLeaveAtOnceExceptSoonAfterABoot` | `Admission.OnWeakLinksFourCommandsLeaveAtOnce` | The slow start after a boot on weak links was deleted, so its half of the test went too. The other half still wants exactly four, and now 20 s after a boot. It looks for 6 slots and not 20, since the fifth command is no longer held to 2 a second. `ConsolesThatStartTogetherGatherSpeed` guards the start after a power cut. |
| `test_large_ones_are_called_overloaded…` | the same checks, on another site | Its camps of 50 now carry the load: at 12 a second for a minute, p99 is 4.6 to 5.7 s on three seeds, and the forecast says 5. So "overloaded" would be false. The new site has camps of 30 that one relay hears whole, and delivers nothing of that load on those seeds, nor did `b68dc9ea`. With camps of 80 and 100 in the old layout the forecast errs low: it says 9 and 1 a second, and 12 are carried. |
| `BookingStory.TheOrderResumesAfterAPowerCut…` | a recorded miss, 29.7 s on seed 2 | `tools/retrial.py` found luck: 2 of 72 fresh seeds pass 25 s in each build, with medians of 16.9 and 17.1 s. |
| `NeckStory.AHillKeepsUp…` | a recorded miss, 12.5 s on seed 8 | The story is new, so no retrial can judge it. The miss is [traced, and real](../idle-slots.md#a-hill-that-nobody-heard). Without the rule that it guards, the median was 32 s. |
