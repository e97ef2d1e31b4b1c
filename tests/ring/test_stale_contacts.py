from evoring.launch.invitation import MOST_CONTACTS, Contacts, merged


def test_no_list_of_contacts_crowds_out_another():
    def on(network):
        hosts = [f"10.0.{network}.{host}" for host in range(2 * MOST_CONTACTS)]
        return Contacts(tuple(f"{host}:7000" for host in hosts), tuple(f"{host}:8000" for host in hosts))

    known = merged(Contacts(), stale := on(1), invited := on(2))
    assert {stale.peers[0], invited.peers[0]} <= set(known.peers)
    assert {stale.http[0], invited.http[0]} <= set(known.http)
    assert len(known.peers) == len(known.http) == MOST_CONTACTS
