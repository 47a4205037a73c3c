package io.stitchgraph.workload.graph;

import static io.stitchgraph.workload.graph.SyntheticGraph.ROUND_EDGES;
import static io.stitchgraph.workload.graph.SyntheticGraph.ROUND_PAYMENTS;

import io.stitchgraph.workload.graph.PlantedComponent.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * The seeded table that assigns merging payments to components. It has one slot for each merging payment of a cycle, and
 * repeats for as long as the stream lasts. Each cycle starts one new component from each template, whose payments may
 * reach up to MAX_CYCLE_SPAN cycles ahead. A giant's template instead continues the same component in every cycle.
 * Immutable after construction.
 */
final class GrowthCycle {
    static final int SLOT_COUNT = 1 << 15;
    static final int MAX_CYCLE_SPAN = 16;
    static final int MAX_RING_PAYMENTS = 12;

    private static final double MIN_LIFETIME_CYCLES = 1.0 / 64;
    private static final int MIN_SLOTS_BETWEEN_PAYMENTS = 16;
    private static final double RING_SHARE = 0.02;
    private static final int MIN_RING_PAYMENTS = 5;
    private static final int MAX_LATE_RING_PAYMENTS = 100;

    /**
     * The payments of one component.
     *
     * @param times each payment's distance in slots from the start of the component's first cycle, ascending
     * @param firstSteps the number of steps before each payment, followed by the total
     */
    record Template(Kind kind, int[] times, int[] firstSteps) {
        int getStepCount() {
            return firstSteps[times.length];
        }

        /** Returns the number of steps in the payments whose time is below endTime. */
        int countStepsBefore(long endTime) {
            int index = Arrays.binarySearch(times, Math.clamp(endTime, 0, Integer.MAX_VALUE));
            return firstSteps[index >= 0 ? index : -index - 1];
        }

        int getTime(int step) {
            int index = Arrays.binarySearch(firstSteps, step);
            return times[index >= 0 ? index : -index - 2];
        }
    }

    /** The payment of a template that occupies a slot, cycleOffset cycles after its component started. */
    record Slot(int template, int cycleOffset, int firstStep, int stepCount) {}

    private record Draw(int template, int paymentIndex, double time) {}

    private final List<Template> templates = new ArrayList<>();
    private final Slot[] slots = new Slot[SLOT_COUNT];

    GrowthCycle(GraphParameters parameters) {
        Random random = new Random(Hashing.mix(parameters.seed()));
        List<Draw> draws = new ArrayList<>(SLOT_COUNT);
        drawSmallComponents(parameters, random, draws);
        for (int giantIndex = 0; giantIndex < parameters.giantCount(); giantIndex++) {
            int paymentCount = (SLOT_COUNT - draws.size()) / (parameters.giantCount() - giantIndex);
            addTemplate(Kind.GIANT, paymentCount, 0, 1, random, draws);
        }
        assignSlots(draws, drawPaymentLengths(random));
    }

    Slot getSlot(long mergeIndex) {
        return slots[(int) (mergeIndex % SLOT_COUNT)];
    }

    Template getTemplate(int template) {
        return templates.get(template);
    }

    /** The templates of the giants come last. */
    int getTemplateCount() {
        return templates.size();
    }

