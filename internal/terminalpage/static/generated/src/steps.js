import { concatenateBytes, encodeHex } from "./bytes.js";
import { encodeVarint } from "./reader.js";
const MAX_VALIDATOR_COUNT = 10_000;
const MAX_THRESHOLD_COUNT = 64;
const PARAMETER_COUNT = 11;
const QUORUM_INDEX = 7;
const ZERO_KEY = new Uint8Array(32);
export function applySteps(previousKeys, steps) {
    const keys = [...previousKeys];
    for (const { rules, changedKeys } of steps) {
        const previousCount = keys.length;
        keys.length = rules.validatorCount;
        keys.fill(ZERO_KEY, previousCount);
        for (const [index, key] of changedKeys)
            keys[index] = key;
    }
    return keys;
}
function readRules(reader) {
    const start = reader.offset;
    const wireVersion = reader.readInteger();
    const parameters = Array.from({ length: PARAMETER_COUNT }, () => reader.readInteger(MAX_VALIDATOR_COUNT));
    const thresholds = reader.readList(MAX_THRESHOLD_COUNT, () => ({ prefix_length: reader.readInteger(), required_count: reader.readInteger() }));
    return { wireVersion, validatorCount: parameters[0], quorum: parameters[QUORUM_INDEX], thresholds, encoded: reader.encoded.slice(start, reader.offset) };
}
export function readSteps(reader, maxCount) {
    const table = reader.readList(maxCount, () => readRules(reader));
    return reader.readList(maxCount, () => {
        const [rules, firstEpoch, detailsHash] = [table[reader.readInteger(table.length - 1)], reader.readInteger(), reader.readBytes(32).slice()];
        return { rules, firstEpoch, detailsHash, changedKeys: reader.readList(rules.validatorCount, () => [reader.readInteger(rules.validatorCount - 1), reader.readBytes(32).slice()]) };
    });
}
export function encodeSteps(steps) {
    const [table, tableIndexes] = [[], new Map()];
    const encoded = steps.flatMap(({ rules, firstEpoch, detailsHash, changedKeys }) => {
        const text = encodeHex(rules.encoded);
        if (!tableIndexes.has(text)) {
            tableIndexes.set(text, tableIndexes.size);
            table.push(...rules.encoded);
        }
        const keys = changedKeys.flatMap(([index, key]) => [...encodeVarint(index), ...key]);
        return [...encodeVarint(tableIndexes.get(text)), ...encodeVarint(firstEpoch), ...detailsHash, ...encodeVarint(changedKeys.length), ...keys];
    });
    return concatenateBytes(encodeVarint(tableIndexes.size), table, encodeVarint(steps.length), encoded);
}
