# A template, and `up`, sent secrets to other machines

**Found by** two models that tested the clients and the operator's commands.

**How it showed.** Under `minimize` with `listen`, a template's `.env`, `credentials.json`, ignored file and file of mode 0600 reached the joiner and the backup. `up` copied an ignored private module into each host's packages, and the logins in a folder of inputs. An ignored old output was also copied for each evaluation, and scored.

**Cause.** Each sender had rules of its own. The template was pickled with the function, which the snapshot takes for one file.

**Fix.** [One function](../what-leaves-a-machine.md) chooses for all. It also looks into zip and tar files, at the names and the first 64 KB of each member.

**What failed.** A template outside the working folder was first judged as if it lay inside, like a module from elsewhere. The `ignore` that the refusal advised then did not reach it, which the test showed by following the advice.

A second model found three more holes in the packages. Two private modules outvoted a package's one open module, so `__init__.py` is now the yardstick. A package that pip had installed from beside the project was sent whole. Linked folders and hidden files were dropped unnamed, and now follow the snapshot's rules.

**Test.** `tests/host/test_outgoing.py` plants twelve kinds of secret for each sender.

**Cost.** `up` reads each input of up to 256 MB once more. Inputs with such a file are refused.
