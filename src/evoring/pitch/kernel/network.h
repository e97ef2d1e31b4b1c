/* A network as the kernel holds it, and the memory that it works in.
 *
 * For each time there is one table of signals, with a row for each signal and a column for each window:
 *
 *     the features, 1, the first layer's output, 1, ..., the last layer's output, 1, the wanted change
 *
 * A layer reads the block before its own with the 1, so its bias is one more row of weights. Its weights are packed as
 * [source][gate and unit]: the sources below it, the bias, and its own outputs. The readout follows the layers.
 */
#if defined(__SANITIZE_ADDRESS__)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#endif

#define MAX_INPUTS 128
#define MAX_LAGS 8
#define MAX_LAYERS 3
#define MAX_UNITS 128
#define MAX_SIGNALS (MAX_INPUTS * (1 + MAX_LAGS) + MAX_LAYERS * MAX_UNITS + 1)

enum { ELMAN = 1, GRU = 3, LSTM = 4 }; /* by their gates */

typedef struct {
    float *at;
    int64_t count;
} Floats;
typedef struct {
    double *at;
    int64_t count;
} Doubles;
typedef struct {
    const int64_t *at;
    int64_t count;
} Ints;

typedef struct {
    int64_t inputs, lags;
    Ints layers; /* the gates and the units of each */
    double clip;
    Floats scaling; /* of each input: its mean, its spread, the spread of its steps, and its period or 0 */
    Floats weights; /* as they are stored */
} Design;

typedef struct {
    int64_t gates, units;
    int64_t below, own; /* where its sources and its outputs begin among the signals */
    int64_t sources; /* below it, with the 1 */
    int64_t stride, packed_at, readout_at;
    float *trace; /* for each time: the gates, then an LSTM's memory or a GRU's echo */
    float *reversed; /* the weights, transposed */
    float *d_output, *d_memory;
} Layer;

typedef struct {
    const Design *design;
    int64_t features, layer_count, widest, times, traces;
    Layer layers[MAX_LAYERS];
    int64_t readouts, readout_at, stored_count, packed_count;
    int16_t read[MAX_SIGNALS]; /* the signal of each weight of the readout */
    int64_t wanted, table_size;
    float *weights, *tables, *raw, *changes;
} Network;

/* Hands out the caller's memory. It counts on past the end, so that a call can tell how much it needs. */
typedef struct {
    Floats memory;
    int64_t used;
} Arena;

static float *take(Arena *arena, int64_t count) {
    int64_t start = arena->used + (-(uintptr_t)arena->memory.at / sizeof(float)) % BLOCK;
    arena->used += padded(count) + BLOCK; /* the gap keeps large arrays off the same cache sets */
    if (arena->used + BLOCK > arena->memory.count) return 0;
    ASAN_POISON_MEMORY_REGION(arena->memory.at + start + count, (padded(count) + BLOCK - count) * sizeof(float));
    return arena->memory.at + start;
}

/* 0 if all that was taken is there, and otherwise the floats that it takes. */
static int64_t shortage(const Arena *arena) {
    return arena->used + BLOCK > arena->memory.count ? arena->used + BLOCK : 0;
}

INLINE bool within(int64_t value, int64_t first, int64_t last) { return first <= value && value <= last; }

/* Time -1 has the zero state. */
INLINE float *signals(const Network *net, int64_t time, int64_t row) {
    return net->tables + (time + 1) * net->table_size + row * BATCH;
}

INLINE float *trace(const Network *net, const Layer *layer, int64_t time) {
    return layer->trace + (time + 1) % net->traces * (layer->gates + 1) * layer->units * BATCH;
}

