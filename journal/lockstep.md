# Who keeps the time when every node is a process

## The problem

The radio's rules are in microseconds: a send starts 200 µs after its carrier sense, and a slot's guard is 370 µs. A
Linux host with 1,000 processes wakes one late by milliseconds, and a network adds more. If nodes ran on the wall clock,
that lateness would show as collisions, and the cluster would measure the host.

| option | why not, or why |
| --- | --- |
| wall clock, slowed by a fixed factor | any factor is beaten by a rare stall, and then a send is lost or the rules bend; a safe one is far from real time |
| wall clock, with a send's time checked by the medium | the same, but the loss is at least visible |
| one node at a time, as in the simulator | exact, but each of some 60,000 wakes a second would need a round trip |
| run ahead and roll back | a node's syncs and HTTP answers cannot be undone |
| lockstep with the radio's own 200 µs of notice as lookahead | chosen: exact, and all nodes of a slot think at once |

Only the last was built. The others fail on arithmetic or on a requirement.

The lookahead needed help from the radio library. Half duplex reaches 200 µs back, so a station that is thinking is
"held", and its receptions are judged only once its sends are known. A test plays random traffic with prompt answers,
then with late ones in random order, and demands the same frames and receptions. It failed at first, for two reasons
that nobody had foreseen: a skipped send was reported at the medium's time and not the station's, and a request for
noise reports missed a carrier that had risen in between. Both are fixed, and the runs are now identical.

## What limited the speed

The guess was round trips: a slot grid spread over 1 ms would need five a slot. Measured with an early slotted
transport on 1,000 nodes, the grid was tighter, and a slot needed one to two (113 to 214 windows a second).

The limit was the medium's one thread. 66% of its time was in `sendto`, most of that the kernel waking the receiver,
which is dear in a virtual machine. On 8-core virtual machines, 1,000 nodes at 10 commands a second, 60,000 turns a
second:

| the medium | speed against real time |
| --- | --- |
| sends for itself | 0.31 to 0.41 |
| also spins while it waits for answers | 0.41 to 0.52 |
| 3 sending threads | 1.1 |
| 3 sending threads, and spins | 1.0 |
| 5 sending threads, batches of 4, and spins | 0.6 |

Each row ran once, on a machine of its own, and such machines differ by up to a factor of two. So only the large step
counts: sending threads stayed, and spinning was dropped.

## Lost peers

A timeout for each unanswered turn would cost one wait for each group of nodes that is due together, so a machine with
250 nodes could cost minutes. Instead every peer speaks at least every 400 ms, and all the silent ones are given up in
one wait of 1.5 s. The same keepalive finds a restarted medium.

A node without a medium could run on by the wall clock. But then it returns ahead of a slowed mesh, and either its clock
goes back or it leaves its neighbours' grid. So its clock stands.

## Disk time

| option | why not, or why |
| --- | --- |
| a write ends when it really ends | at a tenth of real speed a 5 ms sync takes 0.5 ms of mesh time: a slow host gets a kinder disk |
| always 5 ms, as in the simulator | hides a disk that is really slower |
| its real duration, in mesh time | a thousand nodes queue for one disk, and the protocol is blamed for it |
| its real duration, but mesh time waits after 20 ms | chosen |
