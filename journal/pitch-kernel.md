# A native kernel for the pitch problem

## The problem

A ring that searches for pitch networks spends nearly all of its CPU time in `evaluate`. In numpy that reached 7 to 17 GFLOP/s on a core whose peak is about 200: a
step of a small recurrent network is hundreds of calls on arrays of a few thousand numbers. It was not deterministic either. Between AVX-512 and AVX2, a long
training amplified the rounding of BLAS and of `tanh`, and ended at a fitness that differed by up to 0.03.

[Earlier](pitch-training.md#the-profile) we had decided against a native module, since four times the steps gain about 1%. That is still so. What the
speed buys is more networks, and [an average that is trained afresh](overfitting.md#a-faster-trainer-overfits-sooner).

## The roofline

The core is an AMD EPYC with two fused multiply-adds of 512 bits a cycle: 64 operations, or 227 GFLOP/s as measured at best, and 175 on another day. AVX2 has
half of that, and 128 bits a quarter. A step takes 32 windows of 32 rows. For an LSTM of 34 units on 18 features, its matrix products need 38.5 MFLOP, so at least 170 µs.
The rest is small: five activations a unit, about 20,000 random numbers, and 7,300 weights for Adam. The signals that the backward pass needs take 0.9 MB, which just
fits the second-level cache, and it reads the newest first. So arithmetic is the limit, and not memory. The step takes 260 µs.

## The result

    taskset -c 0 python -m studies.pitch.trainer OLD_VENV/bin/python --logs LOGS --instruction-set avx2 --repeats 2

A whole `evaluate` on twelve PA-28 flights against 0.3.0, at the steps that 0.3.0 plans. The shapes are bred at random, and none was used in tuning. The figures are
CPU time, burnt, on a machine whose other cores were busy: the median (least to most). A share of the peak counts only the products that training cannot do without.

| Build | Shapes | Times as fast, at 2 s | Target | Share of the peak | The same, 32 units or more | Times as fast, at 0.02 s |
|---|---|---|---|---|---|---|
| AVX-512 | 12 | 9.0 (7.0 to 21.8) | 6 | 61% (33 to 65%) | 63 to 65% | 6.0 (4.1 to 17.2) |
| AVX2 | 12 | 5.0 (4.0 to 13.3) | 4 | 66% (48 to 75%) | 66 to 72% | 3.9 (3.2 to 8.1) |
| Portable, 128 bits with fused multiply-adds | 8 | 7.8 (5.0 to 12.6) | 1 | 62% (49 to 77%) | 75 to 77% | 6.9 (4.9 to 8.2) |

In each row numpy and OpenBLAS are held to the same width. At 128 bits they have no fused multiply-add, which flatters the last row; its times also beat 0.3.0's with AVX-512
on the one shape that both rows share (403 ms against 1,654). Small Elman layers stay below half of the peak, since cutting and disturbing a batch then costs as much as the products.
The shapes of 32 units or more were all GRUs or LSTMs. An Elman layer of 40, which we tuned on, reaches about half.

The three builds give the same bits, and so do GCC's builds, and Python 3.14 with numpy 2.6. A C program that trains, predicts and solves gave the same bits when it was built for ARM and run under QEMU.
ARM's speed was not measured.

A second check ran `4deb2801` against 0.3.0 on an AMD EPYC machine that ran nothing else, with AVX2 and 24 new shapes from three seeds. A whole `evaluate` was 8.0, 8.1 and 8.6 times as fast
in the median, and 4.9 times at least. The medians were 55 to 58% of the core's peak, and the least was 44%. Forcing AVX-512 ended the study there with an illegal instruction, so it now offers only the sets that the processor has.

## What each choice gains

Each row changes one thing, on six leaders of real searches with AVX-512. The builds took turns 25 times, and two copies of one build differ by 0.2%. A first try without
turns scattered by 12%, and showed nothing.

| Change | Time of a step | Kept |
|---|---|---|
| Separate multiplications and additions, which every processor has | +17% | No |
| Tiles of 4 rows, not 12 | +5% | No |
| Tiles of 8 rows, not 12 | -2% | Yes |
| The last tiles as they come, not of equal size | 0% | Yes |
| Rows of weights padded to 32, not 16 | +3% | No |
| A clamp in place of each activation (a bound, not a design) | -6% | |
| One batch for all steps (a bound) | -12%, and -22% for an Elman layer | |
| No optimiser (a bound) | -1% | |

We expected the tile that fills all registers to win, and a short last tile to wait for its own sums. Neither was so. The commit "Use tiles of 8 rows, and stop dealing rows out evenly,
which gained nothing" removes both. The three bounds add up to 19%, so little is left to gain outside the products.

A throwaway prototype had taken 490 µs for the step above, and its shortest evaluations were no faster than numpy's. It returned to Python for each step, transposed the weights
and the gradient in each, and left the readout to BLAS. Here one call makes all steps, the weights stay in the layout that the products read, and a bias is one more row of weights. We did not measure
these three apart.

## The same bits

Lanes hold windows, so no sum in a product crosses a register, and its width cannot matter. The activations are one polynomial and a true division. Four things outside the loops would have broken it:
numpy's normal numbers call libm, so the first weights are now uniform; the readout went through BLAS and LAPACK; `norm`, in the charge for inputs, is BLAS too; and `einsum`, in the scales, may fuse on ARM.
Generated flights still use libm, so their rows may differ in the last bit between machines.

An x86-64 processor without AVX2 has to imitate the fused multiply-add. Rounding every sum to odd in double precision was 92 times slower than AVX-512. Doing that only where the first rounding may
have landed halfway between two floats is 44 times slower, or about five times slower than 0.3.0 for the same steps. `cost_s = 2` then takes over a minute. We accepted that: the other way to equal bits costs everybody 17%.

## The build

| Option | Why not |
|---|---|
| The machine's compiler | Login nodes and containers often have none, or a very old one |
| The machine's compiler, or else a fetched one | Two ways to build, and a speed that depends on the machine |
| An extension module | It needs Python's headers, and a build for each Python |
| A compiler at run time, such as numba's | Every evaluator would load it |
| Libraries in git | Nobody can review them |
| **`ziglang` as a build requirement, and ctypes** | It is a download of 100 MB, also for those who never search for pitch. The three libraries compile in 3 s |

## What the sanitizers found

The first run found a real read beyond an array. Transposing a layer's weights reads whole blocks of 16 rows, and we had left room for that by the last layer's width. A wide layer before a narrow one reached further.
No result was wrong, since the rows that it read are never used, and so no comparison with the reference could have shown it. All arrays come from one block of memory, so the sanitizer saw it only because the gaps between them are poisoned.