    /** Adds components until they hold their share of the nodes. A component has one node more than it has steps. */
    private void drawSmallComponents(GraphParameters parameters, Random random, List<Draw> draws) {
        int maxPayments = parameters.maxComponentPayments();
        while (true) {
            double totalNodeWeight = SLOT_COUNT + (double) templates.size() * ROUND_PAYMENTS / ROUND_EDGES;
            int freeSlotCount = SLOT_COUNT - draws.size() - (int) Math.ceil(parameters.giantShare() * totalNodeWeight);
            if (freeSlotCount <= 0) {
                return;
            }
            if (parameters.shape() == GraphShape.LATE_RINGS) {
                addLateRing(freeSlotCount, random, draws);
                continue;
            }
            boolean isRing = maxPayments >= MAX_RING_PAYMENTS && random.nextDouble() < RING_SHARE;
            // The reciprocal of a uniform value is n with a probability proportional to 1 / (n (n + 1)).
            int paymentCount = isRing
                    ? MIN_RING_PAYMENTS + random.nextInt(MAX_RING_PAYMENTS - MIN_RING_PAYMENTS + 1)
                    : (int) (1 / (1 - random.nextDouble() * maxPayments / (maxPayments + 1)));
            double lifetime = Math.max(
                    MIN_LIFETIME_CYCLES * StrictMath.pow(MAX_CYCLE_SPAN / MIN_LIFETIME_CYCLES, random.nextDouble()),
                    (double) paymentCount * MIN_SLOTS_BETWEEN_PAYMENTS / SLOT_COUNT);
            Kind kind = isRing ? Kind.RING : Kind.SMALL;
            addTemplate(kind, Math.min(paymentCount, freeSlotCount), random.nextDouble(), lifetime, random, draws);
        }
    }

    /** All payments but the last fall within one cycle. The last one follows 1 to MAX_CYCLE_SPAN - 2 cycles later. */
    private void addLateRing(int freeSlotCount, Random random, List<Draw> draws) {
        int paymentCount = MAX_RING_PAYMENTS + random.nextInt(MAX_LATE_RING_PAYMENTS - MAX_RING_PAYMENTS + 1);
        addTemplate(Kind.LATE_RING, Math.min(paymentCount, freeSlotCount), random.nextDouble(), 1, random, draws);
        Draw last = draws.removeLast();
        draws.add(new Draw(last.template(), last.paymentIndex(), last.time() + 1 + random.nextInt(MAX_CYCLE_SPAN - 2)));
    }

    private void addTemplate(
            Kind kind, int paymentCount, double startTime, double lifetime, Random random, List<Draw> draws) {
        double[] times = new double[paymentCount];
        Arrays.setAll(times, _ -> startTime + lifetime * random.nextDouble());
        Arrays.sort(times);
        for (int paymentIndex = 0; paymentIndex < paymentCount; paymentIndex++) {
            draws.add(new Draw(templates.size(), paymentIndex, times[paymentIndex]));
        }
        templates.add(new Template(kind, new int[paymentCount], new int[paymentCount + 1]));
    }

    /** Each round has one payment of each length, in random order. */
    private static List<Integer> drawPaymentLengths(Random random) {
        List<Integer> lengths = new ArrayList<>(SLOT_COUNT);
        while (lengths.size() < SLOT_COUNT) {
            lengths.addAll(List.of(1, 2, 3, 4));
            Collections.shuffle(lengths.subList(lengths.size() - ROUND_PAYMENTS, lengths.size()), random);
        }
        return lengths;
    }

    /** A payment's slot is the rank of its time within a cycle, which keeps the order of each template's payments. */
    private void assignSlots(List<Draw> draws, List<Integer> paymentLengths) {
        draws.sort(Comparator.comparingDouble(draw -> draw.time() % 1));
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            Draw draw = draws.get(slot);
            templates.get(draw.template()).times()[draw.paymentIndex()] = ((int) draw.time()) * SLOT_COUNT + slot;
        }
        for (int templateIndex = 0; templateIndex < templates.size(); templateIndex++) {
            Template template = templates.get(templateIndex);
            for (int paymentIndex = 0; paymentIndex < template.times().length; paymentIndex++) {
                int time = template.times()[paymentIndex];
                int firstStep = template.firstSteps()[paymentIndex];
                int stepCount = paymentLengths.get(time % SLOT_COUNT);
                template.firstSteps()[paymentIndex + 1] = firstStep + stepCount;
                slots[time % SLOT_COUNT] = new Slot(templateIndex, time / SLOT_COUNT, firstStep, stepCount);
            }
        }
    }
}
