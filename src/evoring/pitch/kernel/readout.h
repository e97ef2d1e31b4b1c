/* Ridge regression for the readout. */

/* Adds the products of the readout's signals with themselves and with the wanted change to `equations`, which are
 * [readout][readout + 1]. A window counts from the time that `skipped` gives. `sums` is a square for all signals. */
static void add_products(const Network *net, const int64_t *skipped, int64_t count, float *sums, double *equations) {
    _Alignas(64) float turned[BATCH * BATCH];
    int64_t size = net->table_size / BATCH, readouts = net->readouts;
    clear(sums, size * size);
    EACH(time, net->times) {
        float *table = signals(net, time, 0);
        int64_t counted = 0;
        EACH(window, count) counted += time >= skipped[window];
        if (!counted) continue;
        EACH(window, BATCH)
            if (window >= count || time < skipped[window])
                EACH(row, size) table[row * BATCH + window] = 0;
        for (int64_t done = 0; done < size; done += BATCH) { /* the upper triangle */
            int64_t columns = turn(size - done, table + done * BATCH, turned);
            correlate(least(done + columns, net->wanted), columns, table, turned, sums + done, size);
        }
    }
    reset_signals(net);
    EACH(i, readouts) {
        double *equation = equations + i * (readouts + 1);
        EACH(j, readouts) equation[j] += sums[net->read[least(i, j)] * size + net->read[i + j - least(i, j)]];
        equation[readouts] += sums[net->read[i] * size + net->wanted];
    }
}

/* Gaussian elimination with partial pivoting, in place: the solution ends in the last column. Cholesky's method
 * would fail where rounding has left signals that are nearly alike with an indefinite matrix. */
static void eliminate(double *equations, int64_t count) {
    int64_t width = count + 1;
    EACH(column, count) {
        double *pivot = equations + column * width, *largest = pivot, *end = equations + count * width;
        for (double *row = pivot; row < end; row += width)
            if (__builtin_fabs(row[column]) > __builtin_fabs(largest[column])) largest = row;
        for (int64_t i = column; i < width; i++) {
            double value = largest[i];
            largest[i] = pivot[i], pivot[i] = value;
        }
        for (double *row = pivot + width; row < end; row += width) {
            double factor = row[column] / pivot[column];
            for (int64_t i = column + 1; i < width; i++) row[i] -= factor * pivot[i];
        }
    }
    for (int64_t i = count - 1; i >= 0; i--) {
        double *row = equations + i * width;
        for (int64_t j = i + 1; j < count; j++) row[count] -= row[j] * equations[j * width + count];
        row[count] /= row[i];
    }
}
