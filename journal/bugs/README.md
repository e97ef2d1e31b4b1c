# Bugs

One file for each bug, worst kind first. [An earlier list](../bugs.md) has those that testing found before, and [another page](../open-failures.md) the failures that are open. "Partly open" marks a bug of which a part has an expected-to-fail test, or is open among the [known issues](../../docs/known-issues.md) or the [known faults](../known-faults.md).

## Lost data and leaked secrets

- [Adding flights dropped the compressed logs, or most networks](added-flights-drop-logs-and-networks.md)
- [A backup was called whole without being checked](backups-vouch-for-unchecked-files.md)
- [Batches shrank for a long round trip](batches-shrink-for-a-long-round-trip.md)
- [A commit did not wait for its rows of the history](commit-does-not-wait-for-its-rows.md)
- [A drain could leave a state with one holder](drain-leaves-one-holder.md)
- [A drain left every copy on one machine](drain-leaves-one-machine.md)
- [Far holders repaired large weights too slowly](far-holders-repair-weights-too-slowly.md)
- [A resume evaluated finished `points` again](finished-points-are-evaluated-again.md)
- [The first results of a wide peer stayed uncopied](first-results-of-a-wide-peer-stay-uncopied.md)
- [A fork of a backup began its evolution strategy at `start`](fork-of-a-backup-restarts-the-distribution.md)
- [`history` invented missing rows, and called every row an evaluation](history-miscounts-its-rows.md)
- [Hosts that had traded addresses came up on empty folders](hosts-that-trade-addresses.md)
- [After a rescoring, a joiner fetched the run's first snapshot](joiner-fetches-the-first-snapshot.md)
- [`launch --ids` began an empty folder beside the member's own](launch-ids-passes-over-the-intact-folder.md)
- [A narrow new holder of large weights got no stand-in](narrow-new-holder-gets-no-stand-in.md)
- [Islands and rows stayed on one machine while another was down](no-stand-in-beside-a-wide-machine.md)
- [A noisy search of large arrays began anew instead of resuming](noisy-large-arrays-begin-anew.md)
- [Others could read what evaluations print](output-is-open-to-others.md)
- [Keys that changed places scrambled large arrays](reordered-keys-scramble-arrays.md)
- [Repair waited for other programs' unwritten data](repair-waits-for-other-programs-data.md)
- [A rescoring dropped acknowledged results and paid children, and exited with 0](rescoring-drops-results.md)
- [A rescoring fork dropped a model whose structure its search had trained anew](rescoring-drops-retrained-models.md)
- [A run ended without children that it had paid for](run-ends-without-paid-children.md)
- [A copy on the same machine hid a stale one elsewhere](siblings-copy-passes-for-the-first.md)
- [A small machine deleted the second copies of the history](small-machine-deletes-second-copies.md)
- [`start_from` dropped all weights if the best had none](start-from-drops-weights.md)
- [A template, and `up`, sent secrets to other machines](template-and-fleet-send-secrets.md)
- [Work for other peers filled a narrow uplink](work-for-others-fills-a-narrow-uplink.md)
- [Private files went to joiners and backups](private-files-leave-the-machine.md)
- [A run of 0.4.0 overwrote and deleted a user's files when it went on](private-folder-runs.md)
- [A file that was ignored later still went to joiners and forks](file-ignored-later-is-sent.md)
- [`minimize` sent what the user had removed before any machine joined](removed-file-is-still-shipped.md)
- [Room for large weights was measured on the wrong volume](room-is-measured-on-the-wrong-volume.md)
- [The last heir confirmed an entry on a damaged file](heir-trusts-an-old-file.md)
- [One machine counted as two holders](former-member-counts-as-a-holder.md)
- [A backup that overlapped the end of an import lacked most of the history](backup-at-the-end-of-an-import-lacks-history.md)
- [A backup passed for whole without a history, if the ring fell silent meanwhile](backup-of-a-ring-that-falls-silent-lacks-history.md)
- [A drain took a worse result for a copy of one whose weights were away](drain-takes-a-worse-result-for-a-copy.md)
- [A peer with notice left too few copies beside a member that was down](leaver-gives-up-early-on-an-absent-heir.md)
- [A waiting machine forgot the ring at a restart, or never found the recovered one](restarted-applicant-forgets-the-ring.md)
- [On a narrow link, fetches of large weights began again for ever](fetches-lose-their-turns-for-ever.md)
- [A fork lost results if one machine imported a backup and another folders](fork-mixes-a-backup-with-folders.md)
- [Migrants that were dropped had displaced a peer's own results](shed-migrants-take-results-with-them.md)
- [A restarted peer took recorded messages again](restarted-peer-takes-replays.md)
- [A dashboard's link gives its key to whoever has the port](dashboard-link-gives-its-key-away.md)
- [Weights were acknowledged in a bare mount point, and a volume that came back was refused](volume-is-mounted-late.md)
- [Torn weights passed for whole if their volume was mounted late](torn-draft-on-a-late-volume.md)
- [A drained peer said that it had handed over weights that were away](drain-passes-over-absent-weights.md)
- [A fork emptied the weights of every result if `rescore` gave only a score](rescore-drops-the-weights.md)
- [A kill lost a result whose data was being hashed](kill-loses-a-result-whose-data-is-being-hashed.md)
- [Files that nothing had read cost checkpoints](unread-files-cost-checkpoints.md) (partly open)
- [Each new evaluator wiped the table that the constructor begins](constructor-wipes-its-table.md) (partly open)
- [A worse result took an entry's row for good while its weights were away](worse-result-takes-a-row-for-good.md)
- [Machines that waited to join took no large weights, and passed nothing on](waiting-machines-keep-too-little.md) (partly open)
- [Entries were acknowledged with all their copies on one machine](acknowledged-on-one-machine.md)
- [More was acknowledged than a link could copy again in 30 s](more-is-acknowledged-than-a-link-can-repair.md)
- [A write was acknowledged with one copy just after the ring had grown](write-is-acknowledged-as-the-ring-grows.md)
- [Rows of the history got no copy while their disk hung](hung-disk-keeps-rows-from-their-copies.md)
- [A candidate that waited for its weights was lost by a restart](set-aside-candidate-is-not-saved.md)
- [Weights were taken for lost if their folder was away at the start](bundles-are-away-at-the-start.md)
- [A kill cost the last rows of the history](kill-costs-rows-of-the-history.md)
- [A damaged block in one copy of the history stayed damaged](damaged-block-is-never-mended.md)
- [A late duplicate of a refused claim was granted](late-duplicate-of-a-refused-claim.md)
- [A spare copy was dropped although a holder lacked it](spare-leader-dropped-unconfirmed.md)
- [An entry was counted as lost while an island still had it](lost-entry-is-still-on-an-island.md)
- [Machines that were added to a ring without a majority took no copies](added-machines-take-no-copies.md)
- [An applicant gave way to a twin whose disk was full](applicant-gives-way-to-a-twin-on-a-full-disk.md)
- [A backup that was copied over a crashed folder was damaged by that folder's log](backup-meets-a-newer-log.md)
- [The backup of a ring with `--leave-on-exit` could not be restored](backup-of-a-ring-with-leave-on-exit-cannot-be-restored.md)
- [The best fell under "healthy" after most disks were wiped](best-falls-after-wiped-majority.md)
- [The best fell when most disks had lost their write-ahead logs](best-falls-when-most-logs-are-lost.md)
- [While most of a ring with large weights was drained, new results had no copy](drain-leaves-copies-behind.md) (partly open)
- [A busy peer outran the copies of its islands](busy-peer-outruns-the-copies-of-its-islands.md)
- [A peer that kept restarting outran its copies, and its holders then dropped them](restart-loop-outruns-its-copies.md)
- [A congested link starved the other zone of islands](congested-link-starves-the-other-zone.md) (partly open)
- [A timeout that `configure` had changed kept the check from passing](changed-timeout-keeps-the-check-from-passing.md)
- [A holder whose disk hung kept repair from using the healthy holder](hung-holder-blocks-repair.md)
- [Two new holders copied a segment from the same end](two-new-holders-copy-from-the-same-end.md)
- [Checkpoints that were trained on wrong data were resumed](checkpoints-of-wrong-data-are-resumed.md)
- [Copies of islands that had fallen behind never caught up](copies-of-islands-never-catch-up.md)
- [A full queue dropped replies in silence, and copies of islands stopped](full-queue-drops-replies.md)
- [`get` left out healthy holders in other sites](get-omits-distant-holders.md)
- [A peer on a full core offered no segment again](crowded-peer-never-hands-over.md)
- [After Ctrl-C, load lacked a wildly good result](ctrl-c-leaves-out-the-best.md)
- [A copy of islands that was damaged on its holder's disk was never mended](damaged-copy-of-islands-is-never-mended.md)
- [One flipped bit in the write-ahead log passed for `resumed`](damaged-log-passes-for-resumed.md)
- [An open dashboard sent its key to a process that relayed a live peer's proof](dashboard-key-goes-to-a-relay.md)
- [One database of another run took a healthy ring over](database-of-another-run-takes-the-ring-over.md)
- [A backup named `peer-0.20270106` became the live folder](dated-backup-becomes-the-live-folder.md)
- [A database that was deleted under its peer still counted as a copy](deleted-database-goes-unnoticed.md)
- [A drain threw leaders away, and `try` advised too little disk](drain-drops-leaders.md)
- [A drain dropped the only copies of the islands of a peer that was down](drain-drops-the-islands-of-a-peer-that-is-down.md)
- [A leaver gave its history up at a short cut, and said that it had handed everything over](drain-gives-up-history-at-a-short-cut.md)
- [`drain --until-left` answered before the history was handed over](drain-says-left-before-history-is-handed-over.md)
- [`drain` said that a retired peer had left, and a retired peer with notice exited as if it had](drain-says-left-for-peers-that-were-retired.md)
- [After a stop and a `continue`, a finite space ran out early](dropped-after-continue.md)
- [An evaluator that was killed during notice failed for good, and lost its checkpoints](evaluator-ended-by-the-notice-loses-its-checkpoints.md)
- [A power cut left a finished export as empty files](export-is-empty-after-a-power-cut.md)
- [`export --dir` lacked a wild record that was being evaluated again at Ctrl-C](export-lacks-a-wild-record.md)
- [Failed structures were never tried again after a drain or a kill](failed-structures-forgotten-by-drain.md)
- [A failed sync undid later commits that were synced](failed-sync-undoes-later-commits.md)
- [A run finished with a leader that was not archived](finish-before-a-leader-is-archived.md)
- [After data was copied again with the same bytes, SIGTERM lost a finished training](finished-training-is-lost-after-data-is-staged-again.md)
- [A founder had no copy of its islands for its first six seconds](first-copy-comes-late.md)
- [A fork took a restart for a move to another folder, and missed a real move](fork-cannot-tell-a-restart-from-a-move.md)
- [A fork with the same settings drops acknowledged submits](fork-drops-acknowledged-submits.md)
- [A fork drops a dead machine's islands, though the imported folders hold copies](fork-drops-islands-of-dead-machine.md)
- [An old folder is left out if its claimant never joins, is given up or is replaced](fork-leaves-out-a-folder-claimed-by-a-peer-that-never-joined.md)
- [A fork imported the abandoned folder of a replaced peer, and never the live one](fork-reads-the-abandoned-folder-of-a-replaced-peer.md)
- [`imported` is logged after each folder, so following the docs deletes unread ones](fork-says-imported-too-early.md)
- [A fork whose old folder is away for a moment imports nothing, and finishes](fork-skips-an-old-folder-that-is-away.md)
- [A fork took stale islands from an old folder, and ignored the newer copies](fork-takes-stale-islands-from-a-disk-that-was-full.md)
- [The last holder of a segment sent every entry twice before it had sent all once](full-archive-is-repaired-too-slowly.md)
- [On a full disk, a problem that prints failed every evaluation](full-disk-fails-a-problem-that-prints.md)
- [A full disk and then a crash passed for `resumed`](full-disk-then-crash-says-resumed.md)
- [If `archive.size` was raised during a partition, the heal dropped the majority's leaders](heal-after-raising-archive-size-drops-the-leaders.md)
- [Results that waited for a second evaluation were saved nowhere](held-results-are-not-saved.md)
- [The history dropped half its rows on a healthy disk, and blamed the disk](history-drops-rows-on-healthy-disk.md)
- [After its folder was emptied, a peer's history went into a deleted file](history-goes-on-into-a-deleted-file.md)
- [One crash lost the history of peers that had left in good order](history-of-drained-peers-dies-with-one-heir.md)
- [A holder whose disk had died under it still counted as a copy](holder-with-a-dead-disk-counts-as-a-copy.md)
- [Under 20% packet loss the copies of a peer's islands fell behind without bound](island-copies-fall-behind-under-packet-loss.md)
- [After a wave of joins, a peer's islands had no current copy](joins-leave-the-islands-without-a-current-copy.md)
- [A killed worker, or a disk that stayed full, failed a good structure](killed-worker-or-full-disk-fails-a-structure.md)
- [A penalty that only forks gave was kept](caught-error-in-a-fork-scores.md)
- [An evaluation left its worker unusable, its programs running, or its caller's file ruined](an-evaluation-leaves-things-for-the-next.md)
- [A short outage spent the budget, and a slow `breed` the duration](short-outage-spends-the-budget.md)
- [Peers left on the word of a copy that could not be read](last-heir-confirms-a-damaged-copy.md)
- [A further backup stopped a ring that `recover` had brought back](late-backup-stops-a-recovered-ring.md)
- [A launcher exited 0 though its peers could not save](launcher-hides-unsaved-results.md)
- [Peers that left a fork took the import of copies with them](leavers-take-the-import-of-copies-with-them.md)
- [Machines that lost their disks one at a time lost old history, under "none is missing"](machines-replaced-one-at-a-time-lose-the-history.md)
- [`minimize` started over in silence if the function named a tensor or `scipy.stats.norm`](minimize-starts-over-for-a-tensor-or-a-distribution.md)
- [In a finished ring, peers with notice gave up leaving after 1.5 s, and exited 0](notice-in-a-finished-ring-exits-0-without-leaving.md)
- [An export of 0.3.0 predicted otherwise](old-export-predicts-otherwise.md)
- [A peer read an old folder again after another had said that it may go](old-folder-read-again-after-imported.md)
- [Results that turned up after 16 restarts were dropped](old-version-passes-for-merged.md)
- [With one disk full, entries had all three copies on one machine](one-full-disk-puts-all-copies-on-one-machine.md)
- [One history file that was cut short stopped all copying of the history](one-torn-history-file-stops-all-copying.md)
- [A short outage fails, for good, the results that a fork is scoring again](outage-fails-results-that-a-fork-scores-again.md)
- [A machine that was wiped after the upgrade was not known again](peer-wiped-after-the-upgrade-starts-over.md)
- [The holder of a worse evaluation counted as a holder of the better one](worse-evaluation-counts-as-a-copy.md)
- [Repair took time in the square of the number of missing entries](repair-is-quadratic.md)
- [Under 20% packet loss, holders that died 35 s apart lost an acknowledged entry](repair-too-slow-under-packet-loss.md)
- [The peers of a replaced machine counted each other as copies](replaced-machine-claims-a-hand-over.md)
- [A peer that was cut off and replaced could not hand over](replaced-peer-cannot-hand-over-after-a-cut.md)
- [Slurm's SIGTERM fails, for good, each evaluation that runs a program](requeue-fails-evaluations-that-run-a-program.md)
- [An orderly restart dropped waiting children, so a space ran out early](restart-drops-waiting-children.md)
- [A restore by `rsync` passed for the original](restore-by-rsync-passes-for-the-original.md)
- [A resumed peer lacked a result that only unsaved migrants had outdone](result-dropped-for-unsaved-migrants.md)
- [Good results were dropped when the function kept a file of its own](results-dropped-when-function-keeps-a-file.md)
- [A peer said `resumed` without its last results](resumed-without-its-last-results.md)
- [One second of a full disk deleted the checkpoints of the evaluations that it interrupted](short-full-disk-deletes-checkpoints.md)
- [A short outage emptied the fork of a noisy problem](short-outage-empties-a-fork.md)
- [Disks that were all slow were given spare copies of whole segments](slow-disks-are-given-spare-copies.md)
- [On slow disks the copies of islands stopped advancing](slow-disks-leave-the-copies-of-islands-behind.md)
- [On slow disks, repair was too slow and acknowledged entries were lost](slow-disks-repair-too-slowly.md)
- [A ring that had just grown denied an entry, or acknowledged one with two copies](small-ring-denies-or-undercopies-an-entry.md)
- [Copying the same data again wiped the checkpoints](staging-the-same-data-wipes-checkpoints.md)
- [A submit replaced a better result for good while its maker was down](submit-during-a-restart-replaces-a-result.md) (partly open)
- [A better result of an archived structure was called archived from its first copy on](better-result-passes-for-archived.md)
- [Submitting a known result replaced it with a worse one](submit-replaces-a-result-with-a-worse-one.md)
- [Clients sent the API token to whatever had a dead peer's port](token-sent-to-dead-peers-port.md)
- [A training script's own log wiped its checkpoints at every restart](training-scripts-log-wipes-its-checkpoints.md)
- [With 2 copies, some segments were on one machine although it had only four fifths of the peers](two-copies-on-one-machine.md)
- [A peer with many evaluators lost finished work on an intact disk](wide-peers-lose-finished-work.md)
- [A wiped peer behind a poor link said `lost`, with all its holders up](wiped-peer-on-a-poor-link-says-lost.md)
- [A damaged column type made a peer's copies unreadable](damaged-column-type-goes-unnoticed.md)
- [A takeover that lost to the old process left a stale folder in charge](an-abandoned-takeover-stays-in-charge.md)
- [Machines that waited to join a ring of full disks took no copies](applicants-ignore-full-disks.md)
- [One failed `open` made `backup` delete its only copy](backup-deletes-what-it-cannot-read.md)
- [A backup exited 0 without entries that the ring had lost](backup-hides-lost-entries.md)
- [One bad byte cost a backup a whole file of the history](bad-byte-costs-a-whole-history-file.md)
- [The bulletin starved the copies of the islands](bulletin-starves-the-copies.md)
- [Bundles waited for each other's syncs, and entries were lost](bundles-wait-for-each-others-syncs.md)
- [A file that was still being written was archived empty](changing-file-is-archived-torn.md)
- [Working in a copy of an input changed the original](copy-of-an-input-destroys-the-original.md)
- [A damaged disk's weights passed for copies for a minute](damaged-weights-are-found-too-slowly.md)
- [Deleting an old folder let a process that had been taken over go on](deleted-folder-lifts-the-fence.md)
- [A disk that 0.3.0 had given up undid later changes](disk-given-up-by-0.3.0-undoes-changes.md)
- [An exit hid results that were lost behind a sync](exit-hides-a-sync-that-hangs.md)
- [The first copy of large weights shared a narrow link with the others](first-copy-shares-a-narrow-link.md)
- [The first machine gave up a silent member without being asked](first-machine-gives-up-unasked.md)
- [Rows that a full disk refused had no copy](full-disk-keeps-rows-from-their-copies.md)
- [Ignored files were sent to other machines](ignored-files-are-sent.md)
- [Imported history had one copy when the peers said `imported`](imported-history-has-one-copy.md)
- [A join deleted the intact copy of a file of the history](join-deletes-the-intact-history.md)
- [Joined machines exited in the middle of the gathering](joiners-exit-during-the-gathering.md)
- [Joined machines left before their results were gathered](joiners-leave-before-the-gathering.md)
- [Keys entered snapshots and backups](keys-enter-the-snapshot.md)
- [Submits got two copies while three of five members were away after a missed notice](leavers-lower-the-copies-of-submits.md)
- [No disk kept an elite that was listed as a repeat](listed-repeat-is-on-no-disk.md)
- [`minimize` ruined a stream that native code held open](minimize-ruins-a-native-stream.md)
- [A copy of the environment was sent to machines that join](minimize-sends-a-copy-of-the-environment.md)
- [`minimize` sent the caller's whole environment](minimize-ships-the-environment.md)
- [One unreadable file ended a peer's history](one-unreadable-file-ends-the-history.md)
- [An output that was kept open was never flushed](open-output-is-never-flushed.md)
- [Declared outputs were lost behind their links](outputs-are-lost-behind-their-links.md)
- [Outputs ruined what was at their path](outputs-are-written-in-place.md)
- [evoring's own cache entered a snapshot](own-cache-enters-a-snapshot.md)
- [Peers deleted intact weights after their volume had been away](passing-read-errors-delete-weights.md)
- [Peers deleted their islands' weights once a volume was back after over two minutes](long-absence-deletes-the-islands.md)
- [`lineages` was short, and called itself whole, while weights were away](lineages-are-short-while-weights-are-away.md)
- [A peer ran another user's `numpy.py`](pitch-imports-a-strangers-file.md)
- [A power cut emptied the snapshot](power-cut-empties-the-snapshot.md)
- [A power cut took the whole history of a single machine](power-cut-takes-the-history.md)
- [One read error made a restore drop entries](read-error-makes-a-restore-drop-entries.md)
- [Short read errors made a fork skip entries](read-errors-make-a-fork-skip-entries.md)
- [Forks and backups took a volume that was away for an empty one](absent-volume-passes-for-empty.md)
- [A backup deleted files that its own volume had hidden for a moment](backup-sweeps-what-was-away.md)
- [Backups and forks missed results that were set aside, and broke ties their own way](readers-miss-results-set-aside.md)
- [Large weights were not copied where TCP was rejected or large packets vanished](rejected-tcp-stops-the-copies.md)
- [Repair never reached the disks that had room](repair-stops-at-six-stand-ins.md)
- [A restore dropped elites that were evaluated twice](restore-drops-elites-evaluated-twice.md)
- [Weights in a moved folder pass for gone after a restart](moved-weights-pass-for-gone.md)
- [A backup exits with 0 without history whose two holders vanished meanwhile](backup-lacks-the-history-of-two-peers.md)
- [A restore to as many peers dropped leaders if `archive.disk_mb` was tight](restore-with-little-room-drops-leaders.md)
- [The restore of a ring that had shrunk dropped leaders](restore-of-a-shrunk-ring-drops-leaders.md)
- [A restored `minimize` lacked its points and its record of the function](restored-minimize-lacks-its-files.md)
- [Restoring a private file overwrote the user's data](restoring-overwrites-a-hard-linked-input.md)
- [A short cut emptied the islands of a peer that was fetching their weights](short-cut-empties-islands.md)
- [Thousands of small bundles were repaired too slowly](small-folders-repair-too-slowly.md)
- [Small leaders filled the uplink, and the copies of the islands fell behind](small-leaders-fill-the-uplink.md)
- [`evoring try` deleted a data set](tidying-deletes-data-behind-a-link.md)
- [Tidying left, or took, the wrong files](tidying-leaves-or-takes-the-wrong-files.md)
- [Tidying lost the lines of logs](tidying-loses-the-lines-of-logs.md)
- [A tied result took an entry's row before its weights had come](tied-repeat-drops-an-entry.md)
- [Two live runs replaced each other's files in one working copy](two-runs-in-one-working-copy.md)
- [One failed read dropped a killed peer's last results](unread-spool-counts-as-empty.md)
- [`update` shipped a file that a search file withheld](update-overlooks-a-search-file.md)
- [An upgrade dropped the agreement of a ring that had removed a member](upgrade-drops-the-agreement.md)
- [A file that the user had copied over evoring's was deleted](users-copy-passes-for-evorings.md)
- [Weights that were written under a missing volume counted as copies](weights-land-in-a-bare-mount-point.md)
- [A working copy took away a user's file, or the project's place](working-copy-takes-away-a-users-file.md)
- [Root's writes reached the stored snapshot](writes-reach-the-stored-snapshot.md)

## Wrong answers

- [One burst of other traffic passed for a slow link](one-burst-passes-for-a-slow-link.md)
- [A score that a shared file had spoilt was kept if its repeat had read changed data](spoilt-score-is-kept-if-its-repeat-is-unsure.md)
- [A catalogue that half of the peers lacked stayed so, and a loss was counted late](split-catalogue-stays-split.md)
- [The points of a batch shared an object that the function changed](batch-shares-objects.md)
- [A cached lucky draw passed for a measured winner](cached-draw-passes-for-a-winner.md)
- [A choice between an `Int` and a `Float` lost 1 or 1.0](choice-loses-one-of-two-numbers.md)
- [`Command` filled in other text than the parameter's](command-fills-in-wrongly.md)
- [`Command` scored output that a `tee` had not finished](command-kills-its-tee.md)
- [`Command` read another number than the figure](command-misreads-figures.md)
- [Commands and pages mixed the scores of two runs across a rescoring](commands-span-a-rescoring.md)
- [A continued noisy search kept its old winner](continued-search-keeps-old-winner.md)
- [A crash counted paid answers twice](crash-counts-paid-answers-twice.md)
- [`history()` read another search after `chdir`, and rounded large integers](history-of-another-folder.md)
- [A fluke stayed the best although its repeats were infeasible](infeasible-fluke-is-the-best.md)
- [`logs` left out the first lines without a word](logs-drops-the-first-lines.md)
- [`status` showed a loss as 0](loss-is-shown-as-0.md)
- [`status` reported lost leaders with every peer up](lost-leaders-with-every-peer-up.md)
- [The pages showed a noisy run's luckiest draw in place of its winner](pages-show-the-luckiest-draw.md)
- [Refused results and late calls cost nothing](refused-and-late-calls-cost-nothing.md)
- [A winner's repeats copied each other's checkpoints](repeats-copy-checkpoints.md)
- [A restored `minimize` undid `stop-rules` and `configure`](restored-call-undoes-the-operators-changes.md)
- [Lists were exact without the results of a slow peer](slow-peers-results-leave-lists-exact.md)
- [A very slow function's records were listed without a repeat](slow-records-go-unrepeated.md)
- [`start_from` revived a refuted fluke](start-from-revives-a-fluke.md)
- [Submits overran `stop.cost`](submits-overrun-the-cost.md)
- [A template's times and old results changed scores](template-differs-by-its-times.md)
- [A `Command` ran without a template's private file](template-lacks-a-private-file.md)
- [A winner's mean was of other weights than were delivered](winners-mean-of-other-weights.md)
- [A fluke that had migrated was listed below the best](migrated-fluke-is-listed.md)
- [Lists were called exact without a result that its evaluator had yet to hand over](result-still-with-its-evaluator.md)
- [Entries that were back still counted as lost while their owner's disk failed](failing-owner-keeps-an-entry-lost.md)
- [An evaluation is scored with an output that several loads wrote at once](overlapping-loads-spoil-an-output.md)
- [A fork that is stopped in mid-import calls all ranks exact](stopped-fork-calls-ranks-exact.md)
- [A finished folder without weights had exact ranks](finished-folder-is-exact-without-weights.md)
- [A fork that was still importing called its ranks exact](importing-fork-calls-ranks-exact.md)
- [A backup's export lacked a best that was being evaluated again](backup-export-lacks-a-held-best.md)
- [A live backup lacked a best that was being evaluated again, and a kill could lose it](live-backup-lacks-a-held-best.md) (partly open)
- [A backup had rows twice after a kill](backup-doubles-spooled-rows.md)
- [A `configure` after the finish did not reach the gathered result](configure-after-the-finish-is-not-gathered.md)
- [A run whose members were held in their checks passed for healthy](held-members-pass-for-healthy.md)
- [A disk that stayed full was held against the structure](lasting-full-disk-fails-structures.md)
- [A fork kept the scores of a package's old version](fork-keeps-an-old-packages-scores.md)
- [A new evaluator rewrote prepared data under running evaluations](reload-rewrites-prepared-data.md) (partly open)
- [An installed package took the place of the project's own](installed-package-replaces-the-projects.md)
- [A search of the project makes sound structures fail](search-fails-sound-structures.md) (partly open)
- [An edit that a long-lived solver loads between two calls reaches the scores](reads-between-calls-are-forgotten.md)
- [The history of a restored folder counted as lost until its first start](restored-history-counts-as-lost.md)
- [The holders of an entry kept different weights for it](holders-keep-different-tied-results.md)
- [Damage to the very end of the write-ahead log went unseen](damaged-end-of-the-log-goes-unseen.md)
- [An exact list lacked the results of a peer that was restoring its state](exact-list-lacks-a-restoring-peers-results.md)
- [An update changed the fitness of structures that were no leaders](update-mixes-two-functions.md)
- [A fork kept scores of an undeclared file that only the old peers had seen](fork-ignores-what-the-old-peers-read.md)
- [A variable whose name began like a volatile one was not compared](variable-ignored-by-prefix.md)
- [An object of the space kept what earlier evaluations had set](space-object-keeps-settings.md)
- [A parameter inside a dataclass was not searched](parameter-in-an-object-is-not-searched.md)
- [The caller's decimal precision coarsened a step](callers-decimal-precision-coarsens-steps.md)
- [Only the first fold of a cross-validation pruned](only-the-first-fold-prunes.md)
- [A heading that passed north counted as an error of 360 degrees](heading-wrap-is-an-error.md)
- [A subclass of the pitch problem got 8 founders for 200, and no average](pitch-subclass-gets-other-defaults.md)
- [A newcomer said that the run had finished, with 0 evaluations](applicant-says-finished-with-no-evaluations.md)
- [The best fell without `recover` when one of a lost majority was retired](best-falls-without-recover-when-a-lost-disk-is-retired.md)
- [best.weights was empty after start_from, and for a noisy winner](best-has-no-weights.md)
- [A result whose files were empty lost them at a restart](empty-files-are-collected.md)
- [With large weights and a peer down, no backup was whole](backup-demands-migrants-weights.md)
- [A download that went on at another peer got 404 for an acknowledged entry](download-denies-a-result-evaluated-twice.md)
- [`start_from` kept scores without their files](start-from-drops-files.md)
- [After `start_from`, an export had empty weights at exact ranks](start-from-exports-empty-weights.md)
- [The check's evaluations were in the fitness function's log, but not in `history` or `top`](checks-are-missing-from-history-and-top.md)
- [A command whose answer was lost took effect twice, and undid a later one](command-whose-answer-is-lost-is-applied-twice.md)
- [A noisy run without hashes checked no machine](noisy-run-without-hashes-checks-nothing.md)
- [`reevaluate` ignored `configure`, and named a poor winner](reevaluate-ignores-configure.md)
- [A flight in other units, or at another rate, was in training and test at once](converted-copy-lands-in-test.md)
- [Counts were wrong after a leave, a retirement or a `continue`](counts-wrong-after-leaves-and-continue.md)
- [A peer that was cut off across a `continue` said that the run had finished](cut-off-peer-says-finished-after-a-continue.md)
- [The dashboard's best got worse by rounding, and its chart went back](dashboard-best-worsens-by-rounding.md)
- [A finished dashboard mixed runs, and called a continued run finished](dashboard-finished-page-mixes-runs.md)
- [The dashboard showed a dead peer as up, and kept its live claims after the finish](dashboard-makes-stale-live-claims.md)
- [The dashboard showed no best after `evoring run` had finished](dashboard-misses-the-final-best.md)
- [Old data on the dashboard looked fresh](dashboard-old-data-looks-fresh.md)
- [A data folder with one more file, or one fewer, passed the check](data-folder-with-other-files-passes.md)
- [Data in /dev/shm or a hidden folder was never compared, and nor were two swapped files](data-in-some-places-is-never-compared.md)
- [The hash was of the file as it is now, not of what the worker had loaded](data-replaced-during-the-load-passes.md)
- [Data that arrived after a peer's start was never compared](data-that-arrives-late-is-never-compared.md)
- [Data that was wrong for part of an evaluation passed the check](data-wrong-for-part-of-an-evaluation-passes.md)
- [A clock such as 2024:065:11:55:00 is read 60 times too fast](date-before-a-colon-is-read-as-the-hour.md)
- [The disk of one stopped machine passed for the whole run](disks-of-one-stopped-machine-pass-for-the-run.md)
- [After a mistaken `recover`, the losing side's dropped rules and settings acted on the reunited run](dropped-rule-of-the-losing-side-ends-the-reunited-run.md)
- [Without a hub, every peer took the last evaluation of a budget](each-peer-takes-the-last-evaluation.md)
- [Ctrl-C while the peers started said that results may be lost](early-ctrl-c-says-results-may-be-lost.md)
- [An edit early in a slow run passed, and old and new scores mixed](edit-early-in-a-slow-run-mixes-scores.md)
- [Empty peers said that there was no best, and retired the real members](empty-peers-retire-the-ring.md)
- [A peer went on after an exception in a handler](exception-in-a-handler-is-survived.md)
- [An export from disks passed over a damaged best in silence](export-hides-a-damaged-best.md)
- [The export of a fork whose import had not ended called its ranks exact](export-of-a-half-imported-fork-says-nothing.md)
- [An export took an abandoned folder for its member's disk](export-takes-an-abandoned-folder-for-its-members.md)
- [Backups, and what went on from them, passed for whole](backup-passes-for-whole.md)
- [A backup waited for a member that had died with its peer](backup-waits-for-a-member-that-died-with-its-peer.md)
- [A fork called ranks exact that its old run had dropped](fork-forgets-the-old-floor.md)
- [A fork took its own `steps` for those of the old run](fork-forgets-the-old-steps.md)
- [Forks and resumed searches compared only the first objective](samples-compare-only-the-first-objective.md)
- [Rechecks compared only the first objective, and nothing compared a noisy later one](rechecks-compare-only-the-first-objective.md) (partly open)
- [`init` advised declaring `site-packages` as an input](init-advises-declaring-site-packages.md)
- [Submits, the stall rule and `start_from` overlooked violations](violations-are-overlooked.md)
- [A result with a violation stood for an archived entry](violating-twin-stands-for-an-entry.md)
- [A fork judged the old run by a former member's folder](fork-trusts-a-former-members-folder.md)
- [A live export dropped an entry that `top` lacked](live-export-drops-an-entry-that-top-lacks.md)
- [After a restore, new failures were hidden by the copies of an older table](failures-hidden-after-a-restore.md)
- [`failures` said 1 where `status` said 55, after a new disk](failures-undercounted-after-new-disk.md)
- [Healthy rings raised false alarms](false-alarms-on-healthy-rings.md)
- [A run could finish before a retired peer's state was adopted](finish-comes-before-an-adoption.md)
- [After a mistaken `recover`, the losing side's finish turned the running time back](finish-of-the-losing-side-turns-the-clock-back.md)
- [With slow syncs, the status at the finish had no best](finished-status-has-no-best.md)
- [Of founders that differed in a file that `init` had not seen, the first to read it was taken as right](first-founder-to-read-a-file-is-right.md)
- [One restored disk showed an old best while the rest of the ring was up](first-machine-restored-shows-old-best.md)
- [Restored founders showed an old best, denied an entry and finished the run](first-machines-restored-finish-the-run.md)
- [Restored founders said `resumed`, and a moment later `recovered`](first-machines-restored-while-ring-runs.md)
- [A fork kept old scores wherever it could not see a change](fork-keeps-old-scores-without-evidence.md)
- [A fork mixed old and new scores, though a sample had scored differently](fork-mixes-scores-though-a-sample-differed.md)
- [A fork of a fork brings back the first run's scores](fork-of-a-fork-revives-old-scores.md)
- [A fork's search spent the budget that its import needed](fork-search-spends-the-budget-of-its-import.md)
- [A fork after adding a log was tested on flights that it had trained on](fork-tests-on-trained-flights.md)
- [A client that a fork inherited returned another candidate's weights](forked-client-gets-another-candidates-weights.md)
- [What a former member made on an old disk was not counted](former-members-work-on-an-old-disk-is-not-counted.md)
- [A full page dropped an archived entry, and called nobody unreachable](full-page-drops-an-archived-entry.md)
- [An evaluation with a scratch file of a fixed name gets other structures' scores](function-with-a-scratch-file-gets-wrong-scores.md)
- [`minimize` resumes after a file that it had missed is added](added-file-resumes-a-call.md)
- [An edit of one of many declared files gets into scores](edit-among-many-declared-files-counts.md)
- [An edit reaches a run through `PYTHONPATH`](edit-arrives-by-the-import-path.md)
- [A rename into a declared output fails, and a rotated one loses lines](renames-of-declared-outputs.md)
- [What a timed-out evaluation leaves makes all later ones fail](leftover-of-a-timeout-fails-the-rest.md)
- [New files beside the project are deleted](files-beside-the-project-are-deleted.md)
- [A walk of the project skips a declared folder](walk-skips-a-declared-folder.md)
- [A path from `__file__` leads to another folder than the evaluator's own](loaded-paths-lead-to-another-folder.md)
- [An evaluation scores the last one's output, an unseen edit, or too few files](stale-files-in-a-private-folder.md)
- [Changes of undeclared data that 0.3.0 noticed went unnoticed](undeclared-data-goes-unnoticed.md) (partly open)
- [`get` showed the worse of two results, beside the better one's weights](get-shows-the-worse-of-two-results.md)
- [`history` blamed a wiped disk for rows that 0.2.0 never kept](history-blames-a-disk-for-the-first-release.md)
- [After a replaced peer's hand-over, `history` called rows lost that it had written](history-calls-handed-over-rows-lost.md)
- [Through a peer that had not joined, `history` and `failures` gave an empty answer as whole](history-empty-through-unjoined-peer.md)
- [`history` missed rows of a retired peer that it had written](history-says-rows-are-missing-that-it-wrote.md)
- [A paused peer whose id had moved woke and called an old `top` exact](id-moved-from-a-paused-peer.md)
- [An export built the problem with None for inf and nan](inf-option-becomes-none-in-export.md)
- [Infeasible and pruned outcomes under changed data set off no check](infeasible-under-wrong-data-is-never-checked.md)
- [After a hard kill, minimize had no record of the files that the function read](killed-search-forgets-its-data-files.md)
- [Integers over 2**53 were rounded as a metric or a fitness](large-integers-are-rounded.md)
- [A target near 6,400,000 lost its digits](large-target-loses-its-digits.md)
- [A large typical loss let other code pass the check](large-typical-loss-hides-a-wrong-machine.md)
- [A large typical loss kept minimize from refusing a noisy function](large-typical-loss-hides-noise.md)
- [A late disk hid the progress of a newcomer](late-disk-hides-a-newcomers-progress.md)
- [A command that was refused again and again held up the finish](refused-commands-hold-up-the-finish.md)
- [A leaver took the last index of the leaders with it, and ranks were then called exact without some](leaver-takes-the-index-with-it.md)
- [`lineages` left out submitted candidates](lineages-leave-out-submits.md)
- [Marks, units and copies of other shapes were still misread in silence](logs-still-misread-in-silence.md)
- [A newcomer made the ring forget the counts of a group that was down](newcomer-hides-a-group-that-is-down.md)
- [A state that turns up after over 16 restarts is not counted](very-late-state-is-not-counted.md)
- [Retiring part of a group that was down dropped the counts of the rest](retiring-part-of-a-group-drops-its-counts.md)
- [A leaver was credited from an old row](leaver-is-credited-from-an-old-row.md)
- [`status` forgot a peer's losses when it left](losses-forgotten-when-a-peer-leaves.md)
- [The hash left out modules in packages, and mapped data](machine-with-other-model-package-passes.md)
- [The hash left out the training script, late imports and much data](machine-with-other-training-script-passes.md)
- [A slow run did not test a member that returned in another environment, nor any newcomer above 10 minutes](member-of-a-slow-run-returns-unchecked.md)
- [In a copied project `minimize` compared the original's data, and in a moved one it did not resume](minimize-checks-the-data-of-the-folder-that-it-was-copied-from.md)
- [`minimize` did not compare some files that its scores came from](minimize-forgets-files-behind-its-scores.md)
- [`minimize` searched another function than the caller's](minimize-searches-another-function.md)
- [`minimize` gave the old answer after an edit in a folder without `__init__.py`, and in eight more ways](minimize-stale-after-an-edit-in-a-folder-without-init.md)
- [`minimize` gave the old answer after an edit that it reached by `getattr`](minimize-stale-after-an-edit-reached-by-name.md)
- [`minimize` returned an old answer after a module or a data file was edited](minimize-stale-after-an-edit.md)
- [minimize returned the old answer after a number in a library's closure changed](minimize-stale-after-closure-edit.md)
- [With large weights, `minimize`'s `top` lacks results and has gaps](minimize-top-has-gaps-when-results-have-weights.md)
- [Columns Q and q were told apart by position](names-differing-in-case-are-swapped.md)
- [8 Hz passed for 10 Hz, and 0.125 s was exported as 0.12](nearby-rate-is-accepted.md)
- [A newcomer shared out again what absent peers had spent of the budget](new-hub-forgets-what-absent-peers-made.md)
- [-9999 was read as pitch](no-data-marker-is-a-value.md)
- [A noisy `minimize` mixed two data sets if a file was removed or added](noisy-minimize-mixes-scores-when-a-data-file-is-removed.md)
- [A noisy `minimize` mixed scores from two versions of its data](noisy-minimize-mixes-two-versions-of-its-data.md)
- [A peer with notice exited as a member, and did not say so](notice-during-a-rebuild.md)
- [The documented ONNX recipe used other windows than predict](onnx-recipe-uses-other-windows.md)
- [A Choice never tried an option whose object was named like an earlier option's](options-with-like-named-objects-never-tried.md)
- [A poll that another overtook called no rank exact](overtaken-poll-calls-nothing-exact.md)
- [A near copy of a flight was in training and test at once](partial-copy-lands-in-test.md)
- [A paused peer whose wall clock was behind called an old `top` exact](paused-peer-with-a-slow-clock-calls-old-top-exact.md)
- [A peer that was done for an exhausted space went back to work after a crash](peer-that-ran-out-evaluates-after-done.md)
- [A peer that got nothing done was called healthy](peer-without-tcp-is-called-healthy.md)
- [In a log of decimal commas, a column with points was multiplied by 1,000 in some rows](points-in-a-log-of-decimal-commas-are-thousands.md)
- [`predict` says nothing when an input is mostly "ERR"](predict-is-silent-about-a-column-of-words.md)
- [The row of a prediction was not the log's row](predict-row-numbers-shift.md)
- [Queued submits made 355 evaluations on a budget of 200](queued-submits-overshoot-the-budget.md)
- [Peers that stayed done after their limit was raised idled under "healthy"](raised-limit-per-peer-leaves-done-peers-idle.md)
- [A program, database or mapped file that changed under a running peer set off no check](rebuilt-simulator-goes-unnoticed.md) (partly open)
- [`recover` said that about 0 acknowledged entries were lost when many were](recover-says-nothing-acknowledged-is-lost.md)
- [reevaluate ranked a run's leaders by edited code](reevaluate-ranks-by-other-code.md)
- [The remedy for mixed scores cut an import short](remedy-for-mixed-scores-cuts-an-import-short.md)
- [A retired peer that returned said that the run took no more submits](retired-peer-says-that-the-run-takes-no-submits.md)
- [EvoringRingDown stayed silent after a continue](ring-down-alert-silent-after-continue.md)
- [A rolling restart made the client call a harmless submit deadly](rolling-restart-calls-a-harmless-submit-deadly.md)
- [Rows that had made room were said to be lost with a crash](rotated-history-is-blamed-on-a-crash.md)
- [Launchers ended a run that had been continued after `recover`](run-continued-after-recover-is-called-finished.md)
- [A training script that was named by a joined path was in no hash](script-named-by-a-joined-path-is-not-hashed.md)
- [A run could be founded twice](second-start-begins-again.md)
- [Seeds kept the rate of their old logs](seeded-network-keeps-old-rate.md)
- [Columns that changed within a log were misread](sensor-removed-mid-log.md)
- [Four small promises of the API were broken](small-api-promises.md)
- [An export did not see a loss near 1e-9 become 400 times worse](small-fitness-drift-not-warned.md)
- [An endless space "ran out" before the first result](space-runs-out-before-the-first-result.md)
- [Spaces changed the values that they were given](spaces-change-values.md)
- [After a mistaken `recover`, the losing side's stall ended a reunited run that was improving](stall-of-the-losing-side-ends-an-improving-run.md)
- [The stall rule ended an improving run when a partition healed](stall-rule-fires-at-the-heal.md)
- [The stall rule ended an improving run while one peer of three was down](stall-rule-fires-with-one-of-three-down.md)
- [A stall that had passed was reported as lost work](stall-that-has-passed-is-reported-as-lost-work.md)
- [A newcomer that stood in called a list exact, after every disk was lost](stand-in-calls-a-list-exact-after-every-disk-is-lost.md)
- [A finished search ignored start_from and points](start-from-ignored-by-a-finished-folder.md)
- [`start_from` dropped the elites of a narrower space](start-from-drops-the-elites-of-a-narrower-space.md)
- [`start_from` and `load` gave the scores of a search whose data had changed](start-from-keeps-the-scores-of-a-mixed-search.md)
- [With `defaults`, `start_from` kept old scores after any edit](start-from-with-defaults-keeps-scores-of-edited-code.md)
- [`status` said "healthy" and "none is missing" after entries had lost every copy](status-calls-a-ring-with-lost-entries-healthy.md)
- [`recover` gave a count as exact that was one short](recover-misses-an-entry-whose-witnesses-went-too.md)
- [`status` passed off old counts as current, and was silent about a best that it held back](status-passes-off-old-news.md)
- [The checker asked a stand-in for exact ranks](checker-asks-a-stand-in-for-exact-ranks.md)
- [`status` said "finished" before its last counts came](status-says-finished-before-its-last-counts.md)
- [`status` said that no copy was missing while leaders had two](status-says-no-copy-is-missing-beside-a-full-disk.md)
- [An export from stopped disks called ranks exact that lacked leaders](stopped-disks-call-a-list-with-lost-leaders-exact.md)
- [A submit to a peer with a full disk was called a failed evaluation](submit-on-a-full-disk-is-called-failed.md)
- [A machine that woke from a suspend called an old `top` exact](suspended-machine-calls-old-top-exact.md)
- [A suspended ring spent its `duration_s`](suspended-ring-spends-its-duration.md)
- [The throughput was far too low after a continue](throughput-wrong-after-continue.md)
- [A peer that missed the finish added its time to the finished run](time-after-the-finish-counts-as-running.md)
- [A command that timed out at a paused peer undid a later one](timed-out-command-undoes-later-one.md)
- [After neighbours crashed, exact ranks lacked a leader that had all its copies](top-claims-exact-after-neighbours-crash.md)
- [`top` called a list exact that lacked leaders](top-claims-exact-after-retire.md)
- [A `top` just after the finish called no rank exact](top-just-after-the-finish-is-not-exact.md)
- [`top` listed one result after a `recover` at a newcomer](top-lists-one-result-after-a-recover.md)
- [minimize returned an old answer for a training function whose data had changed](training-search-stale-after-data-is-added.md)
- [`evoring.trial()` in a kept helper process gave every structure the first one's checkpoints](trial-in-a-kept-process-pool-resumes-another-structure.md)
- [Two eras of the ring's clock got one number, so a peer that woke called an old list exact](two-eras-get-one-number.md)
- [A log's own row of units was ignored](units-row-is-ignored.md)
- [A channel that was text in one log was blanked without a word](unreadable-channel-in-one-log-unmentioned.md)
- [After an upgrade from 0.2.0, `top` called ranks exact at which that release had dropped results](upgraded-run-calls-ranks-exact-that-the-first-release-dropped.md)
- [`status --watch --dir` called a continued run finished](watch-trusts-one-disk.md)
- [`status` never named a slow peer that had more evaluators](wide-slow-peer-is-never-named.md)
- [A peer that had just woken took stop rules that ended the run, without `--confirm`](woken-peer-takes-rules-that-end-the-run.md)
- [After 1,000 files, a function's own cache passes for data](writes-go-unnoted-after-many-files.md)
- [Machines with another fitness function confirmed each other](wrong-fitness-wave-verifies-itself.md)
- [0 and -1 for no data were read as values](zero-for-no-data-is-a-value.md)
- [A day before a time, and points before three digits, were guessed in silence](ambiguous-cells-are-guessed.md)
- [The average took networks that were good only on the training flights](average-is-worse-than-the-best.md)
- [A column named I or °C refused its log](current-is-taken-for-labels.md)
- [Flights of three days were read as one](date-does-not-part-flights.md)
- [Words in other columns cost rows](event-is-taken-for-a-header.md)
- [A fork tested on cut training flights](fork-tests-on-cut-flights.md)
- [A network's error on a heading did not go round the circle](heading-errors-do-not-go-round.md)
- [Joined spreadsheet files lost their later flights](joined-files-lose-flights.md)
- [A file's second flight was read in the units of its first](later-flight-in-other-units.md)
- [Level flight was taken for missing data](level-flight-is-no-data.md)
- [A run of 0.3.0 was refused if its pattern matched a `.csv.gz`](old-run-reads-packed-logs.md)
- [`plot` drew no prediction for a search that minimizes, and nothing for a fitness near 1e308](plot-lacks-its-prediction.md)
- [`predict` took 10 ms for 10 s, and 24 Hz for 25 Hz](predict-takes-ms-for-s.md)
- [Rows after the last GPS time were said to lack the target](rows-after-the-last-time.md)
- [A push of the throttle was taken for a change of columns](throttle-push-cuts-the-log.md)
- [The upgrade misjudged whether a fork's import had ended](upgrade-misjudges-a-forks-import.md)
- [A grant whose answer was lost made a structure count as done](unheard-grant-makes-a-structure-count-as-done.md)
- [Infeasible repeats decided the best of a noisy search](infeasible-repeats-decide-the-best.md)
- [A restored search by `minimize` crashed, or mixed the scores of two functions](restored-minimize-mixes-scores.md)
- [`start_from` took one machine's share of the results in silence](start-from-takes-one-machines-share.md)
- [A restart dated its state after results that it lacked](state-is-dated-after-refused-results.md)
- [A command that the ring had forgotten was repeated](forgotten-command-is-repeated.md)
- [`status` called a ring healthy while its import hung](hung-import-is-called-healthy.md) (partly open)
- [A peer that waited to join said that no copy was missing](applicant-vouches-for-copies.md)
- [No alert fired once discovery had dropped every peer](no-alert-without-targets.md)
- [A click on a grey dot picked a member of the front](a-click-picks-a-member-beside-the-dot.md)
- [A message that occurred 12 times was shown with a count of 19](a-count-of-failures-covers-other-messages.md)
- [A lingering fork hid a write into a large array of the space](a-fork-hides-a-written-array.md)
- [Side by side refused a leader's short id, and showed another candidate](a-leaders-short-id-is-refused.md)
- [A training resumed from a stale checkpoint, and read-only checkpoints stayed](checkpoints-are-stale-or-stay.md)
- [A slow function was not checked again](cma-es-is-taken-for-trial.md)
- [A list was called complete after an elite had been lost](complete-list-after-a-lost-elite.md)
- [A variable that was read from a copy was not compared](copied-variable-is-not-compared.md)
- [A noisy `minimize` mixed scores if data was added beside its outputs](data-added-beside-outputs.md) (partly open)
- [Data behind a native handle was taken for unchanged](data-behind-a-native-handle.md)
- [Data in a warm cache was taken for unchanged](data-in-a-warm-cache.md)
- [Data was not watched because of how its path is spelt](data-unwatched-for-its-spelling.md)
- [A decorated method hid its instance](decorated-method-hides-its-instance.md)
- [An edited default of a settings class was no change](default-of-a-settings-class.md)
- [`defaults` for one option dropped the others' results](defaults-drop-other-options.md)
- [`defaults` kept noisy or slow scores after a second edit](defaults-excuse-an-unchecked-edit.md)
- [`defaults` excused edits that had nothing to do with it](defaults-excuse-too-much.md)
- [Each peer scored its own function](each-peer-scores-its-own-function.md)
- [`top` called ranks exact whose weights were not kept](exact-ranks-without-weights.md)
- [A file that the function had asked for could be added unseen](file-that-was-asked-for.md)
- [A finished ring hid a disk that it could not read](finished-ring-hides-an-unread-disk.md)
- [A finished search swallowed `points` and `start_from`](finished-search-swallows-points.md)
- [A file that was first read along with a changed one was never noted](first-read-during-a-test-is-never-noted.md)
- [A fork in another direction called a wrong front complete](fork-in-another-direction-keeps-scores.md)
- [A fork called ranks exact below an entry that it could not read](fork-is-exact-below-an-unindexed-entry.md)
- [A fork of a backup mixed old and new scores](fork-of-a-backup-mixes-scores.md)
- [A peer that had left gave wrong counts](former-member-miscounts.md)
- [A lost state that turned up was counted twice for a moment](found-state-counts-twice.md)
- [Fresh processes ran other code than the caller](fresh-processes-run-other-code.md)
- [A future hid its result](future-hides-its-result.md)
- [A checkpoint was resumed after its data had grown](grown-data-passes-for-a-log.md) (partly open)
- [After a kill, infeasible structures were evaluated and counted twice](infeasible-is-counted-twice.md)
- [An interrupted call hid the gathered result](interrupted-call-hides-the-gathered-result.md)
- [`join` overlooked a package that one option imports](join-overlooks-a-late-import.md)
- [`join` did not check the packages that an update adds](join-overlooks-the-packages-of-an-update.md)
- [Joined machines scored without the program's settings of libraries](joiners-lack-library-settings.md) (partly open)
- [A kill soon after a drain forgot what the leaver had evaluated](kill-after-a-drain-forgets-known-ids.md)
- [A killed call forgot which data there had been](killed-call-forgets-its-listings.md)
- [A power cut in the first call hid data that was added afterwards](killed-first-call-forgets-its-listings.md)
- [A killed ring's folders gave an old count, and lacked the last results](killed-folders-are-read-short.md)
- [A larger budget abandoned the search that had the points](larger-budget-abandons-points.md)
- [A gathered result hid one that came after the finish](late-result-hidden-by-gathered.md)
- [A limit that ended the run at once needed no `--confirm`](limit-per-peer-needs-no-confirm.md)
- [`status` counted a lineage twice](lineage-counted-twice.md)
- [`lineages` left out leading lineages](lineages-are-left-out.md)
- [`lineages` left out a restarting peer in silence](lineages-omit-a-restarting-peer.md)
- [A ring of `run` went on by itself after most of its folders were lost](local-ring-accepts-a-lost-majority.md)
- [Cores that lost rows were read as one flight](logs-cores-that-lose-rows-are-one-flight.md)
- [A cut-off last row was read after a dropout](logs-cut-row-after-a-dropout-is-read.md)
- [A header on the line of the last row was missed](logs-header-on-the-last-row-is-missed.md)
- [A later header with a number for a name was ignored](logs-header-with-a-number-is-ignored.md)
- [The jitter of a second clock dropped rows](logs-jitter-of-a-second-clock-drops-rows.md)
- [A second clock made data of a row of totals](logs-second-clock-makes-totals-data.md)
- [A spreadsheet's serial date parted a flight](logs-serial-date-parts-a-flight.md)
- [A peer that lost its state gave its part of the budget back](lost-state-gives-its-budget-back.md)
- [A class from `make_dataclass` was hashed only by its name](made-class-is-not-hashed.md)
- [An edit from afar of a file that a lasting program had mapped went unseen](mapping-of-a-lasting-program-is-unwatched.md)
- [`minimize` forgot a file that kept changing, and all but 64 missing files](minimize-forgets-files-that-it-gave-up.md)
- [`minimize` missed a variable that is read from a copy by a computed name](minimize-misses-a-copied-variable.md) (partly open)
- [`minimize` neither compared nor sent the command line](minimize-misses-the-command-line.md)
- [A variable that `os.path.expandvars` read was not compared](expanded-variable-is-not-compared.md)
- [A finished noisy `minimize` gave its old result after a folder of data was added](finished-minimize-misses-a-new-subfolder.md)
- [A noisy run accepted a machine that lacked one of its data files](noisy-run-accepts-a-machine-without-a-file.md) (partly open)
- [`minimize` mixed scores after a change to data that only a program reads](minimize-misses-a-programs-data.md) (partly open)
- [A noisy `minimize` mixed scores after an edit of a database, or of a native library's data](minimize-misses-native-reads.md) (partly open)
- [A noisy `minimize` kept the score of a program that had read its data just before an edit](edit-behind-the-first-reader.md) (partly open)
- [A noisy `minimize` mixed the scores of old and edited code in child Pythons](minimize-misses-a-programs-code.md) (partly open)
- [`minimize` missed a new filter of warnings](minimize-misses-settings-of-libraries.md) (partly open)
- [Minimizing the pitch error found the worst network](minimizing-pitch-finds-the-worst-network.md)
- [A new method or setting was no change](name-that-comes-or-goes.md)
- [A replacement machine silenced the alerts](newcomer-silences-the-alerts.md)
- [A new machine's edited run file ended the run](newcomers-file-ends-the-run.md)
- [The same newcomers replaced two zones](newcomers-replace-two-zones.md)
- [A noisy function's evaluations got each other's scores](noisy-function-shares-a-scratch-file.md) (partly open)
- [The winner of a noisy search could be one that is seldom feasible](noisy-winner-is-seldom-feasible.md)
- [numba kept the snapshot's code for the edited module](numba-caches-the-snapshots-code.md)
- [Backups and reevaluations used the code from before an update](old-code-beside-a-client-file.md)
- [An old sample and an old front passed for current](old-samples-and-fronts-pass-for-current.md)
- [One observation excused or blamed a project's file for good](one-observation-excuses-for-good.md) (partly open)
- [An option of another type, or an empty one, was no change](option-of-another-type.md)
- [Two native writers that overlapped looked like one](overlapping-native-writers.md)
- [The project's `statistics.py` was replaced by Python's](own-module-is-replaced-by-pythons.md)
- [A partial restore called wrong ranks exact](partial-restore-calls-wrong-ranks-exact.md)
- [A point gave a number with a step the wrong type](point-of-a-stepped-number.md)
- [Points were skipped after the first machine was drained](points-skipped-after-a-drain.md)
- [After a power cut, checkpoints of other data were resumed](power-cut-empties-a-checkpoints-inputs.md)
- [Programs saw other files than they do by hand](programs-see-other-files-than-by-hand.md)
- [Prose was taken for a formula](prose-is-taken-for-a-formula.md)
- [Pruning kept a search from its feasible region](pruning-defeats-constraints.md)
- [A read error took peers back to the code from before an update](read-error-undoes-an-update.md)
- [The watch on the real folder missed some changes, and mistook others](real-folder-misses-some-changes.md)
- [After an upgrade, `recover` said that nothing would be lost](recover-after-an-upgrade-counts-no-loss.md)
- [`reevaluate` ran the code from before an update](reevaluate-runs-the-code-from-before-an-update.md)
- [The repeat of a check lost its files](repeat-of-a-check-loses-its-files.md)
- [Reports that were made on an edited file pruned sound evaluations](reports-on-an-edited-file-prune.md) (partly open)
- [`rescore` excused a machine's other objectives](rescore-excuses-other-objectives.md)
- [An old copy stood for a ring whose disks had been deleted](restored-copy-passes-for-the-present.md)
- [A restored run's `top` lacked results that its history had](restored-top-lacks-counted-results.md)
- [A run began though no repeat of its reference had a result](run-begins-with-no-reference.md)
- [The same call ignored a ring that had been continued elsewhere](same-call-ignores-a-continued-ring.md)
- [A checkpoint was not held to what a script had read just before the kill](script-read-just-before-a-kill.md)
- [A lucky score was returned if the search ended before its check](search-ends-before-its-check.md)
- [A seeded generator was reseeded in each evaluator](seeded-generator-is-reseeded.md)
- [A slow peer answered `top` before it had heard of any poll](slow-peer-answers-top-before-any-poll.md)
- [The snapshot left out ordinary files](snapshot-drops-ordinary-files.md)
- [An object of the space kept state that no pickle holds](space-object-with-hidden-state.md)
- [Streams from `rng.spawn` repeated in every worker](spawned-streams-repeat.md)
- [The spool of an earlier release gave a row twice, or dated it 1970](spool-of-an-earlier-release-repeats-a-row.md)
- [With 16 machines, `join` ignored a new invitation](stale-contacts-crowd-out-an-invitation.md)
- [An old or partial gathered result hid later ones](stale-gathered-result-hides-later-ones.md)
- [The files of deploy/ could lose a run, or keep it from going on](the-deployment-files-lose-or-stall-a-run.md)
- [The map of niches had one side on both axes, and 28% for 29 cells of 100](the-map-of-niches-is-mislabelled.md)
- [The page missed the last best if that took over 0.2 s to read](the-page-misses-a-slow-last-best.md)
- [The threads of one evaluation got different folders](threads-get-different-trial-folders.md)
- [Tied elites depended on their order of arrival](tied-elites-depend-on-their-order.md)
- [A history that was restored twice counted rows as missing](twice-restored-history-misses-rows.md)
- [The history of a restored run understated its missing rows](restored-history-understates-missing-rows.md)
- [Two results of one structure were ordered in two ways](two-results-had-two-orders.md)
- [With two Prometheus servers, neither saw the finish](two-scrapers-miss-the-finish.md)
- [An export passed over an unreadable disk, and exited with 0](unreadable-disk-exits-with-0.md)
- [Checkpoints of unknown code or data were resumed](unrecorded-checkpoints-are-resumed.md)
- [`update` misjudged some files and edits](update-misjudges-files-and-aliases.md)
- [`join` did not compare a package that an update imports inside `evaluate`](update-omits-a-late-import.md)
- [An update succeeded and reached no peer](update-reaches-no-peer.md)
- [An update took any class's `random` for the problem's](update-takes-any-random-for-breeding.md)
- [`update` took a `breed` that changed the problem through a call](update-takes-breeding-that-alters-by-a-call.md)
- [Updated code resumed the checkpoints of the old code](updated-code-resumes-old-checkpoints.md)
- [The user's uses of files were confused with the problem's](users-reads-pass-for-the-problems.md)
- [A choice of 101 options was missing from the report](wide-choice-has-no-importance.md)
- [A wild later objective was kept until the next check](wild-later-objective-is-kept.md)
- [One lost message kept a lost entry from being counted](witnesses-were-told-once.md)
- [An edit of a wrapper was no change](wrapper-object-is-not-hashed.md)
- [A noisy `minimize` went on after an edit of a program's data](minimize-excuses-an-edit-during-the-call.md) (partly open)
- [`update` took a member's default for its value](update-takes-a-default-for-the-value.md)

## Hangs, crashes and needless refusals

- [The export that a stopped machine advised was refused](advised-export-is-refused.md)
- [A dead machine's peers without votes kept the others from retiring it](dead-wide-machine-cannot-be-retired.md)
- [A download waited behind the repair from one busy lender](download-waits-behind-a-busy-lender.md)
- [The first machine of a rescoring was turned away, so no other heard of it](first-machine-of-a-rescoring-is-turned-away.md)
- [`launch` blamed `--listen`, which it does not have](launch-blames-an-option-that-it-lacks.md)
- [A `cd` in `.bashrc` hid a host's run from `down`](login-that-changes-folder-hides-the-run.md)
- [After a logout, `minimize` read its log from the middle](logout-restarts-a-scratch-log.md)
- [A lower `prune_after` pruned every evaluation](lower-prune-after-prunes-all.md)
- [A machine that had moved shared its name with the next one at its address](moved-machine-keeps-its-old-name.md)
- [Neither `up` nor `update --rescore` worked for the pitch search on flight logs](pitch-search-had-no-fleet-and-no-rescoring.md)
- [A spent quota looked healthy, and a date in `Retry-After` was ignored](refusals-pass-for-health.md)
- [A slow observer was never passed over](slow-observer-is-not-passed-over.md)
- [Small batches were sent again into a full queue](small-batches-are-sent-again-into-a-queue.md)
- [`up` changed running hosts before the switch, and could leave them stopped or locked](up-changed-hosts-before-the-switch.md)
- [`up` failed on hosts as labs and clouds have them](up-on-ordinary-hosts.md)
- [A structure could never be submitted once a migrant had outlived its weights](submit-of-a-dropped-migrant.md)
- [A peer that stood in for a member was also let in as a newcomer](stand-in-is-also-let-in.md)
- [`minimize` ran every module that was imported lazily](lazy-modules-are-run.md) (partly open)
- [`minimize` could not run a function that uses a global `filelock.FileLock`](minimize-refuses-a-file-lock.md) (partly open)
- [`status` did not say that a machine ran one evaluation at a time](status-hides-turns.md)
- [Too few ranks stay exact after weights that counted as lost are back](returned-weights-leave-fewer-exact-ranks.md) (open)
- [Too few ranks stayed exact after weights that counted as lost were back](returned-weights-leave-fewer-exact-ranks.md)
- [A large loss was counted a few segments at a time](large-loss-is-counted-in-steps.md)
- [A recovery kept the keys that it learnt of to itself](recovery-keeps-keys-to-itself.md)
- [The first elites of a run waited for a floor](first-elites-wait-for-a-floor.md)
- [A second run in a project never evaluated, and said nothing](load-clears-the-strikes-for-ever.md)
- [`run` waited for ever if it was held from its start](held-start-never-ends.md)
- [After `restore --partial`, a gap in the history made every backup incomplete](gap-in-the-history-spoils-every-backup.md)
- [`run` went on past new stop rules that the ring could not take](run-overruns-rules-that-the-ring-cannot-take.md)
- [A ring needs `recover` if most founders crash just as it starts](founders-crash-before-their-first-sync.md) (open)
- [A drained peer crashed as it exited](wait-swallows-a-cancellation.md)
- [A problem that builds its program as it loads was refused](program-that-the-load-builds-is-refused.md)
- [A look at a shell script's log stops the run](tail-of-a-scripts-log-stops-the-run.md)
- [After one search of the project, editing code holds a problem that starts programs](one-search-makes-edits-of-code-hold.md) (partly open)
- [A look at the log of a problem that uses scikit-learn keeps its run from resuming](tail-of-a-log-stops-a-resume.md)
- [A file that a program writes once, after other evaluations have missed it, stops the run](file-that-a-program-writes-once-holds-the-run.md) (partly open)
- [`minimize(listen=...)` took one value for a copy of the environment](one-variable-passes-for-a-copy.md)
- [An unchanged `minimize` that logged with loguru never resumed](logger-keeps-minimize-from-resuming.md)
- [A problem that only reads a SQLite database in WAL mode cannot be run twice or updated](sqlite-index-joins-the-snapshot.md)
- [A fork of a finished ring waited for the folders of machines that had joined it](fork-ignores-the-gathered-result.md)
- [A disk that was freed filled up with a log that could not be written back](log-cannot-be-written-back.md)
- [Thirteen full neighbours blocked submits and the finish](full-neighbours-block-writes.md)
- [No rank was exact just after a new best](new-best-voids-a-list.md)
- [A fork that scored large weights again never ended](fork-of-large-weights-never-ends.md)
- [A pitch fork with another horizon spent its budget on failures](pitch-fork-with-another-horizon.md)
- [A limit on a measured time passed for a changed function](measured-violation-passes-for-a-change.md)
- [Two launchers held the same port](two-launchers-hold-one-port.md)
- [A smaller side idled after a bad network](smaller-side-idles-after-a-bad-network.md)
- [A call to a newcomer went nowhere, try after try](call-to-a-newcomer-goes-nowhere.md)
- [A comment in a module that was imported late ended a noisy `minimize` for good](a-comment-ends-a-noisy-minimize-for-good.md)
- [With most machines gone, the documented remedy could not work](adding-machines-cannot-restore-a-majority.md)
- [A peer that the token passed by got no share of the budget](bridged-side-starves-of-quota.md)
- [A budget as large as a finite space hung the run](budget-equal-to-the-space-never-finishes.md)
- [One `configure` with a 20-digit number killed a majority](configure-with-a-huge-number-kills-every-peer.md)
- [A machine that drained itself by its `--dir` was told that it had failed](drain-of-own-machine-fails.md) (partly open)
- [After `recover` at a former member, its folder was taken for its former id's](stand-in-folder-has-the-wrong-id.md)
- [`configure archive.disk_mb=1e-20` killed every peer, and again at each restart](configure-with-a-tiny-disk-budget-kills-the-ring-for-good.md)
- [Results waited for their copies for seconds after an overload had ended](copies-wait-for-an-overload-that-is-over.md)
- [Newcomers that were cut off as they joined evaluated nothing for up to 16 s](cut-off-newcomers-idle.md)
- [A drain hangs after `stop` has cut an import short](drain-hangs-after-stop-cut-an-import-short.md)
- [Editing an unrelated script stopped every peer of a noisy run](editing-an-unrelated-script-stops-a-noisy-run.md)
- [An old database of length 0 blocked a fork](emptied-database-blocks-a-fork.md)
- [An evaluation that signalled its own group waited 5 s, or timed out](evaluation-that-signals-its-group-waits-five-seconds.md)
- [An evaluation that uses a process pool sometimes hangs until its timeout](evaluation-with-a-process-pool-hangs.md)
- [A live export wrote nothing while one leader's holders were down](export-refused-while-three-neighbours-are-down.md)
- [The finish waited for an unbounded backlog of leaders](finish-waits-for-a-backlog-of-leaders.md)
- [The check of the fitness stopped good peers, and let wrong ones vote](fitness-check-stops-good-peers.md)
- [Folders of 0.2.0 were refused, and edits of a run file were ignored](folders-of-the-first-release-are-refused.md)
- [A fork's peers cannot restart once the old path is emptied or reused](fork-cannot-restart-once-the-old-folders-are-gone.md)
- [A fork waited for ever for folders that nobody was reading](fork-waits-for-a-folder-that-nobody-reads.md)
- [A full core stayed full after its overload had ended](full-core-stays-full.md) (partly open)
- [In a ring of three, a full disk kept another peer with notice from leaving](full-disk-keeps-a-peer-from-leaving.md)
- [A database that its peer had written again counted as a copy](healed-folder-counts-as-a-copy-at-the-next-start.md)
- [HTTP died in silence after one failed handshake](http-dies-in-silence-after-one-failed-handshake.md)
- [One hung disk kept its healthy neighbours from leaving, and could not be drained itself](hung-disk-keeps-its-neighbours-from-leaving.md)
- [Clients that hung up on large weights took their holders to 5 GB](impatient-downloads-fill-the-memory.md)
- [`init` walked a huge folder with no deadline](init-walks-a-huge-folder.md)
- [A killed `export` left a process behind](killed-export-leaves-its-inspector.md)
- [Eighteen large results made a nearly empty archive refuse every submit](large-best-results-refuse-small-submits.md)
- [A large result had the time of one of 2 MB to arrive](large-result-has-too-little-time-to-arrive.md)
- [A project folder that is mounted late keeps the peer down for good](late-mount-keeps-the-peer-down.md)
- [A task that started late stayed for an hour after the finish, and kept the disks from being read](late-task-outstays-a-continued-run.md)
- [`launch` never named a hung peer](launch-never-names-a-hung-peer.md)
- [The launcher quits, with its healthy peers, if its address is away at a restart](launcher-quits-when-its-address-is-away.md)
- [A log of an earlier run kept a slow, noisy run from starting](log-of-an-earlier-run-keeps-a-noisy-run-from-starting.md)
- [One lost datagram could use up a peer's notice](lost-reply-to-a-pull-of-tiny-entries.md)
- [A wave of notices cost the ring its majority](mass-leave-on-exit-loses-the-majority.md)
- [The member whose id `recover` took could not return](member-whose-id-recover-took-cannot-return.md)
- [`minimize` returned the search that it had abandoned](minimize-returns-the-search-that-it-abandoned.md)
- [`minimize` failed on what works in a plain call](minimize-fails-where-a-plain-call-works.md)
- [A structure that raised ENOSPC was made again for ever](minimize-hangs-on-a-disk-error-of-the-function.md)
- [`minimize` hangs if another thread closes a connection as it starts](minimize-hangs-when-called-from-threads.md)
- [A search in which nothing was feasible never stalled](minimize-never-ends-when-all-infeasible.md)
- [With only TCP cut, the smaller side had no token until the heal](no-token-where-only-tcp-is-cut.md)
- [With notice, nobody could leave while one of three members that stay was down](nobody-can-leave-while-one-of-three-stayers-is-down.md)
- [The fork of a noisy search tried failed results for ever, and was called healthy](noisy-fork-tries-failed-results-for-ever.md)
- [A noisy `minimize` took the function's own files for data that came or went](noisy-function-that-moves-its-work-folder-is-refused.md)
- [A TLS server name that was not ASCII printed a traceback](odd-server-name-prints-a-traceback.md)
- [One full disk in a ring of three blocked the finish](one-full-disk-of-three-never-finishes.md)
- [One submit with a 128-bit `founder` made `export` crash](one-large-founder-blocks-export.md)
- [One large result made a nearly empty archive refuse every submit](one-large-result-refuses-all-submits.md)
- [One node without the project stops restarts on every node](one-node-without-the-project-stops-the-others.md)
- [One submit crashed every peer, again and again](one-submit-crashes-every-peer.md) (partly open)
- [Two requests at once hung an evaluator for ever](overlapping-requests-hang-an-evaluator.md)
- [A problem's own cache locked machines out of a noisy run](own-cache-file-locks-machines-out-of-a-noisy-run.md)
- [A problem's own log locked every machine out of a slow, noisy run](own-log-file-locks-machines-out-of-a-noisy-run.md)
- [A task that misses the finish never exits](peer-that-misses-the-finish-never-exits.md)
- [Reads timed out on aged disks, and no rank was exact for minutes](reads-time-out-and-ranks-stay-inexact.md)
- [A read timed out at a majority that was well, because its hubs were on poor links](reads-wait-out-hubs-on-poor-links.md)
- [`reevaluate` ended in a traceback at a fitness near 1e308](reevaluate-overflows.md)
- [reevaluate refused a run over the run's own output](reevaluate-refuses-a-run-for-its-own-output.md)
- [`reevaluate` waited for ever when the edited problem crashed or overran](reevaluate-waits-for-a-dead-worker.md)
- [While a large ring waited for an absent voter, every reader polled all of it](refused-reads-each-poll-a-large-ring.md)
- [A released search with nested choices no longer resumed](released-search-with-nested-choices-does-not-resume.md)
- [A removed peer advised `recover` while it was checking its fitness](removed-peer-advises-recover-during-its-check.md)
- [A reinstalled machine could not join again once its id had been given to another](repaired-machine-cannot-join-after-its-id-moved.md)
- [A launcher could restart a replaced peer](replaced-peer-is-restarted.md)
- [A restored ring gave an id out twice, and a healthy peer exited for good](restored-ring-gives-ids-twice.md)
- [`retire` advised `recover` in a healthy ring, during another change](retire-advises-recover-during-another-change.md)
- [`recover` gave up a live member whose address the peer had lost](recover-gives-up-a-member-whose-address-is-lost.md)
- [A stale copy of the token went round beside the real one](stale-token-runs-in-front-of-the-real-one.md)
- [A retired peer that ran `recover` never finished](retired-peer-that-recovers-never-finishes.md)
- [A right machine of a noisy run was refused for a cache, and the refusal named no file](right-machine-is-refused-for-a-cache.md)
- [With syncs of 3 s, a ring never finished](slow-syncs-block-the-finish.md)
- [The spool's thread hid a deadlock from minimize](spool-thread-hides-a-deadlock.md)
- [A stalled disk stopped its peer's evaluations, and the finish](stalled-disk-stops-the-evaluator.md)
- [A stalled disk under the launcher's log blocked the event loop](stalled-disk-under-the-log-silences-the-peer.md)
- [The standing order never fired under churn, or after a requeue](standing-order-never-fires.md)
- [`status --watch` never ends after `run` finishes](status-watch-never-ends.md)
- [`stop` waited for every queued submit](stop-waits-for-queued-submits.md)
- [A setting that the last release had stored crashed every peer after the upgrade](stored-setting-beyond-new-bounds-crashes-the-upgrade.md)
- [A submit waited for ever after its peer's machine rebooted](submit-hangs-after-quick-reboot.md)
- [A submit waited for ever on a connection that a firewall forgot](submit-waits-for-ever-on-a-dropped-connection.md)
- [Other submits' reservations gave a final 507](submits-that-fail-make-a-good-one-get-507.md)
- [A launcher's own copies counted as lost disks](takeover-of-most-folders-stops-reads-and-the-finish.md)
- [One slow disk idled the other peers of a smaller side](one-slow-disk-idles-a-smaller-side.md)
- [One slow disk in a ring of three held up the finish for minutes](one-slow-disk-of-three-holds-up-the-finish.md)
- [On slow disks `status` read as if there were no best](status-calls-a-slow-best-missing.md)
- [A peer that could not send over TCP trapped the token](token-trapped-at-one-peer.md)
- [Readers of `top` swamped one peer](top-readers-swamp-one-peer.md)
- [Two threads that imported at once crashed a starting peer](two-threads-that-import-crash-a-starting-peer.md)
- [A copy of a retired peer's islands on a dead disk held up the finish for ever](unreadable-copy-of-a-former-peer-blocks-the-finish.md)
- [`status --watch --at` never ended if it missed the finish](watch-from-another-machine-never-ends.md)
- [A write crashed its coordinator if the first holder had left meanwhile](write-crashes-when-its-first-holder-has-left.md)
- [The 17th peer to join from one machine and folder got a member's id](seventeenth-peer-of-a-folder-gets-a-members-id.md)
- [A noisy `minimize` was refused if its script removed a file that it had read](noisy-function-whose-script-removes-a-file-is-refused.md)
- [On a busy machine, `minimize` was still importing while its ring ran](caller-imports-while-its-ring-runs.md)
- [A calm ring called its niches incomplete](beaten-elite-is-not-reported.md)
- [An elite counted as missing while a better result of its structure arrived](replaced-elite-counts-as-missing.md)
- [One lineage's absent weights cost an export of pitch the others](absent-lineage-costs-an-export-the-others.md)
- [One leader's unreadable weights cost the whole export](unreadable-weights-cost-the-whole-export.md)
- [A repeat ended the exact ranks of `top`](repeat-ends-the-exact-ranks.md)
- [A peer that had joined again kept `top` inexact for good](ignored-result-is-expected-for-ever.md)
- [A peer missed a Ctrl-C that came while it started](early-signal-is-dropped.md)
- [A peer without a launcher gave up on an unreadable folder](bare-peer-gives-up-on-an-unreadable-folder.md)
- [`--host NAME` was resolved once, to its first address](a-host-name-is-resolved-once.md)
- [After a logout, `minimize` could not start a peer again](a-logout-hangs-minimize.md)
- [The peers of a service could not read root's update](a-service-cannot-read-roots-update.md)
- [A launcher could not stop a peer whose process id was never written down](an-unrecorded-peer-cannot-be-stopped.md)
- [A function with a `ctypes` library never resumed](c-library-never-resumes.md)
- [A cleaner of temporary files hung the run](cleaned-tmpdir-hangs-the-run.md)
- [Commands lost the ring that an invitation or a folder named](commands-lose-the-ring.md)
- [A console for printing could not be compared](console-cannot-be-compared.md)
- [A run whose space had run out bred nothing after `continue`](continued-run-stays-stuck.md)
- [A peer that was cut off while it fetched its islands idled for 25 s](cut-off-peer-waits-for-each-holder.md)
- [A database that was not writable at the start never became so](database-stays-read-only.md)
- [A drain that could not end said to wait](drain-does-not-say-what-it-waits-for.md)
- [A machine that was replaced before it was retired made its zone count as lost](early-replacement-inflates-a-zone.md)
- [An export filled the disk of the peer that it asked](export-fills-the-disk.md)
- [A peer that could not leave overran a short grace](failed-leaver-overruns-its-grace.md) (partly open)
- [The first machine waited for vanished joiners without a word](first-machine-waits-for-ever.md) (partly open)
- [A run that stopped for a long hold left its peers running](held-run-leaves-its-peers-running.md)
- [One hung disk held up submits, downloads and the finish](hung-disk-holds-up-the-ring.md)
- [Ignored files made a run file too large to read](ignored-files-overfill-the-run-file.md)
- [`run --keep-serving` exited if nothing was feasible](keep-serving-exits-without-a-result.md)
- [A killed restore could not always be repeated](killed-restore-cannot-be-repeated.md)
- [Leavers missed their notice while their heirs fetched third copies](leavers-wait-for-third-copies.md)
- [A program that linked an input into the project held the run](linked-input-holds-the-run.md)
- [Linked objects crashed `minimize`](linked-objects-crash-minimize.md)
- [A fork of a log with several flights was refused](logs-fork-of-a-joined-log-is-refused.md)
- [One torn row refused a log whose headers differ](logs-torn-row-refuses-a-joined-log.md)
- [A quoted note of two lines was refused](logs-wrapped-note-is-refused.md)
- [Measuring a slow link filled it](measuring-fills-a-slow-link.md)
- [On Python 3.14, a function that used a `NamedTuple` could not be compared](named-tuple-cannot-be-compared.md)
- [Newcomers behind one name found only each other](newcomers-find-only-each-other.md)
- [Without `--machine`, nobody took the place of a node that died with its locks](nobody-takes-a-dead-nodes-place.md)
- [`evoring.NotFound` did not exist](not-found-is-not-exported.md)
- [An edit of a module with cached numba functions held the run](numbas-stamp-holds-the-run.md)
- [An earlier finish made a peer of a running ring exit](old-finish-ends-a-running-peer.md)
- [One frozen peer counted as three crashes](one-frozen-peer-counts-as-three.md)
- [One long integer broke every dashboard](one-long-integer-breaks-the-dashboard.md)
- [Parquet could not be written in a folder whose name is not UTF-8](parquet-in-a-folder-that-is-not-utf-8.md)
- [Two refusals that pass were given as final](passing-refusals-look-final.md)
- [A path below the home folder passed for a copy of the environment](path-below-home-is-refused.md)
- [Reading a declared SQLite database stopped the run](reading-sqlite-stops-the-run.md)
- [`recover` failed if one survivor's disk was full](recover-fails-on-one-full-disk.md)
- [A large zone that was refilled early was never retired](refilled-zone-is-never-retired.md)
- [A repeat made every backup incomplete](repeat-makes-every-backup-incomplete.md)
- [A file of results counted as added data](results-file-counts-as-added-data.md)
- [An array of no dimensions was refused as an objective](scalar-array-as-an-objective.md)
- [A second death in a zone put off the first one's retirement](second-death-puts-off-a-retirement.md)
- [A second restore could not back up to the same folder](second-restore-cannot-back-up.md)
- [Eight slow downloads blocked every other download at a peer](slow-downloads-block-a-peer.md)
- [A stopped evaluator blocked the turns of all others](stopped-evaluator-blocks-the-turns.md)
- [`to_optuna()` raised TypeError below Optuna 5](to-optuna-before-5.md)
- [`update` pinned the run's own files unless it shared the peers' cache](update-needs-the-peers-cache.md)
- [A file named `cmaes.py` stalled `minimize`](users-cmaes-stalls-minimize.md)
- [An earlier result with a violation cost all exact ranks](violation-costs-all-exact-ranks.md)
- [A wave of notice on starved cores takes the majority with it](wave-on-starved-cores.md) (partly open)
- [A killed noisy `minimize` doubted the database to which it logs](killed-minimize-doubts-its-own-log.md)

## Wasted time and room

- [Nuisances of `minimize`: a passing error, LightGBM's threads, leaked folders, and more](nuisances-of-minimize.md)
- [A peer with 192 quick evaluators did a fraction of its work](wide-peer-is-slow.md)
- [`run` did not say that evaluations had begun to take turns](run-is-silent-about-turns.md) (partly open)
- [A look at a log cost minutes of turns](look-at-a-log-costs-many-turns.md)
- [Without fanotify, another program's new folder cost evaluations](new-folder-costs-evaluations-without-fanotify.md)
- [A restart on a smaller side waited 5 s for the holders on the other](restart-waits-for-the-other-side.md) (partly open)
- [A smaller side held back work until it knew that it was one](smaller-side-waits-for-its-copies.md)
- [A peer with empty islands and no new structure bred and claimed without a rest](a-stuck-peer-breeds-flat-out.md)
- [The config and every status named each peer that was ever retired](config-names-every-peer-that-was-ever-retired.md)
- [Each `continue` grew the archive by a whole leaderboard](each-continue-grows-the-archive.md)
- [Peers that waited for a first result bred and claimed 2,000 repeats at a time](empty-islands-spin-on-claims.md)
- [A peer that stopped could print that a coroutine was never awaited](handler-that-never-began-prints-a-warning.md)
- [An async function lost its client's task, and every other evaluation timed out](async-function-loses-its-clients-task.md)
- [`init` left a folder of checkpoints behind when it gave up on a slow evaluation](init-leaves-checkpoints-behind.md)
- [Rounds slowed down with every id ever given, and the event log blocked the loop](old-ids-and-the-event-log-slow-the-loop.md)
- [A peer kept its islands in memory once more each time that it joined anew](peer-keeps-the-nodes-that-it-has-left-behind.md)
- [A submit whose result found no room was evaluated again at each try](refused-submit-is-evaluated-again.md)
- [A resumed ring evaluated saved results again](resume-repeats-saved-evaluations.md)
- [Simultaneous submits put 61 MB into a budget of 10](simultaneous-submits-overfill-the-disk.md)
- [The history's small files, and notes about them, piled up](small-files-of-the-history-pile-up.md)
- [`start_from` dropped every score if an option that is a function moved](start-from-drops-scores-when-an-option-is-put-first.md)
- [A submitted structure was evaluated again when it came up as a child](submitted-structure-is-evaluated-again-as-a-child.md)
- [A machine that had left a fork imported its old folder again at each return](returning-machine-imports-again.md)
- [A parent's unpacked files could stay on the disk for ever](unpacked-folders-leak.md)
- [A temporary trial folder with a read-only part was left behind](temporary-trial-folder-stays.md)
- [Each fetch of weights waited for the same dead sources](each-fetch-waits-for-a-dead-source.md)
- [An event log in the project counted as the problem's write](event-log-in-the-project-costs-evaluations.md)
- [A large drain made the ring forget what it had evaluated](large-drain-forgets-known-ids.md)
- [The last results of a run waited for a sync to share](last-result-waits-for-a-shared-sync.md)
- [A leaver handed over entries and pins that nobody counted on](leaver-hands-over-what-it-refused.md)
- [The write-ahead log kept a third of a small disk](log-takes-a-small-disk.md)
- [After one burst of reads in the project, every report of a training walked all of it](lost-events-slow-every-report.md)
- [On slow disks, a leave and a finish waited for syncs that they did not need](needless-syncs-of-a-leave-and-a-finish.md) (partly open)
- [One write in a new folder counted as two](one-write-in-a-new-folder-counts-twice.md)
- [Every evaluator got all of Intel's GPUs if CUDA's variable was set too](only-one-makers-gpus-are-shared-out.md)
- [Tiny bundles waited for each other's round trips](tiny-bundles-wait-for-round-trips.md)
- [Writes of unrelated processes cost evaluations](unrelated-writes-cost-evaluations.md)

## Tests

- [The checker kept an id at a stand-in that had given way](checker-keeps-an-id-at-a-stand-in.md)
- [A spare copy of large weights passed for a leak](spare-copy-passes-for-a-leak.md)
- [A simulated fetch replaced a file that was already whole](simulated-fetch-replaces-a-whole-file.md)
- [The checker took hours to judge a large ring that had shrunk](checker-takes-hours-on-a-large-ring.md)
- [The checker raised false alarms over bundles, zones and elites](false-alarms-with-bundles-zones-and-elites.md)
- [Seventeen simulated scenarios failed through faults of the checker and the audit](false-alarms-after-lost-disks.md)
- [Sixteen simulated scenarios failed through faults of the checker and the simulated operator](false-alarms-of-the-simulator.md)
- [The checker demanded a result whose function had not yet returned](kill-finds-a-result-between-its-log-line-and-the-spool.md)
- [The checker raised a false alarm when a kill took a decision from a peer's log](kill-takes-a-decision-from-the-drills-log.md)
- [Tests of real processes failed CI at random](twelve-peers-fail-ci.md)
- [A test failed on a warning about an earlier test's garbage](warnings-of-an-earlier-test.md)
- [The simulator's watchdog took a garbage collection for a peer that spins](watchdog-fires-in-a-collection.md)
- [The checker excused more than the guarantees do](checker-excused-too-much.md) (partly open)
- [The checker raised false alarms about replaced zones and full disks](false-alarms-of-zones-and-full-disks.md)
- [Simulated loss outlasted its fault](simulated-loss-outlasts-its-fault.md)
- [A drill failed a ring that rightly waited for `recover`](drill-has-no-operator.md)
- [`status` blamed the disk while the evaluators were busy](busy-evaluators-said-to-idle.md)
