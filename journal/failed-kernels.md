# Failed CUDA kernels

## The problem

CUDA's manual says that after an illegal address or a device-side assertion, every later call of the process fails. An error that is raised replaces the worker. One that the function catches did not, nor did `Infeasible`, nor a kernel that fails after the function has returned.

**No real GPU has been tried.** Every request for an H200 got none. All figures here are from `tests/optimize/fixtures/libcuda.c`, which does what we take the driver to do. So they show what evoring does with such a driver, and nothing about the driver.

With 30 evaluations on two workers, of which about a fifth launch a bad kernel:

| The function | Before | Now |
|---|---|---|
| Raises `Infeasible` | 17 of 23 sound points were called infeasible, with no warning | None |
| Returns a penalty, alone or in a batch, or its kernel fails late | The search ended with "the peer's fitness function differs" | Every sound point has its score |
| Raises, in a program with other threads | `minimize` repeated the failure in the caller, to see whether the fork was to blame. The caller lost its GPU | The caller keeps it |

## Options

| | Verdict |
|---|---|
| Say in the manual that errors must not be caught | As it was. A late failure needs no `except` in the culprit, and penalties for running out of memory are a common habit |
| A new process for each evaluation that uses CUDA | Each would pay for a context, and for loading its data onto the device |
| Ask PyTorch, CuPy or JAX | A case for each library, and none for the next |
| `cuCtxSynchronize` in the worker's main thread, on a machine with `/dev/nvidiactl` | The first patch. It misses a context that only another thread uses, and it waited outside the timeout |
| `cuStreamQuery`, which does not wait | It misses a kernel that fails late |
| Wait for the thread's context and for each active primary context, within the job's timeout | Chosen |

The driver is found with `RTLD_NOLOAD`, so evoring never loads it. A look that finds nothing took 63 µs, so a worker looks at most every 20 ms, which is less than it takes to make a context.

**A wrong guess should cost time, and no score.** So any error counts as a failure, and costs a new worker. The exceptions are an error from `cuDeviceGetCount` and `CUDA_ERROR_NOT_INITIALIZED`, which mean that CUDA has not been started, or only before a fork.

A batch with a failed kernel is in doubt, since a function that loops over it gives the penalty to all later points. Its jobs are done again in parts.

## What the stand-in showed that reading had not

With the workers mended, the penalty case still raised. `minimize` ends by scoring a sample in a caller that has other threads, the worst score first. That is the culprit, so the caller's CUDA failed, and the next sample "differed".
The check now stops there, and says that the program needs a restart. To spare the caller, the history would have to say which rows had a failed kernel. That is not built.

## To try on a real GPU

- The driver's codes after a failure, in the thread that launched the kernel and in another, and in a fork.
- Two workers on one card, and a timeout inside a kernel.
- `minimize` after PyTorch, CuPy or JAX has used CUDA in the caller.
