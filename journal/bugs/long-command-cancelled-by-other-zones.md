# Urgent commands to other zones cancel a long command

Found by the tester of the commands' fixes. A waiting command names each zone whose urgent command has passed it, so that its targets can judge for themselves. One of 1,024 bytes has room for only a few, and is cancelled past that. Its sender is told.

Open. Sending it with fewer marks would let it follow an urgent command at a unit that has moved unknown to the console, which is worse. A longer message, or sending it ahead of the urgent command that does not fit, has not been tried.

Test, expected to fail: `Zone.OpenBugUrgentCommandsToOtherZonesDoNotCancelALongOne`.