/* False if the design is beyond the limits, or its arrays have other sizes than it says. */
static bool lay_out(Network *net, const Design *design) {
    if (!within(design->inputs, 1, MAX_INPUTS) || !within(design->lags, 0, MAX_LAGS)) return false;
    if (!within(design->layers.count, 0, 2 * MAX_LAYERS) || design->layers.count % 2) return false;
    *net = (Network){design, design->inputs * (1 + design->lags), design->layers.count / 2};
    int64_t below = 0, width = net->features;
    EACH(i, width) net->read[net->readouts++] = i;
    EACH(index, net->layer_count) {
        int64_t gates = design->layers.at[2 * index], units = design->layers.at[2 * index + 1], own = below + width + 1;
        if ((gates != ELMAN && gates != GRU && gates != LSTM) || !within(units, 1, MAX_UNITS)) return false;
        net->layers[index] =
            (Layer){gates, units, below, own, width + 1, padded(gates * units), net->packed_count, net->readouts};
        EACH(i, units) net->read[net->readouts++] = own + i;
        net->stored_count += (width + 1 + units) * gates * units;
        net->packed_count += (width + 1 + units) * padded(gates * units);
        if (padded(gates * units) > net->widest) net->widest = padded(gates * units);
        below = own, width = units;
    }
    net->read[net->readouts++] = below + width;
    net->wanted = below + width + 1, net->table_size = padded(net->wanted + 1) * BATCH;
    net->readout_at = net->packed_count;
    net->stored_count += net->readouts, net->packed_count += padded(net->readouts);
    return design->weights.count == net->stored_count && design->scaling.count == 4 * design->inputs;
}

/* Transposing a layer's weights reads whole blocks of rows, which may reach this far beyond the readout. */
static int64_t room_for_weights(const Network *net) { return net->packed_count + BLOCK * net->widest; }

static void house(Network *net, Arena *arena, int64_t times, bool learns) {
    net->times = times, net->traces = learns ? times + 1 : 2;
    net->weights = take(arena, room_for_weights(net));
    net->tables = take(arena, (times + 1) * net->table_size);
    net->raw = take(arena, 2 * net->design->inputs * BATCH);
    net->changes = take(arena, times * BATCH);
    EACH(index, net->layer_count) {
        Layer *layer = net->layers + index;
        layer->trace = take(arena, layer->gates == ELMAN ? 0 : net->traces * (layer->gates + 1) * layer->units * BATCH);
        if (!learns) continue;
        layer->reversed = take(arena, layer->stride * padded(layer->sources + layer->units));
        layer->d_output = take(arena, layer->units * BATCH), layer->d_memory = take(arena, layer->units * BATCH);
    }
}

/* Copies a vector that is laid out like the weights, from its stored form to its packed one or back. */
static void repack(const Network *net, float *stored, float *packed, bool packs) {
    if (packs) clear(packed, net->packed_count);
#define MOVE(place) (packs ? (packed[place] = *stored++) : (*stored++ = packed[place]))
    EACH(index, net->layer_count) {
        const Layer *layer = net->layers + index;
        int64_t rows = layer->gates * layer->units, at = layer->packed_at, stride = layer->stride;
        EACH(row, rows)
            EACH(source, layer->sources - 1) MOVE(at + source * stride + row);
        EACH(row, rows)
            EACH(unit, layer->units) MOVE(at + (layer->sources + unit) * stride + row);
        EACH(row, rows) MOVE(at + (layer->sources - 1) * stride + row);
    }
    EACH(i, net->readouts) MOVE(net->readout_at + i);
}

/* Writes the signals that no window changes: the zero state, the rows of 1, and the padding. */
static void reset_signals(const Network *net) {
    clear(signals(net, -1, 0), net->table_size);
    EACH(time, net->times) {
        EACH(index, net->layer_count)
            EACH_VECTOR(i, BATCH) AT(signals(net, time, net->layers[index].own - 1) + i) = all(1);
        EACH_VECTOR(i, BATCH) AT(signals(net, time, net->wanted - 1) + i) = all(1);
        clear(signals(net, time, net->wanted), net->table_size - net->wanted * BATCH);
    }
}

static void move_in(const Network *net) {
    repack(net, net->design->weights.at, net->weights, true);
    clear(net->weights + net->packed_count, room_for_weights(net) - net->packed_count);
    reset_signals(net);
}
