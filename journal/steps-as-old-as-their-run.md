# A step is as old as its run

## The problem

A run's missing steps can be sent later, by any console. That console looked in its own log for later commands, and then sent a step that was dated now. A cut, or a head that was logged late, defeated the look, and a gate opened after an urgent "close". [The first design](crew-jobs.md) had rejected the first try's date, since a siren refuses an old command.

## The options

| option | verdict |
| --- | --- |
| Look by time of giving, and not by index | Mends the late head, but not the console that has missed the "close". |
| A condition on the step's targets | One later command to one gate overrides the step for its whole zone. |
| Work the span out from the head's stamp and wait | Wrong after a leap of the order's clock: the start then lies too late. |
| Let broadcasts have spans | A new format, and bytes on every broadcast. |
| The head names its own console, and a late step copies its span | Chosen. The span decides which command holds, and the age, which is a field of its own, counts from the new request. |

The log then refuses a late step behind a later command, a call-off or its own first try, at every node alike. The finisher's look, its condition and its loop are gone, and it sends all steps at once.

## What it costs

- A repeat cannot start a run, since with no head nothing tells when the first try was given.
- The console reports on each head. I first let those reports take any of the 256 outcomes that it keeps, and [a tester showed the harm](bugs/heads-pushed-out-a-seen-warning.md). Tests come in hundreds, and undo nothing, so their heads name no target.
- A step can be in the log twice. The table takes, for each unit, the try that stands there.
