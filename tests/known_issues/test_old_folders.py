"""A fork tells an abandoned folder from the live one only by how their starts compare."""

from evoring.peer.quorum.folder_versions import FolderVersions, Version
from tests.known_issues.verdict import demand, known


def awaited(folder, copy):
    return FolderVersions(((0, folder),), ((0, copy),), ((0, folder),)).awaited


@known("a later start of the abandoned folder hides that its id had moved")
def test_the_live_folder_is_owed_though_the_abandoned_one_was_started_last():
    live = awaited(Version(started=30, evaluations=20, losses=1), Version(started=20, evaluations=60, losses=1))
    demand(0 in live, live)


@known("a start on a full disk leaves the same trace as one in another folder")
def test_no_other_folder_is_owed_of_a_peer_that_restarted_on_a_full_disk():
    other = awaited(Version(started=10, evaluations=20, losses=0), Version(started=20, evaluations=60, losses=1))
    demand(not other, other)
