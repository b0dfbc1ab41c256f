import pytest

from .patience import Patience


@pytest.mark.parametrize("mesh_time, over_at", [
    (lambda wall: 5 * wall, 100), (lambda wall: wall / 4, 400), (lambda wall: 0, 100),
    (lambda wall: min(wall / 4, 50), 260),
], ids=["quick", "slow", "no medium", "stops"])
def test_patience_is_counted_by_the_slower_clock_unless_the_mesh_stands(mesh_time, over_at):
    wall = 0
    patience = Patience(100, lambda: mesh_time(wall), lambda: wall)
    while not patience.is_over():
        wall += 1
    assert wall == over_at
