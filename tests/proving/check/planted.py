"""Plants a bug in the real peer code, and sees that the checker catches it in a scenario that passes without it."""

from evoring.proving.scenario import load
from evoring.proving.sim import simulate


class Bugs:
    """Decorates the functions that plant them. A scenario is one of those given, or else a built-in one."""

    def __init__(self, scenarios):
        self._scenarios = scenarios
        self._passed = set()
        self.planted = {}

    def __call__(self, verdict, scenario, evidence):
        def register(plant):
            assert plant.__name__ not in self.planted
            self.planted[plant.__name__] = (plant, verdict, scenario, evidence)
            return plant

        return register

    def assert_caught(self, name, patch):
        plant, verdict, where, evidence = self.planted[name]
        scenario = self._scenarios.get(where) or load(where)
        if where not in self._passed:
            assert not simulate(scenario).failure
            self._passed.add(where)
        plant(patch)
        run = simulate(scenario)
        assert not run.errors
        assert any(evidence in breach.message for breach in run.report[verdict].breaches), run.report
