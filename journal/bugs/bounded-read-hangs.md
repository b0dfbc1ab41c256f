# A read with a limit hung at a node that had restarted out of reach

Found by the tester of the commands' fixes, and caused by making readers wait for the mesh's time at an entry with an expiry. A read that had begun its answer could no longer be refused, and waited for ever.

It is now cut off without its last chunk, like a read that meets damage. With `stale=true` it goes through.

Test: `test_a_follower_is_not_told_that_a_command_has_expired_while_its_node_lacks_the_time`.
