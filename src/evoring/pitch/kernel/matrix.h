/* Matrix products, where training spends most of its time, and transposition.
 *
 * A product is made in tiles whose sums stay in registers. Each sum runs in the order of its terms, so the shape of
 * a tile changes only the speed.
 */
#define TILE_ROWS (LANES == 16 ? 8 : 6) /* of two registers each */

/* c[row][column] = the sum over k of a[row][k] * b[k][column]. Each stride is in floats. */
typedef struct {
    int64_t rows, depth;
    const float *a;
    int64_t a_stride;
    const float *b;
    float *c;
    int64_t c_stride;
    bool adds; /* to what c holds */
} Product;

/* b's rows are BATCH apart. So are a's, unless it `is_transposed`: then it is a[k][row], with `a_stride`. */
INLINE void tile(int rows, int vectors, bool is_transposed, Product p) {
    Vector sums[TILE_ROWS][2];
    UNROLLED EACH(row, rows) UNROLLED EACH(v, vectors) sums[row][v] = all(0);
    if (p.adds) {
        UNROLLED EACH(row, rows) UNROLLED EACH(v, vectors) sums[row][v] = AT(p.c + row * p.c_stride + v * LANES);
    }
    _Pragma("GCC unroll 1") EACH(k, p.depth) {
        UNROLLED EACH(row, rows) {
            Vector factor = all(is_transposed ? p.a[k * p.a_stride + row] : p.a[row * BATCH + k]);
            UNROLLED EACH(v, vectors) sums[row][v] = fused(factor, AT(p.b + k * BATCH + v * LANES), sums[row][v]);
        }
    }
    UNROLLED EACH(row, rows) UNROLLED EACH(v, vectors) AT(p.c + row * p.c_stride + v * LANES) = sums[row][v];
}

INLINE void tiles(int vectors, int64_t columns, bool is_transposed, Product p) {
    while (p.rows) {
        int64_t rows = least(p.rows, TILE_ROWS);
        for (int64_t column = 0; column < columns; column += vectors * LANES) {
            Product part = p;
            part.b += column, part.c += column;
            UNROLLED for (int size = TILE_ROWS; size; size--) /* so that each size has code of its own */
                if (rows == size) tile(size, vectors, is_transposed, part);
        }
        p.rows -= rows, p.a += is_transposed ? rows : rows * BATCH, p.c += rows * p.c_stride;
    }
}

/* Passes rows of signals through weights[source][row], which have `stride`. */
static void apply(int64_t rows, int64_t sources, const float *weights, int64_t stride, const float *signals, float *out,
                  bool adds) {
    tiles(2, BATCH, true, (Product){rows, sources, weights, stride, signals, out, BATCH, adds});
}

/* Adds to sums[row][column] the products of rows of signals with `turned`, which is [window][column]. */
static void correlate(int64_t rows, int64_t columns, const float *signals, const float *turned, float *sums,
                      int64_t stride) {
    Product product = {rows, BATCH, signals, BATCH, turned, sums, stride, true};
    if (columns >= 2 * LANES) tiles(2, columns, false, product);
    else tiles(1, columns, false, product);
}

#define KEPT(lane, span) (lane & span ? LANES + lane - span : lane)
#define GIVEN(lane, span) (lane & span ? LANES + lane : lane + span)
#define EXCHANGE(x, span) /* the corners of each square of 2 * span */ \
    UNROLLED EACH(i, LANES) if (!(i & span)) { \
        Vector upper = x[i], lower = x[i + span]; \
        x[i] = __builtin_shufflevector(upper, lower, EACH_LANE(KEPT, span)); \
        x[i + span] = __builtin_shufflevector(upper, lower, EACH_LANE(GIVEN, span)); \
    }

/* Both sizes are multiples of BLOCK. */
INLINE void transpose(int64_t rows, int64_t columns, const float *from, int64_t from_stride, float *to,
                      int64_t to_stride) {
    EACH_VECTOR(row, rows)
        EACH_VECTOR(column, columns) {
            Vector x[LANES];
            UNROLLED EACH(i, LANES) x[i] = AT(from + (row + i) * from_stride + column);
#if LANES > 8
            EXCHANGE(x, 8)
#endif
#if LANES > 4
            EXCHANGE(x, 4)
#endif
            EXCHANGE(x, 2)
            EXCHANGE(x, 1)
            UNROLLED EACH(i, LANES) AT(to + (column + i) * to_stride + row) = x[i];
        }
}

/* Makes the `turned` of `correlate` from the next rows of signals, of which `left` remain. Returns how many it took. */
static int64_t turn(int64_t left, const float *signals, float turned[BATCH * BATCH]) {
    transpose(least(left, BATCH), BATCH, signals, BATCH, turned, BATCH);
    return least(left, BATCH);
}
