package io.stitchgraph.simulation;

import io.stitchgraph.platform.Knobs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Lowers a random part of the knobs. Each value depends only on the seed and the name, so a new knob changes no other. */
final class SeedKnobs implements Knobs {
    private final long seed;
    private final double probability;
    private final Map<String, Integer> valuesByName = new TreeMap<>();
    private final Map<String, Integer> loweredValuesByName = new TreeMap<>();
    private final List<String> minimizedNames = new ArrayList<>();

    /** @param probability the chance of each knob to be lowered */
    SeedKnobs(long seed, double probability) {
        this.seed = seed;
        this.probability = probability;
    }

    /** Gives the knobs with names their lowest values. None may have been read. */
    void minimizeKnobs(List<String> names) {
        minimizedNames.addAll(names);
    }

    @Override
    public int getValue(String name, int minValue, int defaultValue) {
        return valuesByName.computeIfAbsent(name, _ -> {
            if (minimizedNames.contains(name)) {
                loweredValuesByName.put(name, minValue);
                return minValue;
            }
            var random = new SplittableRandom(31 * seed + name.hashCode()).split();
            if (minValue == defaultValue || !Draws.drawChance(random, probability)) {
                return defaultValue;
            }
            // The graphs of a seed are so small that only the lowest values take effect.
            int value = Draws.drawLogUniform(random, minValue, (int) Math.min(16L * minValue, defaultValue - 1));
            loweredValuesByName.put(name, value);
            return value;
        });
    }

    /** Returns the knobs that have been read and are below their defaults. */
    Map<String, Integer> getLoweredValues() {
        return loweredValuesByName;
    }
}
