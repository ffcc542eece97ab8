"""Models that come with Stratus. Each is written with the public interface alone."""

from stratus.models.gridding import barnes, cressman
from stratus.models.storm import storm

__all__ = ["barnes", "cressman", "storm"]
