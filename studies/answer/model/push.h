struct Push : Today {
  int SIZE = opt("size", 16);
  double LIFE = opt("life", 1e9), LEAST = opt("least", 0.5), TOURNAMENT = opt("tournament", 8), DELAY = opt("delay", 0.005), LOSS = opt("loss", 0.01);
  double RECORD = 150 + (kind == BITS ? N : kind == TREE ? 300 : kind == PERM ? 180 : 20 * N) + opt("weights", 0), RATE = min(opt("pushes", 28), opt("bytes", 38000) / RECORD);
  double MOST = opt("most", 0.9), HARM = opt("harm", 0.15), LEAD = opt("lead", 8), FLOOR = opt("floor", 0), POW = opt("pow", 2), K = opt("k", 1), BACK = opt("back", 0.67), MIX = opt("mix", 0), FOUND=opt("found", 8), GROW=opt("grow",0);
  int DIRTY = opt("dirty", 0), KEEP = opt("keep", 1), RULE = opt("rule", 2), TIES = opt("ties", 1);
  struct Entry { double loss, until; M m; bool is_sent; };
  struct Replica { vector<Entry> ranking; size_t read = 0; double credit = 8, at = 0, gain = 0; };
  struct Note { double at; int from; Entry entry; };
  vector<Replica> replicas{size_t(PEERS)}; vector<Note> log; vector<pair<double, double>> bests;
  double MM = opt("mm", 1e9), C = opt("c", 5), CAP = opt("cap", 1), QP = opt("qp", 4), mom = 1, mom_at = 0, full = ahead, RS = opt("rs", 0); double share = 0, harm = 0, best = INFINITY, age = 0, aged_at = 0, heard = 0, narrow = 0, children = 0;
  vector<deque<Job>> queues{size_t(PEERS)}; int queued = opt("queue", 0) * ahead;
  Job narrow_child(int me) {
    auto &queue = queues[me];
    while ((int)queue.size() <= queued) { Job job = Today::ask(me); for (int tries = 0; !is_new(job.child) && tries < 20; tries++) job = Today::ask(me); queue.push_back(job); }
    Job job = queue[0];
    return queue.pop_front(), known[job.child->id >> 44] = 0, job;
  }
  Push() { ahead = 0, draws_from_islands = opt("direct", 1); }
  double until() { return age + SIZE * max(LIFE, LEAST * CORES / COST / RATE * (1 - share)); }
  void add(Replica &r, const Entry &e) {
    if ((int)r.ranking.size() >= SIZE && e.loss > r.ranking.back().loss) return;
    auto at = ranges::partition_point(r.ranking, [&](auto &each) { return each.loss < e.loss; });
    if (r.ranking.insert(at, e); (int)r.ranking.size() > SIZE) r.ranking.pop_back();
  }
  Replica &updated(int me) {
    Replica &r = replicas[me];
    r.credit += (now_s - r.at) * RATE * (1 - RS * share), r.at = now_s;
    for (; r.read < log.size() && log[r.read].at <= now_s; r.read++)
      if (auto &note = log[r.read]; note.from != me && unit() >= LOSS && side(note.from) == side(me)) { r.credit--, heard++; if (note.entry.until > age) add(r, note.entry); }
    r.credit = min<double>(r.credit, SIZE);
    return r;
  }
  Job ask(int me) {
    if (unit() < share) return narrow_child(me);
    Replica &r = updated(me); int count = r.ranking.size();
    if (!count || children < FOUND) return {make(), {}, -1};
    int a = winner(count, TOURNAMENT), b = winner(count, TOURNAMENT);
    if (auto &other = peers[me].islands[below(4)]; other.count() && unit() < MIX * share) return {make(r.ranking[a].m, other.ranking[winner(other.count(), 8)]), r.ranking[a].m, -1};
    return {make(r.ranking[min(a, b)].m, r.ranking[max(a, b)].m), r.ranking[min(a, b)].m, -1};
  }
  void tell(int me, const Job &job) {
    age += (now_s - aged_at) * CORES / COST * (1 - share), aged_at = now_s, children++;
    double loss = job.child->loss, gain = job.parent ? job.parent->loss - loss : 0;
    if (job.island >= 0) {
      if (narrow++, Today::tell(me, job); loss >= best) return;
      gain = 0;
    } else if (DIRTY == 1 || (DIRTY == 2 && !is_sheltered(me))) peers[me].add(0, job.child), peers[me].islands[0].children++;
    Replica &r = updated(me);
    if (gain > 0) r.gain += (gain - r.gain) / 8;
    if (gain < 0) harm = !harm ? -gain : harm * (-gain > harm ? 1.02 : 1 / 1.02);
    if (r.ranking.size()) r.ranking.erase(remove_if(r.ranking.begin() + KEEP, r.ranking.end(), [&](auto &e) { return e.until < age; }), r.ranking.end());
    if (loss < best) mom += harm ? min(CAP, (best - loss) / harm) : CAP, mom = min(mom, MM);
    add(r, {loss, until(), job.child, false}), best = min(best, loss);
    auto e = ranges::find(r.ranking, false, &Entry::is_sent);
    if (e == r.ranking.end()) return;
    double rank = ranges::partition_point(r.ranking, [&](auto &each) { return each.loss <= e->loss; }) - r.ranking.begin() - 1;
    if (!rank && r.ranking.size() > 1 && r.gain) rank = -min(16., LEAD * (r.ranking[1].loss - e->loss) / r.gain);
    if (rank < r.credit) e->is_sent = true, r.credit--, log.push_back({now_s + DELAY, me, *e});
  }
  double best_at(double t) { auto at = ranges::upper_bound(bests, pair{t, INFINITY + 0.0}); return at == bests.begin() ? INFINITY : prev(at)->second; }
  void tick() {
    Today::tick();
    bests.push_back({now_s, best});
    double p = best_at(BACK * now_s - 2 * COST) - best, x = 0;
    mom *= pow((mom_at + 4 * COST) / (now_s + 4 * COST), C), mom_at = now_s;
    if (RULE == 2) x = mom / HARM;
    else if (!harm || !(p < INFINITY)) return;
    if (RULE == 0) x = p / (HARM * harm);
    if (RULE == 1) x = K * p / (best_at(BACK * BACK * BACK * now_s - 2 * COST) - best + 1e-300), x = isnan(x) || x == 0 && p > 0 ? 1e9 : x;
    share = FLOOR + (MOST - FLOOR) / (1 + pow(x, POW));
    ahead = QP ? full * pow(share / MOST, QP) : 0;
    if (0 && bests.size() % int(opt("trace", 0)) == 0) fprintf(stderr, "t %.0f best %.4g p %.3g harm %.3g x %.3g share %.2f\n", now_s, best, p, harm, x, share);
  }
  void report() { fprintf(stderr, "%.1f pushes/s %.0f B/s %.2f to today's\n", heard / PEERS / now_s, heard * RECORD / PEERS / now_s, narrow / children); }
};
