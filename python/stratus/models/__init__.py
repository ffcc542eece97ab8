"""Models that come with Stratus. Each is written with the public interface alone."""

from stratus.models.doppler import CONVERGED, multi_doppler
from stratus.models.gridding import barnes, cressman
from stratus.models.kinds import Kind
from stratus.models.letkf import letkf
from stratus.models.operators import Operator, radial_velocity, reflectivity, temperature, wind
from stratus.models.storm import storm

__all__ = [
    "CONVERGED",
    "Kind",
    "Operator",
    "barnes",
    "cressman",
    "letkf",
    "multi_doppler",
    "radial_velocity",
    "reflectivity",
    "storm",
    "temperature",
    "wind",
]
