# One scheduler for each link

**This is a design, and has not been built.** It comes from reading the code and from the traces of [heavy waves](heavy-waves.md).

## The problem

Four controllers decide what a peer sends, and none sees the others' bytes.

| Controller | Bounds | Measures |
|---|---|---|
| `replication/credit.py` | Batches of records, in slots | The time of each receiver's batches |
| `replication/lending.py` | Bundles, in turns by deadline | The bytes that borrowers report |
| `replication/crossing.py` | What goes to other zones | How overdue a payload is |
| `search/window.py` | Leaders on their way | The time to an acknowledgement |

So a bundle of the lowest priority takes the link from a late first copy of records. The receiver has no say at all: in a wave, an heir with an urgent copy coming got 3 of its 14 bundles in 10 s for that copy, and the rest for others.

## The design

Every transfer is a pull already, so the scheduler grants *bytes to pull*.

1. **One queue for each direction** of a peer's link, and a third for what crosses to other zones. A batch of records and a few MB of a bundle are the same thing in it: a size, a peer and a deadline.
2. **The earliest deadline goes first,** as in `lending.py`: the start of the wait, and a step for each rank of `Priority`. Nothing starves, and `Precedence` becomes one more rank.
3. **The receiver grants first, and then the sender.** A grant that the sender cannot serve within a round trip lapses, so neither end holds the other's window.
4. **One window for each queue,** of the measured speed times a round trip and a small delay. It shrinks as soon as a grant is overdue, without waiting for it to arrive, as in `crossing.py`.
5. **Small payloads go without a grant,** but are charged to the window.

`admission.py` stays, since pacing by age alone left copies 43 s old. It would read the one speed. The other four would go.

## What must be shown

- The tests of narrow and shared links are the specification, and several hold within a second or two of their limits.
- A grant must add no round trip on an idle link, or cheap evaluations slow down.
- A slow receiver must not hold the sender's window. Today each receiver's batches are sized apart for that reason.
