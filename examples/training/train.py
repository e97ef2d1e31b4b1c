"""Trains small neural networks, with checkpoints and pruning. Needs `pip install scikit-learn`.

`python train.py` searches on this machine, and search.toml on any number.
"""

import joblib
from sklearn import datasets, model_selection, neural_network

import evoring

EPOCHS = 60
X, y = datasets.load_digits(return_X_y=True)
X, X_valid, y, y_valid = model_selection.train_test_split(X / 16, y, test_size=0.4, random_state=0)

space = {
    "hidden_layer_sizes": evoring.List(evoring.Int(16, 256, log=True), 1, 3),
    "activation": evoring.Choice(["relu", "tanh", "logistic"]),
    "learning_rate_init": evoring.Float(1e-5, 1e-1, log=True),
    "alpha": evoring.Float(1e-6, 1.0, log=True),
    "batch_size": evoring.Int(16, 256, log=True),
}


def error(params):
    trial = evoring.trial()
    saved, draft = trial.dir / "model", trial.dir / "draft"
    model, done = joblib.load(saved) if saved.exists() else (neural_network.MLPClassifier(random_state=0, **params), 0)
    for epoch in range(done + 1, EPOCHS + 1):
        model.partial_fit(X, y, classes=range(10))
        joblib.dump((model, epoch), draft)
        draft.replace(saved)  # so that a kill leaves a whole checkpoint
        trial.report(epoch, 1 - model.score(X_valid, y_valid))  # raises if it is pruned, or its machine must stop
    return 1 - model.score(X_valid, y_valid)


if __name__ == "__main__":
    search = evoring.minimize(error, space, evaluations=200, prune=True)
    print(search.best.fitness, search.best.structure)
