# Failed CUDA kernels

## The problem

CUDA's manual says that after an illegal address or a device-side assertion, every later call of the process fails. An error that is raised replaces the worker. One that the function catches did not, nor did `Infeasible`, nor a kernel that fails after the function has returned.

We built the fix against a stand-in for the driver, `tests/optimize/fixtures/libcuda.c`, and then ran the old and the new code on one H200, with PyTorch 2.11 and CuPy 14.
Each case is one `minimize` of 30 evaluations with `gpus=0.5`, in which a quarter of the points launch a bad kernel. PyTorch's reads past the end of a tensor, and CuPy's writes to address 8.

| The function | Before | Now |
|---|---|---|
| Raises `Infeasible` (PyTorch; CuPy) | 15 and 19 of 23 sound points were called infeasible, with no warning | None |
| Returns a penalty within a batch (PyTorch) | 17 of 23 sound points got it, with no warning | None |
| Returns a penalty (PyTorch), also from another thread or for an earlier kernel that fails late (CuPy) | The search ended with "the peer's fitness function differs" | Every sound point has its score |
| Raises, in a program with other threads (PyTorch) | `minimize` repeated the failure in the caller, to see whether the fork was to blame. The caller lost its GPU | The caller keeps it |

## Options

| | Verdict |
|---|---|
| Say in the manual that errors must not be caught | As it was. A late failure needs no `except` in the culprit, and penalties for running out of memory are a common habit |
| A new process for each evaluation that uses CUDA | Each would pay for a context, and for loading its data onto the device |
| Ask PyTorch, CuPy or JAX | A case for each library, and none for the next |
| `cuCtxSynchronize` in the worker's main thread, on a machine with `/dev/nvidiactl` | The first patch. It misses a context that only another thread uses, and it waited outside the timeout |
| `cuStreamQuery`, which does not wait | It misses a kernel that fails late |
| Wait for the thread's context and for each active primary context, within the job's timeout | Chosen |

The driver is found with `RTLD_NOLOAD`, so evoring never loads it. A look that finds nothing took 31 µs, so a worker looks at most every 20 ms. To start CUDA and make a context took 340 ms.

**An answer that we have not foreseen should cost time, and no score.** So any error counts as a failure, and costs a new worker. The exceptions are an error from `cuDeviceGetCount` and `CUDA_ERROR_NOT_INITIALIZED`, which mean that CUDA has not been started, or only before a fork.

A batch with a failed kernel is in doubt, since a function that loops over it gives the penalty to all later points. Its jobs are done again in parts.

## What the stand-in showed that reading had not

With the workers mended, the penalty case still raised. `minimize` ends by scoring a sample in a caller that has other threads, the worst score first. That is the culprit, so the caller's CUDA failed, and the next sample "differed".
The check now stops there, and says that the program needs a restart. To spare the caller, the history would have to say which rows had a failed kernel. That is not built.

## The driver's answers

| | `cuDeviceGetCount` | The primary context | `cuCtxSynchronize` | The whole check |
|---|---|---|---|---|
| Loaded, and not started | 3 | | 3 | 0.8 µs |
| Started | 0 | Not active | 201 | 1.7 µs |
| Used | 0 | Active | 0; in another thread 201 | 7 µs |
| In a fork after that | 3 | | 3 | 1 µs |
| After a failed kernel | 0 | Active, and can be retained | 700; **in another thread 201** | 3 µs |

So the first patch would have missed a failure in another thread. The stand-in was wrong in two codes, and now gives these.

## The other cases

| Case | Outcome |
|---|---|
| Four workers share the card (PyTorch; JAX without preallocation) | Each has its own slot and device 0, and every score is there |
| A kernel outlasts `timeout_s` | Only those evaluations fail. No memory of the card stayed in use |
| The caller has used PyTorch, CuPy or JAX, or has only asked `torch.cuda.is_available()` | The function fails in a fork, or with JAX crashes. `minimize` moves it to new processes, and no evaluation is lost. That took 9 to 17 s with eight searches on 16 cores |
| The same, and the function uses a tensor that the caller holds on the card | The same |
| The same, and the function turns every error into a penalty | `minimize` raises, and names the fork |
| The same, and the function uses no GPU | It runs in forks, and no worker is replaced |
| `evoring run`, with a constructor that puts a tensor on the card | It finishes, with no failure |

Several cards, MIG, PyCUDA's own contexts and other makers' GPUs are untried.
