# The far side of several new relays got no command for minutes

Found by the tester of the core, with three new relays side by side under live load: 242 s. It is now 4 to 6 s, in four runs. The cause, the fix and the tests are those of [the swapped relay](swapped-relay-starves-gate.md).
