# Search files and run files

## Where a problem's module and data are

A search file says `factory = "mine:Problem"` and `data = "logs/"`. Users mean "beside this file", but peers are
started from other folders and on other machines. We weighed three ways:

| Way | Against it |
|---|---|
| Count from the working directory | A resume from another folder, or under systemd, finds nothing. |
| Make paths absolute at `init` | We cannot know which of a user's options are paths, and machines may keep the project elsewhere. |
| Record one folder, and run the problem in it | The folder must be left out when peers compare their settings. |

We chose the third: `problem.directory`. It is stored relative to the run file where it lies at or below that file's
folder, so a project can be copied whole. Finding the wrong data this way is caught by the problem's identity, and not
by its path.

## Naming a mistake

msgspec says where a file is wrong, and not what would be right. We keep it as the only judge, and explain its verdict
afterwards by following its path through the types, so the explanation can never accept or refuse anything itself, and
a correct file does not import it. It finds the nearest key, a key that belongs to another section, the nearest word
and the nearest number in range: `evaluations = 1e6` is answered with `1000000`.

The first version quoted the wrong value in full, which would have printed a secret that had been put in a list. Lists
and tables are now only named.

## Start-up time

Commands are imported when called. `import aiohttp` alone took 191 ms here, more than a whole `evoring best` does now
(158 ms), of which importing cyclopts is 43 ms. `evoring peer` pays those 43 ms too, and imports neither rich nor
numpy. A second argument parser for it would save at most that much of a 2 s target, so we kept one.
tests/cli/test_app.py checks the imports, since a test of the time would fail on a busy machine.
