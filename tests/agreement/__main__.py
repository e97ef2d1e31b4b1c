"""Enumerates every scene, or those that are named, and exits 1 if one has a breach.

python -m tests.agreement [--jobs 4] [SCENE...]
"""

import argparse
import gc
import multiprocessing
import sys
import time

from tests.agreement import choice, founding, generations, scenes
from tests.agreement.model import Model
from tests.agreement.search import explore

SCENES = scenes.SHORT | scenes.LONG | scenes.FOUNDING_SHORT | scenes.FOUNDING_LONG
SCENES |= scenes.CHOICE_SHORT | scenes.CHOICE_LONG | scenes.GENERATIONS_SHORT | scenes.GENERATIONS_LONG


def check(name: str) -> bool:
    gc.disable()  # nothing is garbage until the process ends
    began, scene = time.process_time(), SCENES[name]
    if isinstance(scene, founding.Scene):
        outcome, _ = founding.Model(scene).explore()
    elif isinstance(scene, choice.Scene):
        outcome, _ = choice.explore(scene)
    elif isinstance(scene, generations.Scene):
        outcome, _ = generations.Model(scene).explore()
    else:
        outcome = explore(Model(scene))
    summary = f"{name}: {outcome.states:,} states, {time.process_time() - began:.0f} s"
    print(summary, *outcome.trace, sep="\n    ", flush=True)
    return not outcome.breach


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("scenes", nargs="*", metavar="SCENE")
    arguments = parser.parse_args()
    if unknown := set(arguments.scenes) - SCENES.keys():
        parser.error(f"there is no scene {unknown.pop()!r}; these are: {'; '.join(SCENES)}")
    with multiprocessing.Pool(arguments.jobs, maxtasksperchild=1) as pool:
        sys.exit(0 if all(pool.map(check, arguments.scenes or list(SCENES), chunksize=1)) else 1)
