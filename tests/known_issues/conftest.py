from tests.optimize.conftest import in_own_folder  # noqa: F401
from tests.optimize.fixtures.edits_during_a_call import native_data  # noqa: F401
from tests.optimize.fixtures.whole_answers import caller  # noqa: F401
from tests.peer.fixtures.evaluator_check import ring  # noqa: F401
from tests.pitch.conftest import cache  # noqa: F401
from tests.pitch.fixtures.vendors import save  # noqa: F401
from tests.ring.conftest import launch, new_ring, release, show_logs  # noqa: F401
from tests.ring.fixtures.notice import cloud  # noqa: F401
from tests.stored.conftest import sample  # noqa: F401
from tests.web.fixtures.dashboard import browser, page  # noqa: F401
