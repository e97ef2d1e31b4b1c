from unittest.mock import Mock

from evoring.evaluate.watch.activity import Activity


def test_the_project_is_walked_once_for_each_loss_of_events_and_not_at_every_later_look():
    tree = Mock(entries={"data.csv": ""}, folders=(), files=Mock(return_value=()), path_of=str)
    activity = Activity(tree)
    activity._watch = Mock(is_blind=False, events=Mock(side_effect=[[(None, 0)], [], [(None, 0)]]))
    walks = []
    for _ in range(3):
        assert activity.so_far()["data.csv"].is_guessed
        walks.append(tree.files.call_count)
    assert 1 < walks[0] == walks[1] < walks[2]
