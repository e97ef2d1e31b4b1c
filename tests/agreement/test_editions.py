import pytest

from tests.agreement.editions import BUGS, explore


def test_no_answer_is_worse_than_an_earlier_one():
    has_a_breach, _, has_shown_all = explore(last_number=3)
    assert has_shown_all and not has_a_breach


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(bug):
    assert explore(last_number=3, bug=bug)[0]
