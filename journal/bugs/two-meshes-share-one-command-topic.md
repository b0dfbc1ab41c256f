# One command moved a gate in two meshes

Found by the tester of the reports. The topic names only the node. The retained cursor names the mesh, so it now claims the topics, and another mesh's bridge ends. What a session gathered while the topics were another's is never sent.
To put the mesh in the topic would have broken every program. The cost: a successor needs the old cursor cleared.

Test: in tests/e2e/test_bridge_faults.py, `test_two_meshes_never_share_a_topic`.
