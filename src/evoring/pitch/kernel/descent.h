/* Training: AdamW on random windows, with a rate that falls to zero, and a group lasso on the features. */

typedef struct {
    int64_t steps, times, warm_up;
    uint64_t seed;
    Ints firsts, counts; /* of the windows that each stretch offers: the first row, and how many up to and with it */
    Disturbance disturbance;
    double huber; /* the error beyond which the loss is linear */
    Floats rates, decays; /* of each weight */
    Floats lassos; /* of each feature: how much the first step shrinks the root mean square of its weights */
} Lesson;

static bool lesson_fits(const Lesson *lesson, const Network *net, const Rows *rows, const Target *target) {
    const Disturbance *by = &lesson->disturbance;
    int64_t inputs = net->design->inputs, last = rows->values.count / rows->channels - lesson->times - target->horizon;
    if (lesson->steps < 0 || !within(lesson->warm_up, 0, lesson->times - 1)) return false;
    if (by->shifts.count != inputs || by->dropouts.count != inputs || by->white.count != net->features) return false;
    if (lesson->rates.count != net->stored_count || lesson->decays.count != net->stored_count) return false;
    if (lesson->lassos.count != net->features || lesson->counts.count != lesson->firsts.count) return false;
    int64_t before = 0;
    EACH(i, lesson->firsts.count) {
        int64_t first = lesson->firsts.at[i], count = lesson->counts.at[i];
        if (first < 0 || count < before || (count > before && (first > last || count - before - 1 > last - first)))
            return false;
        before = count;
    }
    return before > 0;
}

/* Each possible window is as likely as any other. */
static void choose_windows(const Lesson *lesson, uint64_t *state, int64_t starts[BATCH]) {
    const int64_t *counts = lesson->counts.at;
    EACH(window, BATCH) {
        int64_t chosen = draw(state) % counts[lesson->counts.count - 1], low = 0, high = lesson->counts.count - 1;
        while (low < high) {
            int64_t middle = (low + high) / 2;
            if (counts[middle] > chosen) high = middle;
            else low = middle + 1;
        }
        starts[window] = lesson->firsts.at[low] + chosen - (low ? counts[low - 1] : 0);
    }
}

/* Replaces the predicted changes by the gradient of the mean loss. */
static void blame(const Network *net, const Lesson *lesson) {
    float share = 2.0f / (float)((net->times - lesson->warm_up) * BATCH);
    clear(net->changes, lesson->warm_up * BATCH);
    for (int64_t time = lesson->warm_up; time < net->times; time++) {
        float *change = net->changes + time * BATCH, *wanted = signals(net, time, net->wanted);
        EACH_VECTOR(i, BATCH) AT(change + i) = clamp(AT(change + i) - AT(wanted + i), lesson->huber) * share;
    }
}

typedef struct {
    float *gradient, *first, *second, *rates, *decays; /* packed like the weights */
    float *d, *sums; /* for `backward` */
    double first_bias, second_bias; /* the share of each moment that is still its initial zero */
} Learner;

static Learner house_learner(const Network *net, Arena *arena) {
    Learner learner = {.first_bias = 1, .second_bias = 1};
    float **vectors[] = {&learner.gradient, &learner.first, &learner.second, &learner.rates, &learner.decays};
    EACH(i, 5) *vectors[i] = take(arena, net->packed_count);
    learner.d = take(arena, net->widest * BATCH), learner.sums = take(arena, net->readouts * BATCH);
    return learner;
}

/* The gradient is cut to a length of 1. `left` is the share of the rate that remains. */
static void adam(const Network *net, Learner *learner, float left) {
    float length = __builtin_sqrtf(sum_of_squares(learner->gradient, net->packed_count)),
          cut = length > 1 ? 1 / length : 1;
    float first_gain = 1 / (1 - (learner->first_bias *= 0.9)), second_gain = 1 / (1 - (learner->second_bias *= 0.99));
    const Learner the = *learner;
    float *weights = net->weights;
    for (int64_t i = 0, count = net->packed_count; i < count; i += LANES) {
        Vector gradient = AT(the.gradient + i) * cut, first = AT(the.first + i), second = AT(the.second + i);
        AT(the.first + i) = first = fused(gradient - first, all(0.1f), first);
        AT(the.second + i) = second = fused(fused(gradient, gradient, -second), all(0.01f), second);
        Vector direction = first * first_gain / (root(second * second_gain) + 1e-6f);
        AT(weights + i) =
            fused(AT(the.rates + i) * -left, fused(AT(the.decays + i), AT(weights + i), direction), AT(weights + i));
    }
}

static void lasso(const Network *net, const float *lassos, float left) {
    const Layer layer = net->layers[0];
    EACH(feature, net->features) {
        float *weights = net->weights + feature * layer.stride;
        float size = __builtin_sqrtf(sum_of_squares(weights, layer.stride) / (float)(layer.gates * layer.units));
        float kept = 1 - lassos[feature] * left / (size + 1e-9f);
        EACH_VECTOR(i, layer.stride) AT(weights + i) *= kept > 0 ? kept : 0;
    }
}

static void learn(const Network *net, Learner *learner, const Rows *rows, const Target *target, const Lesson *lesson) {
    clear(learner->first, net->packed_count), clear(learner->second, net->packed_count);
    repack(net, lesson->rates.at, learner->rates, true), repack(net, lesson->decays.at, learner->decays, true);
    uint64_t state = lesson->seed;
    EACH(step, lesson->steps) {
        int64_t starts[BATCH];
        choose_windows(lesson, &state, starts);
        cut(net, rows, target, starts, BATCH);
        disturb(net, &lesson->disturbance, &state);
        forward(net);
        blame(net, lesson);
        backward(net, learner->d, learner->sums, learner->gradient);
        float left = 1 - (double)step / (double)lesson->steps;
        adam(net, learner, left);
        if (net->layer_count) lasso(net, lesson->lassos.at, left);
    }
}
