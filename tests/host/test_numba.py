"""numba hashes the real file of a module, to stamp its cache. It is no dependency, so the test reads as it does."""

from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import a_pool, home, outcome
from tests.host.support import on_uvloop

__all__ = ["home"]


@on_uvloop
async def test_an_edit_of_a_module_with_cached_functions_holds_nothing(home):
    put(home / "cost.py", "GAIN = 1")
    stamp = "eval('open(\"cost.py\").read()', dict(__name__='numba.core.caching'))"
    with a_pool(home) as pool:
        put(home / "cost.py", "GAIN = 2")
        assert await outcome(pool, f"{stamp}, __import__('cost').GAIN") == 1
