# Journal

One file for each decision: the problem, what was tried, with numbers, and what failed. Figures here belong to the code of their
day; the current ones are in [docs/performance.md](../docs/performance.md). The code, the checks and these notes are the work of
language models.

The baseline for later measurements is the tag `v0.1.0`, commit `02d99af52d52e2fa15c17c5ef313cf9be47280fa`: the first that ran the
pitch search through crashes and passed every check. `evoring bench` prints its goodput.

| Subject | Entry | Decision |
|---|---|---|
| Protocols | [Successor lists](successor-lists.md) | A fixed roster, sloppy quorums of full replicas, repair by pulling |
| | [Ballots](ballots.md) | One register of facts; crash vectors compared by digest |
| | [Sure peers](sure-peers.md) | The best waits for every peer after a power cut |
| | [Premature ends](premature-ends.md) | Conclusions count only beside their rules; only the ring knows that it has run out |
| | [Ordering lives](ordering-lives.md) | By boot id and by time, heeding both; since replaced |
| | [Three wrong answers](wrong-answers.md) | Lives are not ranked; every peer is heard twice; what no protocol can tell |
| | [Bad disks](bad-disks.md) | A failed read raises; evaluate only while some disk saves |
| | [The leaderboard](leaderboard.md) | Two classes in one store; a floor that a hub raises |
| | [Epochs](epochs.md) | Paxos inside the register; ids by agreement; leaving by ordinary repair |
| | [Forks](forks.md) | Old results enter a running peer as its own do |
| | [Congestion](congestion.md) | A window of bytes on archive entries |
| | [Overload](overload.md) | Timeouts follow measured round trips; no fall-back costs O(N) for every peer |
| | [Token termination](token-termination.md) | Durable done reports, gathered by the token's holder |
| | [One fitness](one-fitness.md) | Results in doubt wait for a second evaluation |
| | [The budget](budget.md) | Reservations that only the token's holder changes |
| Trade-offs | [Claims](claims.md) | The owner alone, with no hand-over, and its ids on disk |
| | [The third copy](third-copy.md) | Wait for a holder, unless the other two are neighbours |
| | [The delta interval](delta-interval.md) | 2 s |
| Speed | [The beat](the-beat.md) | Wake-ups are the cost, so all peers work on one beat |
| | [The evaluator's channel](evaluator-channel.md) | Batches, and a spool for crashes |
| | [Disk and memory](disk-and-memory.md) | One thread, shared commits |
| | [Full pages](full-pages.md) | Export asks one holder for a batch |
| | [Soak and scale](soak-and-scale.md) | What levels off, and 2,000 peers |
| | [Three times at 600](six-hundred.md) | Every full-size run, and what differed |
| | [Against Ray](against-ray.md) | The same cores, costs and crashes |
| Proof | [Bugs](bugs.md) | Every bug found, how, and where the first design was wrong |
| | [The agreement, enumerated](agreement-checked.md) | The real code under a small model; three flaws and two limits |
| | [Open failures](open-failures.md) | What 30,000 random scenarios found, and what is not fixed |
| | [The simulator](simulator.md) | Our own event loop |
| | [The checker](checker.md) | Excusing no more than the promises do |
| | [The outside check](outside-check.md) | Real peers, the public interface, and nothing shared with the simulator |
| | [Checking membership](checking-membership.md) | Places, ids and agreed configs; what random changes found |
| | [The drill](drill.md), [the workload](workload.md) | Faults without privileges; a load that does not fade |
| Search | [The search policy](search-policy.md) | One open island that grows; lineages that are restarted, and keep their best |
| | [Migration](migration.md) | The first policy: selection, draws and sheltered islands |
| | [The pitch model](pitch-model.md), [overfitting](overfitting.md) | Operators, and a charge for each input |
| | [Pitch's training](pitch-training.md) | Effort grows with each generation; an average whose errors cancel |
| | [Reading logs](csv-library.md), [clocks](clocks.md) | polars; a name nominates a clock, and its values decide |
| Trust | [The wire envelope](wire-envelope.md) | A key for each process, and no handshake |
| | [TLS and the link](tls-and-the-link.md), [HTTP under a flood](http-under-flood.md) | Trust from the run file; a budget of loop time |
| Use | [Settings files](settings-files.md), [the launcher](launcher.md) | |
| | [The dashboard](dashboard.md) | Each peer measures its own rate; one request waits for the finish |
| | [Clusters](clusters.md) | Every address is a seed; a dead node's folder is copied, and its lock never broken |
| | [Changing a run](changing-a-run.md) | A launcher takes the first folder that nobody runs; a marker for each id |
| | [A peer's footprint](footprint.md) | One trial evaluation; refuse new peers only below the least |
| | [The Python API](python-api.md), [its operators](operators.md) | Shipping a closure; a surrogate that needs no state |
| | [The history](history.md), [a noisy winner](noisy-winner.md) | Gzipped JSON lines on one disk; successive halving, then a fresh measurement |
| Reviews | [Structure](structure.md), [the first hour](first-hour.md), [dependencies](dependencies.md) | What fresh eyes found |
