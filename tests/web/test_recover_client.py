import pytest
from msgspec.structs import replace

from evoring import Client
from evoring.model import views
from evoring.model.errors import Conflict
from tests.web.fakes import FakeApi, serving


class CutOff(FakeApi):
    async def recover(self, confirmed=False, revision=None):
        await self._note("recover", confirmed)
        return views.Recovery([0], [1], confirmed)


def test_nobody_is_given_up_who_answers_the_client(served):
    with serving(CutOff(peers=2), served.run) as asked, Client(served.run, asked.address) as client:
        asked.api.members = [replace(each, http=served.address) for each in asked.api.members]
        with pytest.raises(Conflict, match="the network is split"):
            client.recover(confirm=True)
        assert ("recover", True) not in asked.api.calls

        asked.api.members = [replace(each, http=None) for each in asked.api.members]
        assert client.recover(confirm=True) == views.Recovery([0], [1], True)
