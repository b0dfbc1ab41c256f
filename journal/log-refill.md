# Verifying a refill, and trusting a copy

## The problem

A checkpoint gives the hash at a gap's end, and the saved prefix the hash at its start. With those alone, nothing in the gap is proved
until all of it is there. A replacement late in an incident lacks 2.6 million entries, which is 18 hours at 40 a second.

| option | extra bytes an entry on air | first delivery | chosen |
| --- | --- | --- | --- |
| verify at the gap's end | 0 | after the whole gap | no |
| fetch backwards from the checkpoint | 8 | after the whole gap | no |
| send each entry's whole hash | 8, making the head 14 or 15 | at once | no: the head's budget is 10 |
| send the hash's low bits, in what the stamp leaves of the 10 | 4 or so | at once | yes |

The check is 32 bits or more for three days and 25 after a year, and the gap's last entry is checked against all 64. These are
sizes worked out, not rival builds. A mismatch means a fork, and a halt is for good, so the entry is fetched a second time first.

## Copies

An imported log could have set the node's tip. But the tip must move with ordering's frontier, which a file cannot supply, and a
wrong file would be delivered before the mesh was heard. So a copy is only entries on the disk and one record that says where they
end. The mesh proves it with a checkpoint inside it, or with the one entry after it.

The same path serves a node that lost a record. Its entries become a copy, whose end is found in 53 reads by bisection, so one bad
record costs a checkpoint and not hours of air.

The first version dropped a copy after its first use. Reading it again showed that a node stopped for the import would close its old
gap, and then fetch by radio what it had missed while stopped, although the copy had it. A copy now stays until the tip passes it.

## Verdicts

| option | cost | chosen |
| --- | --- | --- |
| scan from N whenever the entry is read | up to 2.6 million reads each time | only for a conditional entry that was damaged |
| bound how old N may be | refuses "since the last command to this gate", hours ago | no |
| send the verdict with a refill | a node with a gap does not know it yet, so the bytes would differ between nodes | no |
| keep each target's last index, judge in order, and save the verdict in the entry | one small record a target | yes |

An overridden command still counts as sent. Otherwise a verdict would depend on earlier verdicts without end, and a node that started
late could never be sure of one.

## Length

`emberline-long-log` on the real store, three runs each, with the files in the page cache:

| entries | restart | random read | peak memory |
| --- | --- | --- | --- |
| 260,000 | 4.2 ms | 8 µs | 10.0 to 10.2 MiB |
| 2,600,000 | 3.6 to 4.6 ms | 10 to 11 µs | 10.0 to 10.2 MiB |
