"""One function and space: `python model.py` searches on this machine, and search.toml on any number."""

import evoring

space = {"x": evoring.Float(-10, 10), "n": evoring.Int(0, 50), "kind": evoring.Choice(["a", "b", "c"])}


def loss(p):
    return (p["x"] - 2) ** 2 + abs(p["n"] - 7) + (p["kind"] != "b")


if __name__ == "__main__":
    search = evoring.minimize(loss, space, evaluations=1000)
    print(search.best.fitness, search.best.structure)
