# A node exited if its output was on a full disk

Found by the tester who checked a record of requests. The greeting threw, as any command's result does. A node now goes on without it, also if the output is a pipe that is full.

Test: `test_a_node_runs_with_its_output_on_a_full_disk`.
