# A zone's receipts choked the order

**Found by** the tester of large meshes: at 20 commands a second, with one in 20 to a zone of 40, a third were carried and the rest expired.

**Cause and fix:** as in [receipts circled for good](receipts-circle-for-good.md). Receipts outbid every data frame, and had no bounded share.

**Tests.** `ReceiptStory.TheReceiptsOfAZoneLeaveTheAirToTwentyCommandsASecond`, `Receipts.AFloodWaitsWhileFloodsArePastTheirShareButAUnicastDoesNot`.
