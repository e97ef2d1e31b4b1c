/* Recurrent cells and the readout, forward and backward through time. Gates are in ONNX's order. */

static void step_forward(const Network *net, const Layer *layer, int64_t time) {
    int64_t units = layer->units, n = units * BATCH, stride = layer->stride;
    const float *weights = net->weights + layer->packed_at, *recurrent = weights + layer->sources * stride;
    const float *before = signals(net, time - 1, layer->own);
    float *output = signals(net, time, layer->own), *gates = layer->gates == ELMAN ? output : trace(net, layer, time);
    apply(layer->gates * units, layer->sources, weights, stride, signals(net, time, layer->below), gates, false);
    apply((layer->gates == GRU ? 2 : layer->gates) * units, units, recurrent, stride, before, gates, true);
    if (layer->gates == ELMAN) {
        EACH_VECTOR(i, n) AT(output + i) = tangent(AT(output + i));
    } else if (layer->gates == GRU) { /* the reset gate acts after the recurrent product */
        float *update = gates, *reset = gates + n, *fresh = gates + 2 * n, *echo = gates + 3 * n;
        apply(units, units, recurrent + 2 * units, stride, before, echo, false);
        EACH_VECTOR(i, 2 * n) AT(gates + i) = sigmoid(AT(gates + i));
        EACH_VECTOR(i, n) {
            Vector proposal = AT(fresh + i) = tangent(fused(AT(reset + i), AT(echo + i), AT(fresh + i)));
            AT(output + i) = fused(AT(update + i), AT(before + i) - proposal, proposal);
        }
    } else {
        float *write = gates, *show = gates + n, *keep = gates + 2 * n, *fresh = gates + 3 * n, *memory = gates + 4 * n;
        float *held = trace(net, layer, time - 1) + 4 * n;
        if (!time) clear(held, n);
        EACH_VECTOR(i, 3 * n) AT(gates + i) = sigmoid(AT(gates + i));
        EACH_VECTOR(i, n) {
            Vector proposal = AT(fresh + i) = tangent(AT(fresh + i));
            AT(memory + i) = fused(AT(keep + i), AT(held + i), AT(write + i) * proposal);
        }
        EACH_VECTOR(i, n) AT(output + i) = AT(show + i) * tangent(AT(memory + i));
    }
}

/* From the features to every layer's outputs, and to the predicted changes. */
static void forward(const Network *net) {
    EACH(time, net->times) {
        EACH(index, net->layer_count) step_forward(net, net->layers + index, time);
        const float *table = signals(net, time, 0), *readout = net->weights + net->readout_at;
        Vector sums[BATCH / LANES] = {0};
        EACH(j, net->readouts)
            UNROLLED EACH(v, BATCH / LANES) sums[v] =
                fused(all(readout[j]), AT(table + net->read[j] * BATCH + v * LANES), sums[v]);
        UNROLLED EACH(v, BATCH / LANES) AT(net->changes + time * BATCH + v * LANES) = sums[v];
    }
}

/* From the gradient of a layer's output to `d`, that of its gates. It leaves in `d_output` the part that reaches the
 * earlier output without passing through a weight. */
static void through_gates(const Network *net, const Layer *layer, int64_t time, float *d) {
    int64_t n = layer->units * BATCH;
    float *d_output = layer->d_output, *d_memory = layer->d_memory;
    if (layer->gates == ELMAN) {
        const float *output = signals(net, time, layer->own);
        EACH_VECTOR(i, n) AT(d + i) = AT(d_output + i) * fused(-AT(output + i), AT(output + i), all(1));
    } else if (layer->gates == GRU) {
        const float *gates = trace(net, layer, time), *before = signals(net, time - 1, layer->own);
        EACH_VECTOR(i, n) {
            Vector update = AT(gates + i), reset = AT(gates + n + i), fresh = AT(gates + 2 * n + i),
                   echo = AT(gates + 3 * n + i);
            Vector by_fresh = AT(d_output + i) * (1 - update), d_fresh = by_fresh * fused(-fresh, fresh, all(1));
            AT(d + i) = by_fresh * update * (AT(before + i) - fresh);
            AT(d + n + i) = d_fresh * echo * fused(-reset, reset, reset);
            AT(d + 2 * n + i) = d_fresh;
            AT(d_output + i) *= update;
        }
    } else {
        const float *gates = trace(net, layer, time), *held = trace(net, layer, time - 1) + 4 * n;
        EACH_VECTOR(i, n) {
            Vector show = AT(gates + n + i), shown = tangent(AT(gates + 4 * n + i)), by_shown = AT(d_output + i) * show;
            AT(d + n + i) = by_shown * shown * (1 - show);
            AT(d_memory + i) = fused(by_shown, fused(-shown, shown, all(1)), AT(d_memory + i));
        }
        EACH_VECTOR(i, n) {
            Vector write = AT(gates + i), keep = AT(gates + 2 * n + i), fresh = AT(gates + 3 * n + i);
            Vector by_fresh = AT(d_memory + i) * write, by_held = AT(d_memory + i) * keep;
            AT(d + i) = by_fresh * fresh * (1 - write);
            AT(d + 2 * n + i) = by_held * AT(held + i) * (1 - keep);
            AT(d + 3 * n + i) = by_fresh * fused(-fresh, fresh, all(1));
            AT(d_memory + i) = by_held;
        }
    }
    clear(d + layer->gates * n, layer->stride * BATCH - layer->gates * n);
}

