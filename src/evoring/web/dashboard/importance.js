// Which parameters matter: permutation importance in a forest of extremely randomised trees, fitted to the ranks.
//
// Each tree is judged on the results that it was not fitted to. A parameter's importance is how much the squared error
// grows there when it takes another result's value. For independent parameters and a perfect fit, that is in proportion
// to Sobol's total index. See journal/explaining-a-search.md.

const TREES = 32;
const HELD_OUT = 0.3;
const LEAF_ROWS = 4;
const SPLITS_TRIED = 32;
const LEAST_RESULTS = 30;

// The same sample gives the same figures.
function seededRandom(state = 1) {
  return () => (state = (state * 48271) % 2147483647) / 2147483647;
}

// From 0 to 1. Ties share the mean of their ranks.
function ranksOf(values) {
  const places = Map.groupBy(values.toSorted((one, other) => one - other).entries(), ([, value]) => value);
  return Float64Array.from(values, (value) => (places.get(value)[0][0] + places.get(value).at(-1)[0]) / 2 / values.length);
}

// A result that lacks the parameter borrows a value at random, or its absence would take the credit of the choice above it.
function featureOf({ values, isChoice }, pick) {
  const codes = new Map(isChoice ? distinct(values).map((value, code) => [value, code]) : []);
  const known = values.filter((value) => value !== undefined);
  return { isChoice: Boolean(isChoice), values: new Float64Array(values.map((value = pick(known)) => (isChoice ? codes.get(value) : value))) };
}

const goesLeft = ({ isChoice, values }, row, cut) => (isChoice ? values[row] === cut : values[row] <= cut);

function growTree(rows, features, targets, pick) {
  const total = rows.reduce((sum, row) => sum + targets[row], 0);
  const node = { mean: total / rows.length, feature: null, cut: 0, left: null, right: null };
  for (let tries = rows.length > LEAF_ROWS ? SPLITS_TRIED : 0, most = 1e-12; tries > 0; tries--) {
    const feature = pick(features);
    const cut = feature.values[pick(rows)];
    let [size, sum] = [0, 0];
    for (const row of rows) if (goesLeft(feature, row, cut)) (size++, (sum += targets[row]));
    const gain = size < rows.length ? (sum - size * node.mean) ** 2 / (size * (rows.length - size)) : 0;
    if (gain > most) [most, node.feature, node.cut] = [gain, feature, cut];
  }
  const side = (isLeft) => growTree(rows.filter((row) => goesLeft(node.feature, row, node.cut) === isLeft), features, targets, pick);
  return node.feature ? Object.assign(node, { left: side(true), right: side(false) }) : node;
}

// `rowFor` says whose value each feature takes.
function predict(node, rowFor) {
  while (node.feature) node = goesLeft(node.feature, rowFor(node.feature), node.cut) ? node.left : node.right;
  return node.mean;
}

// Gives each parameter's share, and the share of the ranks' variance that the forest explains in held-out results.
function importances(parameters, scores) {
  const random = seededRandom();
  const pick = (list) => list[Math.floor(random() * list.length)];
  const [targets, features] = [ranksOf(scores), parameters.map((each) => featureOf(each, pick))];
  const [losses, guesses] = [new Map(features.map((each) => [each, 0])), scores.map(() => [])];
  for (let grown = 0; grown < TREES; grown++) {
    const { fitted = [], held = [] } = Object.groupBy(scores.keys(), () => (random() < HELD_OUT ? "held" : "fitted"));
    const tree = growTree(fitted, features, targets, pick);
    for (const row of held) {
      const [used, other] = [new Set(), pick(held)];
      const guess = predict(tree, (feature) => (used.add(feature), row));
      guesses[row].push(guess);
      for (const shuffled of used) {
        const blind = predict(tree, (feature) => (feature === shuffled ? other : row));
        losses.set(shuffled, losses.get(shuffled) + (blind - targets[row]) ** 2 - (guess - targets[row]) ** 2);
      }
    }
  }
  const mean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;
  const [centre, gains] = [mean(targets), [...losses.values()].map((loss) => Math.max(0, loss))];
  const error = mean(guesses.flatMap((each, row) => (each.length ? (mean(each) - targets[row]) ** 2 : [])));
  const total = mean(gains) * gains.length;
  return {
    shares: gains.map((gain) => gain / (total || 1)),
    explained: total ? 1 - error / mean(targets.map((target) => (target - centre) ** 2)) : 0,
  };
}
