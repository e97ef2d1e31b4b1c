// model.py, problems.py and three policies once more, for runs that take Python hours. See native.py.
// `python -m studies.policy check` holds it against the model and the real peer code.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <functional>
#include <queue>
#include <string>
#include <utility>
#include <vector>
using namespace std;

uint64_t state;
uint64_t bits64() {
  uint64_t z = state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
double unit() { return (bits64() >> 11) * 0x1p-53; }
int below(int n) { return (bits64() >> 32) * n >> 32; }
double normal() { return sqrt(-2 * log(1 - unit())) * cos(2 * M_PI * unit()); }

// ---- Problems, as in problems.py
const int D = 30;
struct Genome { int uses; union { double x[D]; uint8_t b[D * 8]; }; };
int length;  // bits; 0 for vectors
function<double(const Genome &)> loss;
double ripple(double x) { double s = sinf(M_PI * (x - nearbyint(x))); return 20 * s * s; }

void make_problem(const string &name) {
  length = 0;
  if (name == "ridge") loss = [](auto &g) { double s = 0, t = 0; for (double x : g.x) s += x, t += s * s; return t; };
  if (name == "rastrigin") loss = [](auto &g) { double t = 0; for (double x : g.x) t += x * x + ripple(x); return t; };
  if (name == "rosenbrock") loss = [](auto &g) {
    double t = 0;
    for (int i = 1; i < D; i++) t += 100 * pow(g.x[i] - g.x[i - 1] * g.x[i - 1], 2) + pow(1 - g.x[i - 1], 2);
    return t;
  };
  if (name == "two_funnels") loss = [](auto &g) {
    double wide = -sqrt(5.25 / 0.6), a = 0, b = 0, t = 0;
    for (double x : g.x) a += pow(x - 2.5, 2), b += pow(x - wide, 2), t += ripple(x - 2.5);
    return min(a, D + 0.6 * b) + t;
  };
  if (name == "spin_glass") {
    length = 200;
    vector<int> other(600); vector<float> weight(600); double least = 0;
    for (int i = 0; i < 600; i++) other[i] = (i / 3 + 1 + below(20)) % 200, least += min(0.f, weight[i] = normal());
    loss = [=](auto &g) {
      double t[3] = {};
      for (int i = 0; i < 200; i++) for (int k = 0; k < 3; k++) t[k] += (g.b[i] ^ g.b[other[3 * i + k]]) * weight[3 * i + k];
      return t[0] + t[1] + t[2] - least;
    };
  }
  if (name == "hills") {
    length = 128;
    vector<array<uint64_t, 2>> summit(256); vector<double> height(256);
    for (int i = 0; i < 256; i++) summit[i] = {bits64(), bits64()}, height[i] = unit();
    double top = *max_element(height.begin(), height.end());
    loss = [=](auto &g) {
      uint64_t w[2] = {}, part;
      for (int i = 0; i < 16; i++) memcpy(&part, g.b + 8 * i, 8), w[i / 8] |= part << i % 8;
      int near = 1 << 20;
      for (int i = 0; i < 256; i++)
        near = min(near, (__builtin_popcountll(w[0] ^ summit[i][0]) + __builtin_popcountll(w[1] ^ summit[i][1])) << 8 | i);
      double climbed = 1 - (near >> 8) / 64.0;
      return 1 - climbed + (top - height[near & 255]) * (climbed - 0.5);
    };
  }
  if (name == "nk") {
    length = 96;
    vector<float> table(96 * 64); vector<array<uint8_t, 6>> place(96);
    for (auto &t : table) t = unit();
    for (int i = 0; i < 96; i++)
      for (int k = 0; k < 6; k++)
        do place[i][k] = k ? below(96) : i; while (count(&place[i][0], &place[i][k], place[i][k]));
    loss = [=](auto &g) {
      double t = 0;
      for (int i = 0; i < 96; i++) { int at = 0; for (int k = 0; k < 6; k++) at |= g.b[place[i][k]] << k; t += table[64 * i + at]; }
      return t / 96;
    };
  }
  if (name == "ellipsoid") {
    vector<array<double, D>> axis(D);
    for (int i = 0; i < D; i++) {
      for (auto &x : axis[i]) x = normal();
      for (int j = 0; j <= i; j++) {
        double dot = 0;
        for (int k = 0; k < D; k++) dot += axis[i][k] * axis[j][k];
        for (int k = 0; k < D; k++) axis[i][k] = j < i ? axis[i][k] - dot * axis[j][k] : axis[i][k] / sqrt(dot);
      }
    }
    for (auto &row : axis) for (int k = 0; k < D; k++) row[k] *= pow(1000, k / 58.0);
    loss = [=](auto &g) {
      double y[D] = {}, t = 0;
      for (int i = 0; i < D; i++) for (int k = 0; k < D; k++) y[k] += g.x[i] * axis[i][k];
      for (double each : y) t += each * each;
      return t;
    };
  }
  if (name == "max_sat") {
    length = 200;
    vector<array<uint8_t, 6>> clause(1200); vector<float> weight(1200);
    for (int i = 0; i < 1200; i++) { for (int k = 0; k < 3; k++) clause[i][k] = below(200), clause[i][3 + k] = below(2); weight[i] = 0.5 + unit(); }
    loss = [=](auto &g) {
      double t = 0;
      for (int i = 0; i < 1200; i++) { auto &c = clause[i]; t += weight[i] * ((g.b[c[0]] ^ c[3]) & (g.b[c[1]] ^ c[4]) & (g.b[c[2]] ^ c[5])); }
      return t;
    };
  }
  if (name == "traps") {
    length = 200;
    loss = [](auto &g) {
      double t = 0;
      for (int i = 0; i < 200; i += 10) { int ones = 0; for (int k = 0; k < 10; k++) ones += g.b[i + k]; t += ones == 10 ? 0 : 1 + ones; }
      return t;
    };
  }
}

vector<Genome *> spare;
struct Member {
  double fitness = 0; uint64_t id = 0; Genome *g = nullptr;
};
void hold(const Member &m) { m.g->uses++; }
void drop(const Member &m) { if (!--m.g->uses) spare.push_back(m.g); }

Member make_child(const Member *first, const Member *second) {
  if (spare.empty()) spare.push_back(new Genome);
  Genome *g = spare.back(); spare.pop_back();
  int n = length ? length : D, width = length ? 1 : 8;
  if (!first) for (int i = 0; i < n; i++) if (length) g->b[i] = below(2); else g->x[i] = 10 * unit() - 5;
  if (first) {
    memcpy(g->b, first->g->b, n * width);
    int a = below(n + 1), b = below(n + 1);
    if (below(2)) memcpy(g->b + min(a, b) * width, second->g->b + min(a, b) * width, abs(a - b) * width);
    if (length) { double p = 1; for (int k = 0; k < 4; k++, p *= 0.6) g->b[below(n)] ^= unit() < p; }
    else { double step = exp(M_LN10 * (5.5 * unit() - 5)); for (int k = 0; k < 3; k++) if (!k || below(2)) g->x[below(D)] += step * normal(); }
  }
  g->uses = 1;
  uint64_t id = 0, part;
  for (int i = 0; i < n * width; i += 8) memcpy(&part, g->b + i, 8), id = (id ^ id >> 29 ^ part) * 0x9e3779b97f4a7c15;
  return {-loss(*g), id >> 8, g};
}

// ---- Policies, as in peer/search/islands.py and baselines.py
const int POPULATION = 200, FOUNDERS = 8, AHEAD = 6, GROUP = 8, LEADERS = 1000;
bool is_first_release, has_groups;

struct Island {
  vector<Member> ranking;  // worst first
  int size = POPULATION, children = 0, review_at = 0, restarts = 0;
  double reviewed = NAN;
  double best() const { return ranking.empty() ? -INFINITY : ranking.back().fitness; }
};
struct Job { int island, restarts; bool is_bred; Member child; };
struct Peer;
vector<Peer> peers;

int winner(int among) { return max(1, among - int(among * sqrt(sqrt(sqrt(unit()))))); }
auto place(vector<Member> &ranking, double fitness) {
  return upper_bound(ranking.begin(), ranking.end(), fitness, [](double f, auto &m) { return f < m.fitness; });
}

struct Peer {
  Island islands[4];
  vector<Member> shelf;
  int me, turns = 0, made = 0, draw_in = 4, draw_gap = 4;

  bool is_sheltered() { return has_groups && peers.size() > 2 * GROUP && me / GROUP % 6 >= 2; }
  bool has(const Member &m) {
    for (auto &each : islands)
      if (m.fitness <= each.best() && m.fitness >= each.ranking[0].fitness)
        for (auto at = place(each.ranking, m.fitness); at != each.ranking.begin() && (--at)->fitness == m.fitness;)
          if (at->id == m.id) return true;
    return false;
  }
  bool add(int island, Member m) {
    auto &each = islands[island];
    auto &ranking = each.ranking;
    bool is_full = (int)ranking.size() >= each.size, passes_on = island && !is_first_release;
    if (is_full && m.fitness < ranking[0].fitness) return passes_on && add(0, m);
    if (has(m)) return false;
    if (!island && m.fitness > each.best()) each.children /= 2;
    Member displaced = is_full ? ranking[0] : Member();
    if (is_full) ranking.erase(ranking.begin());
    ranking.insert(place(ranking, m.fitness), m), hold(m);
    if (is_full && passes_on) add(0, displaced);
    if (is_full) drop(displaced);
    return true;
  }
  bool add_migrant(const Member &m) { return add(is_first_release ? below(3) : 0, m); }
  Job plan() {
    int stall = islands[0].children;
    bool is_open = islands[0].ranking.size() < FOUNDERS || unit() * (stall + 200) >= 0.75 * stall;
    int island = is_first_release ? turns++ % 4 : is_open ? 0 : 1 + below(3);
    auto &each = islands[island];
    int size = each.ranking.size(), grows = !island && !is_first_release;
    if (size < (grows ? FOUNDERS : each.size)) return {island, each.restarts, false, make_child(nullptr, nullptr)};
    int one = winner(grows ? min(size, FOUNDERS + stall / 10) : size), other = winner(size);
    return {island, each.restarts, true, make_child(&each.ranking[size - min(one, other)], &each.ranking[size - max(one, other)])};
  }
  void review(Island &each) {
    double lag = islands[0].best() - each.best();
    if (isnan(each.reviewed) || (0 <= lag && lag < 4 * (each.best() - each.reviewed))) {
      if (each.review_at && each.ranking.size()) each.reviewed = each.best();
      each.review_at = max(32.0 * each.size, 1.5 * each.children);
      return;
    }
    Island old = exchange(each, {{}, (int)min<double>(POPULATION, FOUNDERS / (1 - unit())), 0, 0, each.restarts + 1});
    for (auto &m : old.ranking) add(0, m), drop(m);
  }
  void draw() {
    if (--draw_in > 0) return;
    draw_in = draw_gap = min(2 * draw_gap, 50);
    int reach = islands[0].children >= 1000, first = 0, end = peers.size();
    if (is_sheltered()) first = (me / GROUP - reach) * GROUP, end = min(end, (me / GROUP + 1 + reach) * GROUP);
    Peer &other = peers[first + below(end - first)];
    auto &offered = is_sheltered() ? other.islands[0].ranking : other.shelf;
    if (offered.empty() || (is_sheltered() && !other.is_sheltered())) return;
    if (offered.back().fitness > islands[0].best() && add_migrant(offered.back())) draw_in = draw_gap = 4;
  }
  void exchange_and_draw() {
    int at = below(3);
    auto &one = islands[at].ranking, &other = islands[(at + 1 + below(2)) % 3].ranking;
    auto i = one.end() - winner(one.size()), j = other.end() - winner(other.size());
    Member x = *i, y = *j;
    one.erase(i), other.erase(j), one.insert(place(one, y.fitness), y), other.insert(place(other, x.fitness), x);
    if (auto &offered = peers[below(peers.size())].shelf; offered.size()) add_migrant(offered[below(offered.size())]);
  }
  void add_result(const Job &job) {
    int island = job.is_bred && job.restarts != islands[job.island].restarts ? 0 : job.island;
    add(island, job.child);
    if (is_first_release) return ++made % 50 ? void() : exchange_and_draw();
    if (auto &each = islands[island]; ++each.children >= each.review_at && island) review(each);
    draw();
  }
};

// ---- The ring, as in model.py
priority_queue<double, vector<double>, greater<>> leaders;

void deliver(const Member &m) {
  int count = peers.size();
  Peer &owner = peers[m.id % count];
  if (any_of(owner.shelf.begin(), owner.shelf.end(), [&](auto &each) { return each.id == m.id; })) return;
  leaders.push(m.fitness);
  if (leaders.size() > LEADERS) leaders.pop();
  if (!owner.is_sheltered()) owner.add_migrant(m);
  for (int copy = 0; copy < min(3, count); copy++) {
    auto &shelf = peers[(owner.me + copy) % count].shelf;
    shelf.insert(place(shelf, m.fitness), m), hold(m);
    if (shelf.size() > 3) drop(shelf[0]), shelf.erase(shelf.begin());
  }
}

// Arguments: the policy, the problem, the seed of its instance, that of the search, the peers and the evaluations.
// Prints each new least loss after the number of evaluations that it took.
int main(int, char **given) {
  is_first_release = given[1] == "0.2.0"s, has_groups = given[1] == "today"s;
  state = stol(given[3]), state = bits64(), make_problem(given[2]);
  state = stol(given[4]) + (1L << 40), state = bits64();
  long count = stol(given[5]), ticks = stol(given[6]) / count;
  peers.resize(count);
  for (int at = 0; at < count; at++) {
    peers[at].me = at;
    for (int island = 1; island < 4 && !is_first_release; island++) peers[at].islands[island].size = FOUNDERS;
  }
  vector<vector<Job>> queue(AHEAD, vector<Job>(count));
  vector<Member> sent;
  double least = INFINITY;
  for (long tick = 2 - AHEAD; tick <= ticks; tick++) {
    for (auto &peer : peers) queue[(tick + AHEAD - 1) % AHEAD][peer.me] = peer.plan();
    if (tick < 1) continue;
    for (auto &m : exchange(sent, {})) deliver(m), drop(m);
    for (auto &peer : peers) {
      Job &job = queue[tick % AHEAD][peer.me];
      peer.add_result(job);
      if (-job.child.fitness < least) printf("%ld %.17g\n", tick * count, least = -job.child.fitness);
      if (count > 1 && (leaders.size() < LEADERS || job.child.fitness > leaders.top())) sent.push_back(job.child);
      else drop(job.child);
    }
  }
}
