# A double tap sounded a siren twice

The tester of the page tapped Sound twice, 100 to 250 ms apart, and two commands applied. The board guarded only until the console had queued the first. Now the card also holds back the same text for 600 ms. Another action is not delayed.

Test: `test_a_double_tap_is_one_command_though_the_console_answers_between` in `tests/e2e/test_board.py`.
