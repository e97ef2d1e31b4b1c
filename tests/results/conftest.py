from tests.pitch.conftest import cache  # noqa: F401
