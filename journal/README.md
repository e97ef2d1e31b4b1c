# Journal

One file for each decision: the problem, what was tried, with numbers, and what failed. Figures here belong to the code of their
day; the current ones are in [docs/performance.md](../docs/performance.md). The code, the checks and these notes are the work of
language models.

Many entries name commits that this history lacks. Those were builds between `ec17ae2` and `3d17761`, and were squashed into the latter, so their
figures and seeds cannot be repeated on the same code.

The baseline for later measurements, called `v0.1.0`, is commit `02d99af52d52e2fa15c17c5ef313cf9be47280fa`: the first that ran the
pitch search through crashes and passed every check. `evoring bench` prints its goodput.

| Subject | Entry | Decision |
|---|---|---|
| Protocols | [Successor lists](successor-lists.md) | A fixed roster, sloppy quorums of full replicas, repair by pulling |
| | [Copies across zones](zone-placement.md) | A capped sweep over the agreed config; two zones for each set |
| | [Retiring a lost zone](retiring-a-zone.md) | One zone at a time, named in the agreed config |
| | [Sets of blobs](sets-of-blobs.md) | One service copies everything, with credit at both ends |
| | [Bundles in the protocols](bundles-in-the-protocols.md) | A copy counts with its bytes; turns by deadline; one look for garbage |
| | [Heavy waves](heavy-waves.md) | A few heirs' downlinks are the limit; a leaver picks the least busy, and only the ring's leading lineages keep their weights |
| | [Leaving with two copies](leaving-with-two-copies.md) | One rule for every leaver; offers to stand-ins are withdrawn |
| | [Shared syncs](shared-syncs.md) | A bundle's syncs run side by side, and only its own files are synced |
| | [A machine is a failure domain](machines-as-domains.md) | One function says whether copies are apart |
| | [One scheduler for each link](one-scheduler.md) | Batches and bundles share one table and one speed; deadlines alone let copies grow 44 s old |
| | [Slow machines](slow-machines.md) | A peer that is far slower than the rest says so, and comes last for every job |
| | [Goodput in `status`](goodput-in-status.md) | Each row carries its peer's sums, scaled to what a restart restored |
| | [Stuck and slow peers](stuck-and-slow-peers.md) | Judged by the jobs that have ended, and by how many there were |
| | [Where the time goes on 600 cores](where-the-time-goes.md) | The main job on real machines, phase by phase, against its limit |
| | [Measuring links together](measuring-links-together.md) | From the first byte, and all at once |
| | [How far the link between zones may slow](a-link-that-slows.md) | What can wait commits few bytes, and the limit is counted from what is left |
| | [Slow disks](slow-disks.md) | Fewer rounds of syncs in a finish and a drain |
| | [Ballots](ballots.md) | One register of facts; crash vectors compared by digest |
| | [Sure peers](sure-peers.md) | The best waits for every peer after a power cut |
| | [Premature ends](premature-ends.md) | Conclusions count only beside their rules; only the ring knows that it has run out |
| | [Ordering lives](ordering-lives.md) | By boot id and by time, heeding both; since replaced |
| | [Three wrong answers](wrong-answers.md) | Lives are not ranked; every peer is heard twice; what no protocol can tell |
| | [Bad disks](bad-disks.md) | A failed read raises; evaluate only while some disk saves |
| | [A bundle is whole, lost or unsure](unreadable-is-not-lost.md) | A read error is no loss: the entry stays listed, and nothing is confirmed |
| | [Lost disks](lost-disks.md) | A mark tells a copy from the original; with most disks lost, reads wait for `recover` |
| | [What cannot be known](what-cannot-be-known.md) | Where a cautious answer is the true one |
| | [Every limit, judged](limits.md) | Gone, unavoidable, or never promised |
| | [What `resumed` rests on](witness.md) | A count of evaluations beside the database |
| | [The leaderboard](leaderboard.md) | Two classes in one store |
| | [Large indexes](large-indexes.md) | Exchange what was added since a common digest, in pages; listings have their own share |
| | [Elites](elites.md) | A front on the grid of short floats, which needs no scale; why it has no fixed size; two results of one structure |
| | [Editions](editions.md) | The register names the front and does not hold it; a read must be clean |
| | [The index of the leaders](index-of-leaders.md) | On every peer, merged by each heartbeat's poll |
| | [The ring's clock](ring-clock.md) | Every message moves it forward, so a peer that slept knows how old its list is |
| | [Epochs](epochs.md) | Paxos inside the register; ids by agreement; leaving by ordinary repair |
| | [Forks](forks.md) | Old results enter a running peer as its own do |
| | [Seals, backups and restores](seals.md) | One merged list of what a run holds, which backups, exports, forks and restores all read |
| | [Whether a copy is whole](whole-copies.md) | The seal holds every fact that the verdict needs |
| | [What a fork owes](what-a-fork-owes.md) | Every old folder is read or given up before the finish |
| | [One reliable transport](one-transport.md) | One queue and one acknowledgement, over TCP or datagrams; QUIC was too slow |
| | [Bundles as files](bundle-files.md), [their transfer](bundle-transfer.md), [their readers](bundle-readers.md) | One salted file each, and a private copy for each child; TCP on threads, with a window set by delay; one chunk a request |
| | [Reads beside syncs](reads-beside-syncs.md) | A second connection, under the same lock |
| | [Congestion](congestion.md) | A window of bytes on archive entries |
| | [Overload](overload.md) | Timeouts follow measured round trips; no fall-back costs O(N) for every peer |
| | [A drain that collapsed the ring](mass-drain.md) | Configs travel as differences; a wave is one epoch; hubs share polls and say that they are at work |
| | [Aged disks](aged-disks.md) | A poll passes on only what can rank |
| | [Many readers, and lost packets](many-readers.md) | Close unopened what has waited; retry a hub before asking another |
| | [Token termination](token-termination.md) | Durable done reports, gathered by the token's holder |
| | [One fitness](one-fitness.md) | Test the evaluator against a reference; a vote on results failed |
| | [Repeated records](repeated-records.md) | Repeat every new best before it is listed, once for the whole ring |
| | [The test for shifts](shifts.md) | Ranks against a baseline, with an allowance; a test against no shift at all holds sound machines |
| | [The run owns its inputs](snapshot.md) | Copy the project and declare the rest, in place of guessing |
| | [Confirmed updates](confirmed-updates.md) | Every member is asked; a flag for whatever edit is in doubt |
| | [A clean folder for each evaluation](clean-folders.md) | Learn of changes from inotify, and undo only those |
| | [Evaluating in the real folder](real-folder.md) | Delete the private folders; compare what is read, and take turns for what is written |
| | [Who used a file](who-used-a-file.md) | fanotify beside inotify, in place of guesses |
| | [A call that touched nothing](untouched-calls.md) | It counts, whatever has happened in the project |
| | [Calls that touch nothing share one watch](streaks.md) | One lock and one record for a streak of calls |
| | [What a peer's own loop costs](peers-own-cost.md) | Cold caches set the cost; save only new ids; a trial of claims that travel beside the queue |
| | [A real copy for each evaluator](isolation.md) | No watch where it is weakest: noisy runs that start programs |
| | [What cannot be seen](what-cannot-be-seen.md) | Why some wrong scores are conditions, and where that argument failed |
| | [When an update needs the user's word](rehearsed-updates.md) | Unless the text of `random` and `breed` proves that they change nothing |
| | [Stamps of files](stamps-of-files.md) | A change to a file that `minimize` cannot watch is a doubt |
| | [The budget](budget.md) | Shares from a hub that first freezes the peers; credits for former members |
| | [The census](census.md) | Rows stay in groups of 32, and their sums go through a tree |
| | [The stall rule](stall-rule.md) | A count for each place on the ring; every awaited peer confirms |
| | [Twins](twins.md), [a bug stops the peer](crash-on-a-bug.md) | The incumbent wins; exit without saving |
| Trade-offs | [Claims](claims.md) | The owner alone, with no hand-over, and its ids on disk |
| | [Packed claims](packed-claims.md) | By the batch; the disk and the replicas are used while they prevent repeats |
| | [The third copy](third-copy.md) | Wait for a holder, unless the other two are neighbours |
| | [The delta interval](delta-interval.md) | 2 s |
| Speed | [The beat](the-beat.md) | Wake-ups are the cost, so all peers work on one beat |
| | [A quiet peer](quiet-peer.md) | Deltas are the pings, a poll is the heartbeat, and silence grants a claim |
| | [A longer beat](a-longer-beat.md) | One pass over the cold code in two seconds, with the poll between the beats |
| | [A profile of the standard load](standard-load-profile.md) | Leaders take half of a small ring's loop; two small gains, and the targets are missed |
| | [Fixed costs](fixed-costs.md) | No timer for an acknowledgement and no answer to a note; the rest is cold code and imports |
| | [Reads of the best](read-committee.md) | A committee of 24, of which 20 confirm a read |
| | [Reads across sites](waits-by-round-trip.md) | Waits follow each peer's distance; the config passes over a committee that is down |
| | [The evaluator's channel](evaluator-channel.md) | Batches, and a spool for crashes |
| | [The fork server](fork-server.md), [whose failure it is](failing-fast.md) | Share a load where a fork is as good; a failure counts only if its slot can evaluate |
| | [The hot path](hot-path.md) | One queue, parents by name, losers dropped; cold code is the cost |
| | [Leaders on the beat](leaders-on-the-beat.md) | Wake-ups cost, and bytes hardly do, so weights still travel twice |
| | [Leaders in a search that gains](leaders-travel-less.md) | What sending weights once could gain, and three ways of sending fewer that lost |
| | [Waste under crashes](waste-under-crashes.md) | Launches, refills and padding, and what stands in the way |
| | [Workers that breed and evaluate by themselves](shared-memory-path.md) | Shared memory gains only with free evaluations, and one order makes repeats |
| | [A worker's loop](worker-loop.md) | Orders that the peer can cut, results through shared memory, and a spool without its thread |
| | [Orders](orders.md) | Children in batches, with the peer as the islands' only writer; old bars and leaders were the next limits |
| | [Cheap evaluations](cheap-evaluations.md) | 4.5 times the rate of 0.3.0, and it lasts; selection in the workers gained only 11% |
| | [Batches against 0.3.0](batches-against-0.3.0.md) | Cheap evaluations are 3.3 times as fast, and dear ones gained nothing |
| | [Where the waste goes](where-the-waste-goes.md) | Parts taken out one by one; bytes hardly matter; two designs for claims that lost |
| | [Disk and memory](disk-and-memory.md) | One thread, shared commits |
| | [Full pages](full-pages.md) | Export asks one holder for a batch |
| | [Soak and scale](soak-and-scale.md) | What levels off, and 2,000 peers |
| | [Hours on real machines](long-run.md) | A search and a fleet, judged by the fitness function's own log |
| | [Memory over weeks](memory-over-weeks.md) | What grows in a peer, and where it stops |
| | [Runs at full size](six-hundred.md) | Every full-size run, and what differed |
| | [Against Ray](against-ray.md) | The same cores, costs and crashes |
| | [Against pygmo and Propulate](against-other-tools.md) | Time to the answer on real processes, and a check of the simulator |
| | [Earlier figures](earlier-figures.md) | The tables for 512 cores, and for growing and shrinking |
| | [The figures of 0.4.0](figures-of-0.4.0.md) | The tables for 600 one-core peers, a real zone's loss and the simulator at full size |
| | [The figures before 0.4.0](figures-before-0.4.0.md) | The tables for 152 cores, Ray, many readers and long runs |
| | [0.4.0 against 0.3.0 and Ray](release-against-ray.md) | Every timed run, and what got slower |
| Proof | [Bugs, one by one](bugs/README.md) | How each showed, its cause, its fix and its test |
| | [Earlier bugs](bugs.md) | What testing found first, and where the first design was wrong |
| | [The agreement, enumerated](agreement-checked.md) | The real code under a small model; three flaws and two limits |
| | [The checks on real processes before 0.4.0](outside-check-of-0.4.0.md) | Fast churn, 122 scenarios and the earlier bugs, with each failure |
| | [The checks on real processes before 0.5.0](outside-check-of-0.5.0.md) | 124 scenarios and the records of clients, with each failure |
| | [Clients' records before 0.4.0](client-records-of-0.4.0.md) | Each promise, judged from what clients saw while zones failed |
| | [Clients' records before 0.6.0](client-records-of-0.6.0.md) | Repeats, winners and losses under faults, and two ways in which a fluke became the best |
| | [Clients' records beside the wide island](outside-check-of-growth.md) | 21 records with flukes, slow peers, observers and planned restarts, and the two bugs that they found |
| | [The outside check of 0.6.0](outside-check-of-0.6.0.md) | The promises, judged from clients' records with the new features together; a stall of repair; why `top` lags |
| | [`python -m blackbox` on 0.6.0](blackbox-on-0.6.0.md) | 124 scenarios on a busy machine, with each failure; readers that held up the count of lost entries |
| | [Earlier checks of the promises](earlier-checks.md) | Simulations, aged disks and clients' records on older code |
| | [Open failures](open-failures.md) | What 30,000 random scenarios found, and what is not fixed |
| | [What the fixes cost](cost-of-the-fixes.md) | Nothing that shows at 50 ms an evaluation |
| | [The known faults of 0.4.0](known-faults.md) | What became of each, and where the documents disagree |
| | [Leads](leads.md) | What came of the faults that were seen only once, or only read |
| | [Scenarios that could not fail](harder-scenarios.md) | Wide peers, long evaluations, finite spaces and wrong machines, and what they found |
| | [The simulator](simulator.md), [its links](simulated-links.md) | Our own event loop; CUBIC's window, calibrated against real sockets |
| | [Fresh seeds after the fixes for narrow links](seeds-after-the-link-fixes.md) | 28 of 778 fail on uneven machines and poor links; all are open |
| | [CI on eight cores](ci-on-eight-cores.md) | Simulations take what the other tests leave; the dearest need a large machine |
| | [The checker](checker.md) | Excusing no more than the promises do |
| | [Proving the loss of a zone](falcon.md) | Zones come from the scenario, and excuse nothing; `falcon`'s figures |
| | [0.4.0 on many machines](release-on-many-machines.md) | `falcon` with a real third lost, and `kestrel` on 600 cores |
| | [`falcon` on real machines](falcon-on-real-machines.md) | With enough CPU every leaver hands over, as in 0.5.0. With too little, this release does worse than 0.4.0 |
| | [The last checks of 0.6.0](last-checks-of-0.6.0.md) | Four records on the final peers, and the 15 of 288 old reproductions that do not pass |
| | [Copies restored on 600 cores](copies-restored-on-600-cores.md) | A measure that waited for empty segments: 196 s was 3.1 s |
| | [The outside check](outside-check.md) | Real peers, the public interface, and nothing shared with the simulator |
| | [Checking membership](checking-membership.md) | Places, ids and agreed configs; what random changes found |
| | [Late, stuck, and over the budget](late-and-stuck.md) | A clock that counted twice, waits without a bound, and two excuses less |
| | [The drill](drill.md), [the workload](workload.md) | Faults without privileges; a load that does not fade |
| Search | [The search policy](search-policy.md) | One open island that grows; lineages that are restarted, and keep their best |
| | [Groups](groups.md) | Two thirds of a large ring search as small rings; an average chosen on the training flights |
| | [The wide island](wide-island.md) | One small island for the whole ring, pushed within a budget; its share follows its gains; what it must not touch |
| | [Breeders](breeders.md), [the budget of cost](cost-budget.md) | One process that outlives the peer, paced by Little's law; money shared out as children at the dearest price |
| | [Search quality](search-quality.md) | The policy's rules, and every target for the search with its result |
| | [Migration](migration.md) | The first policy: selection, draws and sheltered islands |
| | [The wide island on real flights](wide-island-on-flights.md) | Sooner than 0.5.0, but not twice; the random start costs most, and fewer founders pay best without it |
| | [The pitch model](pitch-model.md), [overfitting](overfitting.md) | Operators, a charge for each input, and an average that is trained afresh |
| | [Pitch's kernel](pitch-kernel.md) | One small module in C, with the same bits on every processor |
| | [Small networks](small-networks.md) | Children are cut down to `max_weights`; a front of sizes costs its best network 1% to 3% in validation error |
| | [Pitch's training](pitch-training.md) | Effort grows with each generation; an average whose errors cancel |
| | [Reading logs](csv-library.md), [clocks](clocks.md) | polars; a name nominates a clock, and its values decide |
| | [Columns that change](changing-columns.md) | A row's true width, and series that go on in another column |
| | [Guesses about flight logs](guesses-about-logs.md) | A guess refuses or asks, and leaves out no row; old runs keep their rules |
| Trust | [The wire envelope](wire-envelope.md) | A key for each process, and no handshake |
| | [TLS and the link](tls-and-the-link.md), [HTTP under a flood](http-under-flood.md) | Trust from the run file; a budget of loop time |
| Use | [Settings files](settings-files.md), [the launcher](launcher.md) | |
| | [Whose output is it](logs.md) | A pipe for each evaluator, with marks only once it has printed |
| | [Fleets](fleets.md) | A client that copies the installed build through ssh; a planned restart counts as a pause |
| | [Explaining a search](explaining-a-search.md) | A sample whose cost does not grow with the history; permutation importance of ranks, in the browser |
| | [The dashboard](dashboard.md) | Each peer measures its own rate; one request waits for the finish |
| | [Clusters](clusters.md) | Every address is a seed; a dead node's folder is copied, and its lock never broken |
| | [Labels, notice and limits on real platforms](platforms.md) | Scripts find the zone; a pod uses all of its notice |
| | [Wide machines](wide-machines.md) | A peer for each 1,280 results a second, with at least 32 evaluators |
| | [Votes by machine](votes-by-machine.md) | A machine's surplus peers stay members without a vote |
| | [Real networks](real-networks.md) | The launcher follows its address; a peer asks to be dialled back |
| | [Invitations](invitations.md) | A run file with addresses; files by hash from any member; the caller gathers a backup, and gives up joiners only at the finish |
| | [Changing a run](changing-a-run.md) | A launcher takes the first folder that nobody runs; a marker for each id |
| | [Founding once](found-once.md), [the next members](next-config.md) | Applicants and a ticket; wishes and downtime in gossip rows |
| | [The catalogue of acknowledged entries](catalogue.md) | Every key on every peer, so that losses are counted and not inferred |
| | [Recovering a ring](recover.md), [starting once, and notice](start-and-notice.md) | Stand-ins that are only counted; numbered ticket files; SIGTERM as the one channel |
| | [Generations](generations.md), [one migrator](migrator.md) | Follow only a majority, and overtake a dead disk; one transaction in place |
| | [A peer's footprint](footprint.md) | One trial evaluation; refuse new peers only below the least |
| | [One search, however it is spread](one-search.md) | Results and rungs swapped along a tree; a shared folder alone did not help, fresh children did |
| | [Breeding from fronts and niches](breeding-from-fronts.md) | One island in the order of NSGA-II; a model picks the trial that adds the most hypervolume |
| | [The Python API](python-api.md), [the caller's function](the-callers-function.md), [its operators](operators.md), [CMA-ES](cma-es.md), [arrays](arrays.md), [batches](batches.md), [budgets of time](budgets-of-time.md), [one distribution](one-distribution.md) | A launcher process; fork first, ship if that fails; a surrogate that needs no state |
| | [Reading a program's result](reading-results.md), [what leaves a machine](what-leaves-a-machine.md), [the layout of arrays](layout-of-arrays.md) | Parsers, and a refusal where there are two readings; one function for every path; arrays by name |
| | [A program as the fitness](commands.md) | An isolated copy, a template that is read once, and the worker's own process group |
| | [Long evaluations](long-evaluations.md), [failed kernels](failed-kernels.md) | Shared words and a shared folder; a model of the rungs; a race that is still lost |
| | [Editing a search](editing-a-search.md) | Points and earlier results enter as a fork's do |
| | [The history](history.md), [a noisy winner](noisy-winner.md) | Plain files on two machines; successive halving, then a fresh measurement, as one value in the register |
| | [The history in blocks](history-in-blocks.md), [the speed of commands](speed-of-commands.md) | Columns in frames with checksums, for 100,000 rows a second; refs from an index, and packs written meanwhile |
| | [Upgrades](upgrades.md), [true alarms](true-alarms.md) | Pin what is stored, not what is sent; a deadband in the gauge |
| | [Format 5](format-5.md) | 0.4.0 must refuse it; format 4 is read as it is |
| | [What `minimize` cannot see](what-minimize-cannot-see.md) | What was closed, and why the rest stays |
| | [Same, different or unsure](same-different-unsure.md) | A doubt about a function is settled by scoring everything again, or by the user |
| | [The manual](manual.md) | By task, with its examples run; the guarantees' exceptions, counted |
| | [The size of the protocol](size.md) | It was to shrink by a tenth and grew by a seventh; the cuts that were weighed |
| | [Lines of code in 0.4.0](lines-of-code.md) | Added and deleted for each mechanism; every one grew |
| Reviews | [Structure](structure.md), [the first hour](first-hour.md), [dependencies](dependencies.md) | What fresh eyes found |
| | [Changed tests](changed-tests.md) | Nineteen places that were less strict. One hid the loss of a third machine, and one a breach of P2 |
