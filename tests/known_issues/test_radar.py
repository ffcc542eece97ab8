"""Open bugs of reading radar volumes."""

import numpy as np

from client.test_radar_folds import share_kept, volume_of
from known_issues.marks import defect, open_bug


@open_bug("wrong answer", "P69")
def test_a_front_of_one_whole_turn_is_not_lost_in_a_fold():
    """A jump of twice the Nyquist velocity is smooth once it is folded, so one side is wrong."""
    volume = volume_of(
        lambda place, _: np.where(abs(place - 60) < 15, 19, 3),
        lambda place: abs(place) > 0,
        8,
        elevations=[0.5],
    )
    with defect():
        share_kept(*volume)
