# A node froze at its next log line if nobody read them

Found by the tester who followed up users' reports. The line was written on the node's one loop.

Lines now go through a thread of their own. Past 256 KiB of waiting lines, later ones are dropped and counted. A kill can lose the last lines.
spdlog's asynchronous logger was set aside, since it joins its thread at exit, and such a node could then not be stopped.

Test: `test_a_node_runs_and_stops_though_nobody_reads_its_output`.
