package io.stitchgraph.simulation;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;

/** Random distributions. */
final class Draws {
    private Draws() {}

    static <T> T drawElement(SplittableRandom random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    static <T> T drawWeighted(SplittableRandom random, List<T> elements, ToIntFunction<T> getWeight) {
        int remainingWeight =
                random.nextInt(elements.stream().mapToInt(getWeight).sum());
        int index = 0;
        while (remainingWeight >= getWeight.applyAsInt(elements.get(index))) {
            remainingWeight -= getWeight.applyAsInt(elements.get(index++));
        }
        return elements.get(index);
    }

    /** Returns a value from min to max, both included, with each order of magnitude equally likely. */
    static int drawLogUniform(SplittableRandom random, int min, int max) {
        return Math.min(max, (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble())));
    }

    static Duration drawMillis(SplittableRandom random, int minMillis, int maxMillis) {
        return Duration.ofMillis(drawLogUniform(random, minMillis, maxMillis));
    }

    static boolean drawChance(SplittableRandom random, double probability) {
        return random.nextDouble() < probability;
    }
}
