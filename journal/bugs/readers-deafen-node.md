# Many readers of the log took a console off the air

Found by the tester of the disks, with 380 readers. Each part of a stream was bounded, but the loop made a part for every reader before it looked at the radio again.

Streams now take turns, and while others wait, each turn is followed by as long a rest. Many readers together get about half the rate that they had, and a lone one loses nothing.

Test: `Turns.OtherWorkGetsInBetweenAnyTwoTurns`.
