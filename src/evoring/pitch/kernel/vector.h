/* Arithmetic that gives the same bits on every instruction set.
 *
 * Only correctly rounded operations are used, each fused multiply-add is written out, and the build forbids the
 * compiler to fuse others. A lane holds one window or one weight, so no sum depends on how wide a register is.
 */
#include <stdbool.h>
#include <stdint.h>

#define BATCH 32 /* windows that go through a network together; a row of signals has one value for each */
#define BLOCK 16 /* the widest register, in floats; rows of weights are padded to it */

#if defined(__AVX512F__)
#define LANES 16
#define EACH_LANE(f, s) FOUR(f, s, 0), FOUR(f, s, 4), FOUR(f, s, 8), FOUR(f, s, 12)
#elif defined(__AVX2__)
#define LANES 8
#define EACH_LANE(f, s) FOUR(f, s, 0), FOUR(f, s, 4)
#else
#define LANES 4
#define EACH_LANE(f, s) FOUR(f, s, 0)
#endif
#define FOUR(f, s, j) f(j, s), f((j + 1), s), f((j + 2), s), f((j + 3), s)

/* The product is built by clang. GCC builds it for its sanitizers, where only the time to compile counts. */
#if defined(__clang__)
#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("clang loop unroll(full)")
#else
#define INLINE static inline
#define UNROLLED
#endif

#define EACH(i, count) for (int64_t i = 0; i < (count); i++)
#define EACH_VECTOR(i, count) for (int64_t i = 0; i < (count); i += LANES)
#define AT(address) (*(Vector *)(address))

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Signed __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef uint32_t Bits __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

INLINE int64_t padded(int64_t count) { return (count + BLOCK - 1) / BLOCK * BLOCK; }
INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE Vector all(float value) { return value - (Vector){0}; }
INLINE void clear(float *values, int64_t count) { __builtin_memset(values, 0, count * sizeof(float)); }
INLINE Vector pick(Signed mask, Vector yes, Vector no) { return (Vector)((mask & (Signed)yes) | (~mask & (Signed)no)); }

INLINE Vector clamp(Vector x, float limit) {
    x = pick(x > limit, all(limit), x);
    return pick(x < -limit, all(-limit), x);
}

#if defined(__x86_64__) && !defined(__FMA__)
typedef double Wide __attribute__((vector_size(8 * LANES)));
typedef int64_t WideBits __attribute__((vector_size(8 * LANES)));
#define WIDE(x) __builtin_convertvector(x, Wide)

/* Rounding the sum to odd keeps enough of what was lost for a second rounding to come out right. */
static __attribute__((noinline)) Vector rounded_with_care(Vector a, Vector b, Vector c) {
    Wide product = WIDE(a) * WIDE(b), sum = product + WIDE(c), part = sum - product;
    Wide lost = (product - (sum - part)) + (WIDE(c) - part);
    WideBits inexact = (lost < 0) | (lost > 0), too_large = inexact & ((lost < 0) ^ (sum < 0));
    return __builtin_convertvector((Wide)(((WideBits)sum + too_large) | (inexact & 1)), Vector);
}

/* a * b + c, rounded once. The product is exact in double precision. Rounding the sum twice can go wrong only if the
 * first result lies halfway between two floats, and then its last 28 bits are zero. */
static inline Vector fused(Vector a, Vector b, Vector c) {
    Wide sum = WIDE(a) * WIDE(b) + WIDE(c);
    Vector rounded = __builtin_convertvector(sum, Vector);
    Signed is_doubtful = (__builtin_convertvector((WideBits)sum, Bits) << 4 == 0) & (a != 0) & (b != 0);
    return __builtin_ia32_movmskps((Vector)is_doubtful) ? rounded_with_care(a, b, c) : rounded;
}
#elif defined(__clang__)
INLINE Vector fused(Vector a, Vector b, Vector c) { return __builtin_elementwise_fma(a, b, c); }
#else
INLINE Vector fused(Vector a, Vector b, Vector c) {
    EACH(lane, LANES) c[lane] = __builtin_fmaf(a[lane], b[lane], c[lane]);
    return c;
}
#endif

INLINE Vector root(Vector x) {
    UNROLLED EACH(lane, LANES) x[lane] = __builtin_sqrtf(x[lane]);
    return x;
}

#define ROUNDER 0x1.8p23f /* adding it leaves the nearest whole number in the low bits */
#define LOG2_E 1.44269504f

/* 2 to the power of x, to 2 parts in 10 million. The polynomial is a least-squares fit between -1/2 and 1/2. */
INLINE Vector power_of_two(Vector x) {
    x = clamp(x, 30);
    Vector whole = x + ROUNDER, f = x - (whole - ROUNDER);
    Vector sum =
        fused(f, fused(f, fused(f, all(0.00132186725f), all(0.00967169794f)), all(0.0555089295f)), all(0.24022238f));
    return (Vector)((Bits)fused(f, fused(f, sum, all(0.693146856f)), all(1)) + ((Bits)whole << 23));
}

INLINE Vector sigmoid(Vector x) { return 1 / (1 + power_of_two(x * -LOG2_E)); }
INLINE Vector tangent(Vector x) { return 2 / (1 + power_of_two(x * (-2 * LOG2_E))) - 1; }

/* Adds up a power of two of values as a tree, in place. */
INLINE float total(float *values, int count) {
    UNROLLED for (int half = count / 2; half; half /= 2) EACH(i, half) values[i] += values[i + half];
    return values[0];
}

/* `count` is a multiple of BLOCK. */
static float sum_of_squares(const float *values, int64_t count) {
    float sums[BLOCK] = {0};
    for (const float *end = values + count; values < end; values += BLOCK)
        UNROLLED EACH_VECTOR(i, BLOCK) AT(sums + i) = fused(AT(values + i), AT(values + i), AT(sums + i));
    return total(sums, BLOCK);
}