/* Adds to the gradient of the weights from the signals `below`, and from the outputs `before`, where given. */
static void credit(const Layer *layer, const float *d, const float *below, const float *before, float *gradient) {
    _Alignas(64) float turned[BATCH * BATCH];
    for (int64_t done = 0, stride = layer->stride; done < stride; done += BATCH) {
        int64_t columns = turn(stride - done, d + done * BATCH, turned);
        if (below) correlate(layer->sources, columns, below, turned, gradient + done, stride);
        if (before) correlate(layer->units, columns, before, turned, gradient + layer->sources * stride + done, stride);
    }
}

static void step_backward(const Network *net, int64_t index, int64_t time, float *d, float *gradient) {
    const Layer *layer = net->layers + index;
    int64_t units = layer->units, n = units * BATCH, rows = layer->gates * units;
    int64_t stride = padded(layer->sources + units);
    const float *before = time ? signals(net, time - 1, layer->own) : 0;
    bool is_gru = layer->gates == GRU;
    gradient += layer->packed_at;
    through_gates(net, layer, time, d);
    credit(layer, d, signals(net, time, layer->below), is_gru ? 0 : before, gradient);
    if (index) apply(layer[-1].units, rows, layer->reversed, stride, d, layer[-1].d_output, true);
    if (!time) return;
    if (is_gru) {
        const float *reset = trace(net, layer, time) + n;
        EACH_VECTOR(i, n) AT(d + 2 * n + i) *= AT(reset + i);
        credit(layer, d, 0, before, gradient);
    }
    apply(units, rows, layer->reversed + layer->sources, stride, d, layer->d_output, is_gru);
}

/* `changes` holds their gradient by now. `d` has room for any layer's gates, and `sums` a row for each readout. */
static void backward(const Network *net, float *d, float *sums, float *gradient) {
    clear(gradient, net->packed_count), clear(sums, net->readouts * BATCH);
    EACH(index, net->layer_count) {
        const Layer *layer = net->layers + index;
        int64_t sources = padded(layer->sources + layer->units);
        transpose(sources, layer->stride, net->weights + layer->packed_at, layer->stride, layer->reversed, sources);
        clear(layer->d_output, layer->units * BATCH), clear(layer->d_memory, layer->units * BATCH);
    }
    for (int64_t time = net->times - 1; time >= 0; time--) {
        Vector d_change[BATCH / LANES];
        UNROLLED EACH(v, BATCH / LANES) d_change[v] = AT(net->changes + time * BATCH + v * LANES);
        const float *table = signals(net, time, 0);
        for (int64_t j = 0, count = net->readouts; j < count; j++) {
            const float *signal = table + net->read[j] * BATCH;
            float *sum = sums + j * BATCH;
            UNROLLED EACH_VECTOR(i, BATCH) AT(sum + i) = fused(AT(signal + i), d_change[i / LANES], AT(sum + i));
        }
        for (int64_t index = net->layer_count - 1; index >= 0; index--) {
            const Layer layer = net->layers[index];
            const float *readout = net->weights + net->readout_at + layer.readout_at;
            EACH(unit, layer.units) {
                float weight = readout[unit], *sum = layer.d_output + unit * BATCH;
                UNROLLED EACH_VECTOR(i, BATCH) AT(sum + i) = fused(all(weight), d_change[i / LANES], AT(sum + i));
            }
            step_backward(net, index, time, d, gradient);
        }
    }
    EACH(j, net->readouts) gradient[net->readout_at + j] = total(sums + j * BATCH, BATCH);
}
