"""Tunes a scikit-learn model. Needs `pip install scikit-learn pandas`. Run again after Ctrl-C, it resumes."""

from sklearn import datasets, model_selection, svm

import evoring

X, y = datasets.load_digits(return_X_y=True)


def accuracy(params):
    return model_selection.cross_val_score(svm.SVC(C=params["C"], **params["kernel"]), X, y, cv=3).mean()


rbf = {"kernel": "rbf", "gamma": evoring.Float(1e-6, 1e-1, log=True)}
poly = {"kernel": "poly", "degree": evoring.Int(1, 5)}
space = {"C": evoring.Float(1e-3, 1e3, log=True), "kernel": evoring.Choice([rbf, poly])}
search = evoring.maximize(accuracy, space, evaluations=100)
print(search.best.fitness, search.best.structure)
print(search.dataframe().head().to_string())
