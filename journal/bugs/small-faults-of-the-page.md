# Small faults of the page

The tester of the page found these. The first two have `test_a_restart_does_not_redate_a_runs_reports` and `test_an_offer_that_was_withdrawn_is_no_warning`, and the others' tests are in `test_page_hides_nothing.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| After a restart, every "done by" was the restart's time. | The table dated an outcome when it first saw it. | An outcome that was there at the first look after a boot has no time. |
| An offer that was withdrawn still filled the other banner. | Any step that counted was a warning. | An offer is one only while it is its sector's last step. |
| An emptied console raised every seen warning again. | Only the console knew what was seen. | The browser remembers its last 512, and tells the console again. A browser that did not press **Seen** still raises them, which is the safe side. |
| A refused warning was wiped from its box. | The form was reset before the answer. | It is put back. |
| Enter did nothing in the Offer question. | The dialog has no form. | Enter presses its button. |
| The details showed a warning, but no **Seen**. | The card was a part of the board. | It heads either view. |
| After **Try again**, a row had the retry's time. | The console's time was preferred unless it knew an earlier try. | A row that was tried again keeps its tap's time. |
| Crews saw words such as "run 457618389 step 6". | The board showed a job's commands as they travel. | It words them for a crew, and leaves heads and notes out. |
