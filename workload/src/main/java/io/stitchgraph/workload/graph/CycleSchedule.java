package io.stitchgraph.workload.graph;

import static io.stitchgraph.workload.graph.GrowthCycle.MAX_CYCLE_SPAN;
import static io.stitchgraph.workload.graph.GrowthCycle.SLOT_COUNT;
import static io.stitchgraph.workload.graph.PlantedComponent.CUSTOMER_NODES;

import io.stitchgraph.workload.graph.GrowthCycle.Slot;
import io.stitchgraph.workload.graph.GrowthCycle.Template;
import io.stitchgraph.workload.graph.PlantedComponent.Kind;
import io.stitchgraph.workload.graph.SyntheticGraph.Growth;

/** Grows trees, rings and giants by repeating one {@link GrowthCycle}. */
final class CycleSchedule implements GrowthSchedule {
    private final GraphParameters parameters;
    private final Slice slice;
    private final GrowthCycle cycle;
    private final int firstGiantTemplate;

    CycleSchedule(GraphParameters parameters, Slice slice) {
        this.parameters = parameters;
        this.slice = slice;
        cycle = new GrowthCycle(parameters);
        firstGiantTemplate = cycle.getTemplateCount() - parameters.giantCount();
    }

    @Override
    public Growth getGrowth(long mergeIndex) {
        Slot slot = cycle.getSlot(mergeIndex);
        Template template = cycle.getTemplate(slot.template());
        long cycleIndex = mergeIndex / SLOT_COUNT;
        if (template.kind() == Kind.GIANT) {
            long firstStep = cycleIndex * template.getStepCount() + slot.firstStep();
            return new Growth(
                    createGiant(parameters, slice, slot.template() - firstGiantTemplate), firstStep, slot.stepCount());
        }
        PlantedComponent component = createSmallComponent(slot.template(), cycleIndex - slot.cycleOffset());
        long omittedStepCount = template.getStepCount() - component.stepCount();
        return new Growth(component, slot.firstStep() - omittedStepCount, slot.stepCount());
    }

    @Override
    public long countSteps(PlantedComponent component, long mergeCount) {
        Template template = getTemplate(component);
        if (component.isGiant()) {
            return mergeCount / SLOT_COUNT * template.getStepCount()
                    + template.countStepsBefore(mergeCount % SLOT_COUNT);
        }
        long omittedStepCount = template.getStepCount() - component.stepCount();
        return template.countStepsBefore(mergeCount - getStartTime(component)) - omittedStepCount;
    }

    @Override
    public long getMergeIndex(PlantedComponent component, long step) {
        Template template = getTemplate(component);
        int templateStepCount = template.getStepCount();
        if (step >= component.stepCount() || templateStepCount == 0) {
            return Long.MAX_VALUE;
        }
        if (component.isGiant()) {
            return step / templateStepCount * SLOT_COUNT + template.getTime((int) (step % templateStepCount));
        }
        return getStartTime(component) + template.getTime((int) (step + templateStepCount - component.stepCount()));
    }

    /** A component whose first cycle precedes the stream omits the payments before the stream's start. */
    private PlantedComponent createSmallComponent(int templateIndex, long firstCycle) {
        Template template = cycle.getTemplate(templateIndex);
        int stepCount = template.getStepCount() - template.countStepsBefore(-firstCycle * SLOT_COUNT);
        long baseId = NodeIds.getSmallBaseId(slice.index(), firstCycle + MAX_CYCLE_SPAN, templateIndex);
        long seed = Hashing.hash(parameters.seed(), baseId);
        // Each side of a split needs an edge of its own, and the second side starts with an account.
        if (stepCount <= CUSTOMER_NODES) {
            return new TreeComponent(baseId, seed, Kind.SMALL, stepCount, 0, 0);
        }
        int splitIndex = Math.max(1, stepCount / 2 / CUSTOMER_NODES) * CUSTOMER_NODES;
        return new TreeComponent(baseId, seed, template.kind(), stepCount, splitIndex, 0);
    }

    private Template getTemplate(PlantedComponent component) {
        long baseId = component.baseId();
        return cycle.getTemplate(
                component.isGiant() ? firstGiantTemplate + NodeIds.getGiantIndex(baseId) : NodeIds.getTemplate(baseId));
    }

    private static long getStartTime(PlantedComponent component) {
        return (NodeIds.getCycle(component.baseId()) - MAX_CYCLE_SPAN) * SLOT_COUNT;
    }

    /** Returns this slice's branch of a giant component. */
    static PlantedComponent createGiant(GraphParameters parameters, Slice slice, int giantIndex) {
        long baseId = NodeIds.getGiantBaseId(slice.index(), giantIndex);
        long seed = Hashing.hash(parameters.seed(), baseId);
        return parameters.shape() == GraphShape.HUBS
                ? new HubComponent(baseId, seed)
                : new TreeComponent(baseId, seed, Kind.GIANT, Long.MAX_VALUE, 0, parameters.hotKeyShare());
    }
}
