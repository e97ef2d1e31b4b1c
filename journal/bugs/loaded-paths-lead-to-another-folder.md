# A path from `__file__` leads to another folder than the evaluator's own

**Found by** a model that tested the snapshot.

**How it showed** An evaluation wrote `params.json`, and a helper read it beside its own source: 61 of 61 scores were those of the snapshot's old file. Threads that wrote beside the source shared their files between evaluators, and 57 of 88 scores were wrong.

**Cause** The problem was loaded in one copy of the project, and each fork moved to another. The audit hook made a fork load for itself before it wrote in the first copy. That missed reads, other threads and native code.

**Fix** A loaded problem never moves. Each slot loads it in its own copy, which has the project's real name and its own parents, and that slot's workers are forked there in turn. The detection is deleted. [The options and the price](../snapshot.md#one-load-for-each-slot).

**Test** `tests/host/test_working_folder.py::test_every_path_to_the_project_leads_to_the_working_folder`
