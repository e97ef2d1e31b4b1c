# Every limit of the promises, judged

The lab asked for six things, [quoted in the guarantees](../docs/guarantees.md) as P1 to P7. Over time the documents gathered limits to them, many of them after a failing run. A model listed 30 on `ec17ae2`, and another 24 on
`3d17761`. Each has now gone with its bug, or stays for one of two reasons: no protocol can avoid it, or the promise never covered it. The arguments are on paper, unless a test is named.

## Gone

| The limit was | It went with |
|---|---|
| Results that await a second evaluation are not saved | [Held results](bugs/held-results-are-not-saved.md) |
| Peers say `new` when every disk is wiped, and a repeated `start` begins a second ring | [The ticket](bugs/second-start-begins-again.md) |
| The best can fall when most disks are empty, damaged or copies | [The ring refuses until `recover`](lost-disks.md) |
| It can fall through a chain of such losses during one recovery | The same rule, as [the model shows](wrong-answers.md#what-a-fall-still-takes) |
| Three restored founders can show an old best while the rest of the ring is up | [They listen first](bugs/first-machine-restored-shows-old-best.md) |
| A full disk and a crash can pass for `resumed` | [The witness](witness.md) |
| Machines that are added to a ring without a majority take no copies | [They do](bugs/added-machines-take-no-copies.md) |
| A lost leader goes unnoticed if its three witnesses lose it too | [Every peer keeps the index](index-of-leaders.md) |
| A paused peer whose id was moved can call an old `top` exact | [The ring's clock](ring-clock.md) |
| A fork leaves out a folder that no machine is given, or entries that do not fit | [It waits for them](what-a-fork-owes.md) |
| Clients send the token in clear on loopback | [They use TLS there too](bugs/token-sent-to-dead-peers-port.md) |
| A peer that cannot pass the token on keeps it | [It lets it go](bugs/token-trapped-at-one-peer.md) |
| Newcomers that are cut off as they join can idle for 13 to 16 s | [The vote on their first results](bugs/cut-off-newcomers-idle.md) |

## No protocol can avoid these

Most arguments have one form. Two runs give a peer the same disk and the same messages. In one the promises demand an action, so the peer takes it in both.

| Limit | Why |
|---|---|
| A disk must keep what it has synced, or show damage | Otherwise a crash of every peer leaves nothing to go by |
| P1's 30 s count only while a holder can reach a peer with room | There is nowhere else to put a copy. Nothing more is acknowledged meanwhile |
| A ring of one or two keeps that many copies, as does one that is shrinking to that | Three copies need three peers. A leaver's copy is about to go, so waiting for it adds nothing. The only other choice is to acknowledge nothing, and `minimize` would never answer |
| A peer that is cut off and then loses its disk loses its work since the cut | P7 demands that it works, and nobody else is in reach. It says so, as P2 demands |
| Snapshots of every disk, or of the founders' while the rest are silent, pass for the present | They are the disks of a ring that lost power at that moment, and [that ring must resume](lost-disks.md#snapshots) |
| So do backups that an earlier release wrote | They have no mark, so they are the folders of a ring that was moved and is now upgraded. Its data must open as it is |
| A chain of four snapshots during one recovery of five voters can lower the best | Any protocol [waits until all are up at once, or can be fooled](wrong-answers.md#the-best-moves-off-the-last-good-disk) by a long enough chain. At 600 peers under churn that moment never comes |
| If no disk takes any write and the power then fails, up to 10 s of work passes for `resumed` | The disks are those of a ring that lost power at the first failed write. The loss is within P2's 15 s |
| After a power cut, one absent voter holds up reads and the finish | It may have the only copy of the best. A refusal is no fall |
| A wiped or retired peer can bring a result after the finish | Cut off on an old disk, it sees the same whether the run has finished or not. If not, P7 demands that it works |
| A partition that begins just after the deciding poll does not stop the finish | The declarer cannot tell it from one just after the declaration. Every peer is done by then |
| A side idles at the old limit if only the other side has extended it | It sees the same if nobody has, and must then obey |
| Each side of a partition may spend what is left of the budget | Each sees the same if the other is dead, and P7 demands that it works |
| A token is replaced only if some peer on that side runs | Somebody has to make it |
| Results that only an absent peer has are missing from `top`; its counts from `status` | Nobody else has them. The answer says how many peers are unreachable |
| `exact_to` is lower in [some cases](../docs/guarantees.md#p8-top-and-export-give-the-true-best) | In each, a better result may exist that the answering peer cannot list. The other choice is a wrong answer |
| A machine that goes wrong with no file changed has its scores counted until its next check | Only a second evaluation of every result would show it at once, and none shows it for a noisy fitness |
| `minimize` misses a function that hides a fork's error, or reads what another thread changes | From outside, it is another function that repeats its scores |

## The promises never covered these

| Limit | Why it is within them |
|---|---|
| Retiring a peer counts as losing its disk | Only a peer that is down can be retired, and its copies are made again when it goes down. So an entry is lost only if all three holders failed before a repair |
| Retired peers need not report done | An operator has ordered that they are no longer peers. The standing order is off by default |
| `recover` and `start --anew` can make two rings | An operator has declared the others gone, after a refusal that says what is at risk |
| An entry of `top` may be displaced unless it is marked `archived` | P1 is about what is acknowledged as archived |
| On a shared file system every copy is on one server; a wave can take all three holders | Those are three holders failing at once. `archive.copies` goes up to 9 |
| A peer may say `lost` or `recovered` while a fresher copy is out of reach; islands may have two copies for 150 s | P2 allows a loss that is reported. What turns up later is merged |
| One id can show a worse fitness, and later a better one | It is listed once, and no best falls |
| With over 40 voters, 1 in 2,000 bare majorities refuses reads | No promise says that a read is answered while half the ring is away. The finish needs every peer in any case |
| Under overload, reads may be refused and fewer ranks be exact | Neither is a wrong answer |
| After a power cut, a retired peer stays listed until the other absent ones are back or retired | The retirement is durable and counts. Only the new config waits |
| Two machines that vanish at once lose history that only they had | The history is no archive. The command counts the missing rows |
| Checkpoints are not copied | An evaluation in flight is not yet work that was done, and it runs again |
| A fork takes its settings from its search file, and keeps the descendants of dropped results | It is a new run. Those descendants have scores of their own |
| In the fork of a fork, `--drop-peer` also takes inherited results with that id | It goes by the `origin` that every list shows, as `ec17ae2` documents. The command says so, and the old folders are only read |
| On a member's own disk, a machine with a wrong fitness votes and holds copies until its check fails | Neither depends on its fitness. It evaluates nothing |
| A run on logs that an earlier release misread does not resume | Its data opens whole, and a fork takes it over. Going on would mix scores from two readings of the logs |
| The estimate of disk does not foresee quotas; some platforms are untested | These are statements about what was measured |

## Where the checker asks less

It allows 22 s between two signs of a token. That is P6's 20 s from the loss, and the 2 s in which a token may be lost after its last sign.

Above 5% packet loss it demands no repair and no fresh copy, since no deadline holds at every rate of loss. Scripted tests cover [20% and more](bugs/repair-too-slow-under-packet-loss.md). [Another page](open-failures.md) has the other
checks that are looser than the promises.

## Documents that contradicted each other

A model found 14 such pairs on `ec17ae2`. Nine went with the bugs above, or when the manual was rewritten. These were mended last:

| One page said | Another | Now |
|---|---|---|
| Copies are on two machines unless one has over four fifths of the peers | Five sixths | Five sixths, which the checker demands |
| Three peers have synced an entry | `archive.copies` may be 1 to 9 | The guarantees say that 3 is the default |
| `make run` needs Python 3.11 or later | The pitch extra needs 3.14 or earlier | It installs on 3.15, without onnxruntime, which evoring never loads |
| Every request is safe to repeat | A second `start` can begin a second ring | `start` is, with its ticket |
| Every release opens what earlier ones stored | A run on misread logs is refused | It opens, and a fork on mended logs takes it over |
