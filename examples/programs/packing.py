"""A language model evolves a rule for packing items into bins. See docs/language-models.md.

It runs what the model writes, with your rights. Use a container, or an account that has nothing to lose.
"""

import json
import os
import re
import subprocess
import sys
import urllib.request

import evoring

FIRST = '''def priority(item, free):
    """An item goes into the bin with the highest priority. `free` is that bin's room; both are 1 to 100."""
    return free
'''
HARNESS = """
import random, resource, sys
resource.setrlimit(resource.RLIMIT_CPU, (5, 5))
random.seed(0)  # a score must repeat, even if the program draws numbers
items, bins, program = [random.randint(10, 70) for _ in range(int(sys.argv[1]))], [], {}
exec(sys.stdin.read(), program)
for item in items:
    if fits := [at for at, free in enumerate(bins) if free >= item]:
        bins[max(fits, key=lambda at: program["priority"](item, bins[at]))] -= item
    else:
        bins.append(100 - item)
print(f"\\n{sum(bins) / len(bins)}")
"""


class Packing:
    def __init__(self, cost_per_token=0.0, items=2000):
        self.cost_per_token, self.items = cost_per_token, items

    def random(self, rng):
        return FIRST

    def breed(self, parents, rng):
        island = evoring.island()
        shown = [*island.elites[:1], parents[0]]
        parts = [f"This rule wastes {each.fitness:.2f}% of the bins:\n```python\n{each.structure}```" for each in shown]
        parts += [f"An earlier try failed with: {each.error}" for each in island.failures[:1]]
        prompt = "\n\n".join([*parts, "Write a different Python function `priority(item, free)` that wastes less."])
        answer = ask(prompt, rng.getrandbits(31))
        text, tokens = answer["choices"][0]["message"]["content"] or "", answer["usage"]["total_tokens"]
        cost = tokens * self.cost_per_token
        if not (code := re.search(r"```(?:python)?\n(.*?)```", text, re.DOTALL)):
            raise evoring.Infeasible("the answer has no code", cost=cost)
        return evoring.Child(code[1], notes={"model": answer["model"], "prompt": prompt}, cost=cost)

    def evaluate(self, structure, parents):
        command = [sys.executable, "-I", "-c", HARNESS, str(self.items)]
        done = subprocess.run(command, input=structure, capture_output=True, text=True, env={}, check=False)
        if done.returncode:
            raise evoring.Infeasible(done.stderr.strip().rpartition("\n")[2] or "it ran for too long")
        return evoring.Result(float(done.stdout.split()[-1]), niche=[min(structure.count("\n") // 3, 7)])


def ask(prompt, seed):
    """An error 429 needs no handling here: evoring waits, and then calls `breed` again."""
    question = {"model": os.environ["OPENAI_MODEL"], "messages": [{"role": "user", "content": prompt}], "seed": seed}
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {os.environ.get('OPENAI_API_KEY', '')}"}
    address = f"{os.environ['OPENAI_BASE_URL']}/chat/completions"
    with urllib.request.urlopen(urllib.request.Request(address, json.dumps(question).encode(), headers)) as reply:
        return json.load(reply)
