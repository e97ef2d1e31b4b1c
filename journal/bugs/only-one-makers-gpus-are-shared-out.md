# Every evaluator got all of Intel's GPUs if CUDA's variable was set too

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** With all three makers' variables set, both evaluators kept `ZE_AFFINITY_MASK=0,1`.

**Cause.** Only the first variable that was set was narrowed.

**Fix.** Intel's and HIP's are narrowed too. This was tested with variables, and no GPU.

**Test.** `test_every_makers_variable_is_narrowed_but_the_list_that_others_count_in` in `tests/host/test_platforms.py`.

**Cost.** None.

**Rejected.** Narrowing `ROCR_VISIBLE_DEVICES` as well. HIP reads CUDA's variable as places in that list, so the second evaluator would see no device.
