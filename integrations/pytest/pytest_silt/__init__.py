"""A fork of your Postgres database for each test, or for each worker."""

from .api import Fork, SiltError

__all__ = ["Fork", "SiltError"]
