# Who used a file

This revises [the first answer](real-folder.md#who-used-a-file).

## The problem

inotify shows that a file in the project was read or written, but not by whom. The first answer excused a use by the file's suffix, by its not having recurred three times, or by the lack of a second writer.
Each excuse let [wrong scores](bugs/real-folder-misses-some-changes.md) through. The worst needed no action of the user: 58 of 60 scores came through a `sim.out` that native code shared.

## The options

| Option | Why not, or why |
|---|---|
| Put every use down to the problem | Reading an edited README would repeat every running training. This is now the fallback, except for notes, code and logs |
| `ptrace`, or seccomp's notices | They would show a program's failed looks too. But they stop it at each system call, and break debuggers or setuid programs. Not built |
| See whether the reads go on while no evaluation runs | That shows another reader, and not that the problem is none. Not built |
| **fanotify beside inotify** | An unprivileged listener is told its own process id. That settles the question for a problem that starts no program and connects to no server |

fanotify cannot replace inotify, since it merges a file's events, which loses their order.

## What was built

- **An evaluator's own read always counts,** whatever the file is called. If it has no programs and no [means to connect](bugs/one-observation-excuses-for-good.md), another process's read does not. The search for clashes between writers is gone.
- **A file that every evaluation so far may have read is an input,** from the first one on. One evaluation without it ends that.
- **A removed file counts** if the problem's Python looked for it or listed its subfolder with no pattern that rules it out. It also counts if, during a turn, a process that may be the problem's listed its folder and read its kind there. Every Python lists the folders that hold code, so those listings count only if the audit hook shows them.
- **A name that a call has done without is remembered.** If the file appears and is used, it must be shown to be the problem's: by a write that Python or fanotify shows, by a call that misses it and meets its writing before any score has counted, or by a repeat that writes it again.
- **A log is a file to which an evaluation appended while nothing read it,** whatever its suffix. A later read costs turns, and holds nothing.

## What is still a guess

With programs, a read of a README passes for the user's unless every evaluation has read it, and so does a read of a module if the last evaluation read none, and this one starts no Python with `-E`, `-I` or `-S`. A name that only a program looks for makes no event.
[Isolation](isolation.md) has since closed the last two. Counting every read of a module would hold a run whose user is editing its code. Counting every read of a new file would hold one whose user is watching a plot.

A sought file that is added during the first evaluation passes for a cache, and has a test there too. During a slow evaluation, a read of a `*.log` or other text to which Python only appends passes for the user's, since `tail` would otherwise repeat every training.
A helper that native code reaches through shared memory or a pipe is not noticed, nor is a module that a lasting program reads between two calls. That file has a test of each.

## What it costs

The worker's own time for each evaluation, from `tests/host/bench_evaluator.py`. One run of each, on a busy machine.

| Case | Before | After |
|---|---|---|
| Quick, in batches | 90 µs | 122 µs |
| Quick, singly | 123 µs | 152 µs |
| After 50 ms, with cold caches | 671 µs | 790 µs |
