# Leaving with two copies

## The problem

A leaver waited until each island state that it held had three holders. With notice it settled for two copies in the last quarter of its time, and counted the owner's as one.
So the rule had three cases, and a drain, which has no deadline, always took the dearest. When nine of twelve peers with weights of 20 MB were drained, the three that stayed each had to fetch every state, and
[that took over a minute](bugs/drain-leaves-copies-behind.md). A drain in a ring of five also waited for a member that was down, since a state's owner and three holders need four peers.

[Ordering the copies](bugs/leavers-wait-for-third-copies.md) and [six smaller changes](heavy-waves.md) had moved no byte off the heirs' links.

## The decision

Every leaver goes once each state is on two peers that stay, in two zones if there are two. Any one disk or zone can then be lost. Those peers make the other copies, as they do after a crash.
That is the exposure which a ring [already accepts](third-copy.md) for up to 150 s whenever a holder is down.

- **The owner's disk is one of the two** only if that disk works and the owner's present process made that version. Notice had counted any owner that was up, though it may have restarted on an empty disk.
- **Archived entries keep three copies.** P1 is stated for three holders, and allowing two broke `test_copies_beside_leavers.py`.
- **The weights of lineages' bests stay in the state.** Leaving them out would shrink it most, but `lineages` could then lose weights with one disk.

The large drain is now over within 30 s of the last fault, and the ring of five does not wait. On real processes, four of seven peers with weights of 10 MB left in 8.7 s, while one of the other three was wiped (one run, slept).
Waves of 100 MB still miss their notice.

A drain has since gone back to [waiting for a third copy](bugs/drain-leaves-one-holder.md), unless only three members stay and the weights are large.

## Three copies do not fit on two disks

Let a peer have notice, and let only two of the members that stay be up with room. The peer's machine goes at the deadline whatever it does, and two disks are left. No protocol can leave three copies then.
It can only give both of them everything, wait as long as it can for a third, say so, and make the third copy once a disk is there. It does all four. [Staying a member](bugs/leaver-gives-up-early-on-an-absent-heir.md) adds no copy.

A drain has no deadline, so there the same case has a better answer: it waits, and keeps the third copy on its own disk. `status` names the members that it waits for.
`tests/peer/test_absent_heirs.py` has both.

## Stand-ins of a moment

One scenario kept three peers' islands in one zone for a minute after two zones met again. The guess had been that an overloaded holder needed a stand-in.
A trace showed the opposite. The peers of the other zone are heard from one by one, so for a second the first of them stands in for all. Each such offer began a fetch of 500 MB, and nothing ended it once the usual holder was back.
One peer was fetching six states of which four were wanted, and one state went to three peers where one would do.

An owner now withdraws its offer from a peer that is no longer a holder. The last state then reached the other zone at about 135 s, where it had at about 150 s (simulated, one run each, looked at every 8 s).
The checker looks at 143 s. The scenario is `tests/proving/sim/regressions/islands-in-one-zone.toml`. A copy that another holder passes on is not withdrawn, since its owner may be down.

## Two copies on one machine

The first rule looked only at zones. In a ring without them, an owner and another peer of its machine passed for two copies, though they may share a disk. If the holder on a second machine was late, a drained peer went after 2 s, and took the only other copy with it.
The two must now be on two machines, wherever P1 asks that of entries and a willing holder is on another. A model found this by reading, and `test_nor_do_two_copies_on_one_machine` stages it.
Without a late holder it did not show: in three simulated drains of one machine of three, with weights of 20 MB, no state was ever on one machine alone.

## Tried by another model

Three of seven real peers in two zones, with weights of 3 MB, left by notice or by a drain, and the disk of a fourth was wiped as they exited. In two of the three runs that peer had been killed just before. Each time it recovered a state under 1 s old, and every entry could be read.
