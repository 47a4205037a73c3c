// Finds the node that the user means.
import { callApi, listItems } from "./api.js";

const SURROUNDING_WHITESPACE = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;

/**
 * Resolves to { key, otherKey }. Surrounding whitespace is usually left from pasting, but a stored key may have it too.
 * If both spellings exist, a typed key means the trimmed one, a link means the exact one, and otherKey is the other.
 */
export async function resolveKey(givenKey, isTyped) {
  const trimmedKey = givenKey.replace(SURROUNDING_WHITESPACE, "");
  if (trimmedKey === givenKey) return { key: givenKey };
  const [isGivenStored, isTrimmedStored] = await Promise.all([isStored(givenKey), isStored(trimmedKey)]);
  if (!isGivenStored) return { key: trimmedKey };
  if (!isTrimmedStored) return { key: givenKey };
  return isTyped ? { key: trimmedKey, otherKey: givenKey } : { key: givenKey, otherKey: trimmedKey };
}

/** Resolves to { key } for one member of the component. */
export async function resolveComponent(componentId) {
  const { items } = await listItems("members", "members", { componentId }, 1);
  if (items.length === 0)
    throw new Error(`No component has the id ${componentId} now. It may have merged into another.`);
  return { key: items[0] };
}

async function isStored(key) {
  try {
    return (await callApi("component", { node: key })).exists;
  } catch (error) {
    if (error.code === "INVALID_ARGUMENT") return false;
    throw error;
  }
}
