# Tests replaced for zones' waves

| test | change | what holds its promise now |
| --- | --- | --- |
| `ReceiptForwarderStory.*` | They speak in parcels, and an acknowledgement names a parcel, not a receipt. It rides four times, not twice. | Themselves. |
| `ItRefusesWhatItHasNoWayOrNoRoomFor…` | A node holds 1,024 receipts, not 512, so the bound went from 1,000 to 1,025. | Itself. |
| `ANodeWithAQueueSendsLessOften` | Deleted with its rule, which was the first cure of the storm. | `NoFailedTryBringsACrowdMoreHoldersOrSlots`, and `ReceiptWaves.UnderOverload…`. |
| `Zone.TheMembersAreNotAskedWhileTheyWaitTheirTurns` | Members no longer wait 0.1 s for each of them. It expects `wave_wait_max`. | `ReceiptWaves.NoMemberWaitsLongerThanItsConsoleAllows`. |
