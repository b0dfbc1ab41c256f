# A request that came as its time ran out kept its place for good

Found by the tester of the libraries. The timer ended the exchange, and the last read's handler then still served it. Its place waited for an end that had passed.

Such a request is now dropped, and holding an exchange that has ended frees its place at once.

Test: `test_a_request_that_comes_as_its_time_runs_out_gives_its_place_back`.
