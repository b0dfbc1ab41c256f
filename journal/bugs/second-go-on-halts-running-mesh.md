# Two orders to go on at a cut-off part halt the running mesh

Found by the last tester of the record. A console and three relays were cut off and got a mistaken `go-on`, and later a second. At the heal the running mesh jumped to their view, and stayed halted or refilling. Emptying the cut-off units mended nothing. With one order it runs on.

The second order's record replaces the first's, so the running mesh's shorter log passes for a part of the ended view's.

Open, and no cure has been tried. The tester suggests demanding equal tips whenever the reader's view lies before an earlier order's leap.

Test, expected to fail: `OrderHistories.OpenBugASecondOrderToGoOnKeepsOutWhatTheFirstDid`.

The same tester saw `in_doubt` last for good at a console that started at the present. That is the true answer, since it cannot search what it skipped, and the manual now says so.
