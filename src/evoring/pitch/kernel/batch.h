/* From rows of flights to the features and the wanted changes of a batch of windows. */

typedef struct {
    Floats values; /* [row][channel] */
    int64_t channels;
    Ints columns; /* of the network's inputs */
} Rows;

typedef struct {
    int64_t column, horizon;
    double change_spread, period;
} Target;

static bool rows_fit(const Rows *rows, const Network *net) {
    if (rows->channels < 1 || rows->values.count % rows->channels || rows->columns.count != net->design->inputs)
        return false;
    EACH(i, rows->columns.count)
        if (!within(rows->columns.at[i], 0, rows->channels - 1)) return false;
    return true;
}

static bool target_fits(const Target *target, const Rows *rows) {
    return within(target->column, 0, rows->channels - 1) && within(target->horizon, 0, rows->values.count);
}

static bool windows_fit(Ints starts, int64_t length, const Rows *rows) {
    EACH(i, starts.count)
        if (!within(starts.at[i], 0, rows->values.count / rows->channels - length)) return false;
    return true;
}

INLINE Vector wrapped(Vector change, float period) {
    if (period) change -= period * ((change / period + ROUNDER) - ROUNDER);
    return change;
}

/* A missing value counts as unremarkable. */
INLINE Vector tamed(Vector value, float clip) { return clamp(pick(value == value, value, all(0)), clip); }

/* The windows that begin at up to BATCH `starts`. The last one fills the lanes that are left. `target` may be 0. */
static void cut(const Network *net, const Rows *rows, const Target *target, const int64_t *starts, int64_t count) {
    const Design design = *net->design;
    int64_t n = design.inputs * BATCH, channels = rows->channels;
    const float *firsts[BATCH];
    EACH(window, BATCH) firsts[window] = rows->values.at + starts[least(window, count - 1)] * channels;
    EACH(time, net->times) {
        float *now = net->raw + time % 2 * n, *before = net->raw + (time + 1) % 2 * n,
              *features = signals(net, time, 0);
        EACH(input, design.inputs) {
            int64_t at = time * channels + rows->columns.at[input];
            EACH(window, BATCH) now[input * BATCH + window] = firsts[window][at];
        }
        EACH(input, design.inputs) {
            const float *scale = design.scaling.at + 4 * input;
            for (int64_t i = input * BATCH; i < (input + 1) * BATCH; i += LANES) {
                AT(features + i) = tamed((AT(now + i) - scale[0]) / scale[1], design.clip);
                if (time && design.lags)
                    AT(features + n + i) =
                        tamed(wrapped(AT(now + i) - AT(before + i), scale[3]) / scale[2], design.clip);
            }
        }
        if (!time) clear(features + n, design.lags * n);
        else if (design.lags)
            __builtin_memcpy(features + 2 * n, signals(net, time - 1, 0) + n, (design.lags - 1) * n * sizeof(float));
        if (!target) continue;
        float *wanted = signals(net, time, net->wanted);
        int64_t at = time * channels + target->column, ahead = at + target->horizon * channels;
        EACH(window, BATCH) wanted[window] = firsts[window][ahead] - firsts[window][at];
        EACH_VECTOR(i, BATCH) AT(wanted + i) = wrapped(AT(wanted + i), target->period) / (float)target->change_spread;
    }
}

/* SplitMix64. */
static uint64_t draw(uint64_t *state) {
    uint64_t bits = *state += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
}

/* Between -1 and 1, from the high bits of a linear congruential generator in each lane. */
INLINE Vector uniform(Bits *streams) {
    *streams = *streams * 747796405u + 2891336453u;
    return __builtin_convertvector((Signed)*streams, Vector) * 0x1p-31f;
}

/* Nearly normal, with a spread of 1. */
INLINE Vector bell(Bits *streams) {
    Vector sum = uniform(streams);
    sum += uniform(streams);
    return sum + uniform(streams);
}

/* What keeps a few flights from being learnt by heart. Each is a spread, in the features' units, or a probability. */
typedef struct {
    double gain; /* of the logarithm of a factor on a window's motion */
    Floats shifts, dropouts; /* of each input, in a window */
    Floats white; /* of each feature, in a row */
} Disturbance;

static void disturb(const Network *net, const Disturbance *by, uint64_t *state) {
    int64_t inputs = net->design->inputs, n = inputs * BATCH, times = net->times, lags = net->design->lags;
    uint32_t seeds[BATCH];
    EACH(window, BATCH) seeds[window] = draw(state) >> 32;
    Bits streams[BATCH / LANES];
    float *factors = net->raw, *offsets = net->raw + n;
    clear(offsets, n);
    EACH(time, times) {
        const float *levels = signals(net, time, 0);
        EACH_VECTOR(i, n) AT(offsets + i) += AT(levels + i);
    }
    EACH_VECTOR(i, BATCH) {
        Bits stream = *(Bits *)(seeds + i);
        Vector gain = power_of_two(bell(&stream) * ((float)by->gain * LOG2_E));
        EACH(time, times) AT(signals(net, time, net->wanted) + i) *= gain;
        EACH(input, inputs) { /* a level moves about its mean in the window */
            int64_t at = input * BATCH + i;
            Vector offset = AT(offsets + at) / (float)times * (1 - gain) + by->shifts.at[input] * bell(&stream);
            Signed is_kept = uniform(&stream) >= 2 * by->dropouts.at[input] - 1;
            AT(factors + at) = pick(is_kept, gain, all(0)), AT(offsets + at) = pick(is_kept, offset, all(0));
        }
        streams[i / LANES] = stream;
    }
    const float *white = by->white.at;
    EACH(time, times)
        EACH(lag, 1 + lags) {
            float *features = signals(net, time, lag * inputs);
            EACH(input, inputs) {
                Vector reach =
                    all(white[lag * inputs + input] * 1.73205081f); /* of a uniform number with that spread */
                UNROLLED EACH(v, BATCH / LANES) {
                    int64_t at = input * BATCH + v * LANES;
                    Vector value = fused(AT(features + at), AT(factors + at), lag ? all(0) : AT(offsets + at));
                    AT(features + at) = fused(uniform(streams + v), reach, value);
                }
            }
        }
}
