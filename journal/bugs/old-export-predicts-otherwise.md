# An export of 0.3.0 predicted otherwise

The rules for reading flight logs changed, and run files of earlier releases were given `reader = 1` so that they keep the old ones. Exports were forgotten, and still had format 3, so an old one could not be told from a new one.
With the pitch at 0 for 40 rows, `predict` gave 836 predictions where 0.3.0 gave 888, and others moved by up to 0.017.

Exports now have format 4, and both kinds of file pass through `upgrade_options`. `tests/stored/test_exports.py` shows it.

The same check found that the networks which `export` trains for the average ignored a subclass's limit on inputs. A subclass with its own `random`, `breed` or `evaluate` now gets an average of its leaders alone.
