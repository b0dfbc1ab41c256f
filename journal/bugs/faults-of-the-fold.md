# Five faults that came with the fold

**Found by** the tester of the gates' fixes. Release 4.0.0 had none of them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A called-off "open" that never happened kept a swapped gate from closing. | Any step with no record stayed if it was due before its call-off. | At a new unit only a safe one does. So a new gate closes even if the old one had opened for that step, as in 4.0.0: it cannot tell the two apart. `CrewsModel` now allows just that. | `CallOff.LeavesANewGateNoOpenThatBarsAClose` |
| After an upgrade, and after a power cut, a call-off left the horn on. | An old sound counted for a new hour. | A boot and an upgrade end all sounds. | `CallOff.StopsASirenThoughItSounded…` |
| A call-off did not stop a second play. | The first play's sounds were kept. | Only those that the play is for are. | `CallOff.StopsAPlayThatIsOnlyForItsOwnSound` |
| The inbox dropped a held "sound" for a timed "stop". | Any later command of the topic dropped what was owed. | A timed command or a call-off waits behind a held one. | `test_a_timed_stop_does_not_drop_the_sound_before_it` |
