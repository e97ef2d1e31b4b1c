# A native kernel for the pitch problem

## The problem

A ring that searches for pitch networks spends nearly all of its CPU time in `evaluate`. In numpy that reached 7 to 17 GFLOP/s on a core whose peak is 175: a
step of a small recurrent network is hundreds of calls on arrays of a few thousand numbers. It was not deterministic either. Between AVX-512 and AVX2, a long
training amplified the rounding of BLAS and of `tanh`, and ended at a fitness that differed by up to 0.03.
