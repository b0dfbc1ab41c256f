# With 64 consoles in one yard, the order keeps stalling

**Open.** Found by the tester of the order, with 20 relays beside them and 30% loss. It has no test yet: the simulated story took nearly eight minutes on a busy machine.

**Seen in the simulator.** With no command at all, the last consoles' clocks took 6 to 9 s to arrive. The voters then dropped those consoles, each such change took up to 15 s, and the dropped asked again. Four views passed in 70 s before it settled.

**Likely cause, not proved.** So many consoles share 32 slots, while `LagWatch` starts with a patience of 3 s and learns only from waits that end.
