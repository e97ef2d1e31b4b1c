# A new machine's edited run file ended the run

**Found by** a model that tested the ring's controls.

**How it showed.** A fourth machine was launched with a copy of the run file whose budget was 100. The run finished after about 300 of its 1,000,000 evaluations. With a raised budget, the newcomer never evaluated.

**Cause.** The first config had no stop rules, which stood for "those of the run file". So every peer ruled by its own file until the first `stop-rules`.

**Fix.** The first config has the rules, and a ring of an earlier release takes them into the first config that admits a newcomer. A start is refused if the founders' files differ.

**Tried and failed.** Putting the run file's struct into the config as it was. A duration of 20 arrived as 20.0, so the founder and the others computed different digests, and the ring never started.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** None.
