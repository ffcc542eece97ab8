"""Models that come with Stratus. Each is written with the public interface alone."""

from stratus.models.storm import storm

__all__ = ["storm"]
