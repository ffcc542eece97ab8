"""Models that come with Stratus. Each is written with the public interface alone."""

from stratus.models.doppler import CONVERGED, multi_doppler
from stratus.models.gridding import barnes, cressman
from stratus.models.letkf import letkf
from stratus.models.storm import storm

__all__ = ["CONVERGED", "barnes", "cressman", "letkf", "multi_doppler", "storm"]
