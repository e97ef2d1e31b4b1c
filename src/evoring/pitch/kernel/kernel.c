/* The calls that calls.py makes. Each checks every size and index before it touches an array.
 *
 * A call returns 0 when it is done, REFUSED if its arguments do not fit each other, and otherwise the number of floats
 * that it needs as `memory`. It keeps no state and allocates nothing, so threads may call it at once.
 */
#include "vector.h"

#include "matrix.h"
#include "network.h"

#include "batch.h"
#include "cells.h"
#include "descent.h"
#include "readout.h"

#define REFUSED -1
#define MAX_TIMES 65536

/* `changes` is [time][window]. */
int64_t predict(const Design *design, const Rows *rows, const Ints *starts, int64_t times, const Floats *changes,
                const Floats *memory) {
    Network net;
    if (!lay_out(&net, design) || !rows_fit(rows, &net) || !within(times, 1, MAX_TIMES)) return REFUSED;
    if (!windows_fit(*starts, times, rows) || changes->count != times * starts->count) return REFUSED;
    Arena arena = {*memory};
    house(&net, &arena, times, false);
    if (shortage(&arena)) return shortage(&arena);
    move_in(&net);
    for (int64_t done = 0; done < starts->count; done += BATCH) {
        int64_t count = least(BATCH, starts->count - done);
        cut(&net, rows, 0, starts->at + done, count);
        forward(&net);
        EACH(time, times)
            EACH(window, count) changes->at[time * starts->count + done + window] = net.changes[time * BATCH + window];
    }
    return 0;
}

/* Trains the design's weights in place. Unless `last` is empty, it gets the last step's gradient, and then that step's
 * features and wanted change as [time][feature + 1][window]. */
int64_t descend(const Design *design, const Rows *rows, const Target *target, const Lesson *lesson, const Floats *last,
                const Floats *memory) {
    Network net;
    if (!lay_out(&net, design) || !rows_fit(rows, &net) || !target_fits(target, rows)) return REFUSED;
    if (!within(lesson->times, 1, MAX_TIMES) || !lesson_fits(lesson, &net, rows, target)) return REFUSED;
    if (last->count && (!lesson->steps || last->count != net.stored_count + lesson->times * (net.features + 1) * BATCH))
        return REFUSED;
    Arena arena = {*memory};
    house(&net, &arena, lesson->times, true);
    Learner learner = house_learner(&net, &arena);
    if (shortage(&arena)) return shortage(&arena);
    move_in(&net);
    learn(&net, &learner, rows, target, lesson);
    repack(&net, design->weights.at, net.weights, false);
    if (!last->count) return 0;
    repack(&net, last->at, learner.gradient, false);
    float *next = last->at + net.stored_count;
    EACH(time, net.times)
        EACH(row, net.features + 1)
            EACH(window, BATCH) *next++ = signals(&net, time, row < net.features ? row : net.wanted)[window];
    return 0;
}

/* See `add_products`. */
int64_t gather(const Design *design, const Rows *rows, const Target *target, const Ints *starts, const Ints *skipped,
               int64_t times, const Doubles *equations, const Floats *memory) {
    Network net;
    if (!lay_out(&net, design) || !rows_fit(rows, &net) || !target_fits(target, rows) || !within(times, 1, MAX_TIMES))
        return REFUSED;
    if (!windows_fit(*starts, times + target->horizon, rows) || skipped->count != starts->count) return REFUSED;
    if (equations->count != net.readouts * (net.readouts + 1)) return REFUSED;
    Arena arena = {*memory};
    house(&net, &arena, times, false);
    float *sums = take(&arena, net.table_size / BATCH * net.table_size / BATCH);
    if (shortage(&arena)) return shortage(&arena);
    move_in(&net);
    for (int64_t done = 0; done < starts->count; done += BATCH) {
        int64_t count = least(BATCH, starts->count - done);
        cut(&net, rows, target, starts->at + done, count);
        forward(&net);
        add_products(&net, skipped->at + done, count, sums, equations->at);
    }
    return 0;
}

/* See `eliminate`. */
int64_t solve(const Doubles *equations, int64_t count) {
    if (!within(count, 1, MAX_SIGNALS) || equations->count != count * (count + 1)) return REFUSED;
    eliminate(equations->at, count);
    return 0;
}

#if defined(__x86_64__)
#include <cpuid.h>

/* How many of the wider builds this processor and its operating system can run: AVX2 with FMA, then AVX-512. */
int64_t wider_builds(void) {
    unsigned a, b, c, d, needed = bit_OSXSAVE | bit_AVX | bit_FMA, saved;
    if (!__get_cpuid(1, &a, &b, &c, &d) || (c & needed) != needed || !__get_cpuid_count(7, 0, &a, &b, &c, &d)) return 0;
    __asm__("xgetbv" : "=a"(saved), "=d"(d) : "c"(0)); /* the registers that the system saves */
    if (!(b & bit_AVX2) || (saved & 0x06) != 0x06) return 0;
    return (b & bit_AVX512F) && (saved & 0xe0) == 0xe0 ? 2 : 1;
}
#else
int64_t wider_builds(void) { return 0; }
#endif
