# A follower printed entries below `--from`

Found by the tester of the clients. `log --follow --from N --tail K` went on from the log's end when it connected again, even if that was below N. It now takes the greater of the two.

Test: `test_a_follower_with_a_tail_keeps_to_its_start_when_it_connects_again`.
