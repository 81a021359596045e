import { chooseAttestorCounts, computeRoot } from "./attestation.js";
import { computeHash, decodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { verifyByZip215 } from "./zip215.js";
const DOMAIN = encodeText("voltra/attestation/1");
const STATUS_BYTES = { final: 1, refused: 2, duplicate: 3 };
const MAX_CACHED_CHECK_COUNT = 8192;
const MAX_FORGERY_PROBABILITY = 2 ** -64;
const MIN_SLACK_VALIDATOR_COUNT = 312;
function computeForgeryProbability(validatorCount, prefixLength, requiredCount) {
    const faultyCount = Math.floor(validatorCount / 5);
    if (requiredCount > faultyCount)
        return 0;
    const probabilities = new Float64Array(requiredCount + 1).fill(1, 0, 1);
    for (let position = 0; position < Math.min(prefixLength, validatorCount); position++) {
        for (let count = requiredCount - 1; count >= 0; count--) {
            const transition = (probabilities[count] * (faultyCount - count)) / (validatorCount - position);
            probabilities[count] -= transition;
            probabilities[count + 1] += transition;
        }
    }
    return probabilities[requiredCount];
}
function selectThresholds(validatorCount, listed) {
    const namedIndex = listed.findIndex(({ prefix_length }) => prefix_length === chooseAttestorCounts(validatorCount)[1]);
    return listed.slice(0, namedIndex < 0 ? undefined : namedIndex + 1).map((threshold) => {
        if (validatorCount >= MIN_SLACK_VALIDATOR_COUNT || threshold.required_count > Math.floor(validatorCount / 5) + 1)
            return threshold;
        const requiredCount = Math.min(threshold.required_count + 1, validatorCount);
        return { prefix_length: Math.max(threshold.prefix_length, requiredCount), required_count: requiredCount };
    });
}
function encodeBinary(bytes) {
    return Reflect.apply(String.fromCharCode, undefined, bytes);
}
export class Configuration {
    networkId;
    number;
    firstEpoch;
    publicKeys;
    validatorCount;
    #thresholds;
    #listedThresholds;
    quorum;
    #importedKeys = [];
    #signatureChecks = new Map();
    constructor(networkId, number, firstEpoch, publicKeys, { quorum, thresholds }) {
        this.networkId = networkId;
        this.number = number;
        this.firstEpoch = firstEpoch;
        this.publicKeys = publicKeys;
        this.validatorCount = publicKeys.length;
        this.quorum = quorum;
        this.#listedThresholds = thresholds;
        this.#thresholds = selectThresholds(publicKeys.length, thresholds);
    }
    checkThresholds() {
        const probability = this.#listedThresholds.reduce((sum, { prefix_length, required_count }) => sum + computeForgeryProbability(this.validatorCount, prefix_length, required_count), 0);
        if (probability > MAX_FORGERY_PROBABILITY) {
            throw new RangeError(`faulty validators meet attestation_thresholds with probability 2^${Math.log2(probability).toFixed(1)}, expected at most 2^-64`);
        }
    }
    async verifyAttestations(order, claim, attestations) {
        const byValidator = new Map();
        for (const attestation of attestations) {
            if (attestation.epoch <= claim.epoch && !byValidator.has(attestation.validator))
                byValidator.set(attestation.validator, attestation);
        }
        let candidates = [];
        order.forEach((validator, rank) => {
            const attestation = byValidator.get(validator);
            if (attestation)
                candidates.push({ rank, attestation });
        });
        const id = decodeHex(claim.paymentId, 32, "paymentId");
        const leaves = new Map();
        const getLeaf = (epoch) => {
            if (!leaves.has(epoch))
                leaves.set(epoch, computeHash([0], id, [STATUS_BYTES[claim.status]], encodeUint64(epoch)));
            return leaves.get(epoch);
        };
        for (;;) {
            const requiredCount = this.countRequired(candidates.map(({ rank }) => rank));
            if (requiredCount === undefined)
                return false;
            const required = candidates.slice(0, requiredCount);
            await Promise.all(required.map(async (candidate) => {
                candidate.isValid ??= await this.#verifyAttestation(await getLeaf(candidate.attestation.epoch), candidate.attestation);
            }));
            if (required.every(({ isValid }) => isValid))
                return true;
            candidates = candidates.filter(({ isValid }) => isValid !== false);
        }
    }
    countRequired(ranks) {
        const met = this.#thresholds.filter(({ prefix_length, required_count }) => (ranks[required_count - 1] ?? Infinity) < prefix_length);
        return met.length === 0 ? undefined : Math.min(...met.map(({ required_count }) => required_count));
    }
    async verifyQuorum(digest, signatures) {
        if (!this.quorum)
            throw new RangeError("genesis has no parameters.quorum");
        return signatures.size >= this.quorum && this.verifySignatures([...signatures].map(([validator, signature]) => ({ validator, digest, signature })));
    }
    async verifySignatures(signatures) {
        if (signatures.some(({ validator }) => !this.publicKeys[validator]))
            return false;
        const results = await Promise.all(signatures.map(({ validator, digest, signature }) => this.#verifyDigest(validator, digest, signature)));
        for (const [index, { validator, digest, signature }] of signatures.entries()) {
            if (!results[index] && !(await verifyByZip215(this.publicKeys[validator], digest, signature)))
                return false;
        }
        return true;
    }
    async #verifyAttestation(leaf, attestation) {
        const { validator, signature } = attestation;
        const root = await computeRoot(leaf, attestation);
        if (!this.publicKeys[validator] || !root)
            return false;
        return this.#verifyDigest(validator, await computeHash(DOMAIN, this.networkId, root), signature);
    }
    #verifyDigest(validator, digest, signature) {
        const cacheKey = `${validator}:${encodeBinary(digest)}${encodeBinary(signature)}`;
        if (!this.#signatureChecks.has(cacheKey)) {
            if (this.#signatureChecks.size >= MAX_CACHED_CHECK_COUNT)
                this.#signatureChecks.clear();
            const importedKey = (this.#importedKeys[validator] ??= crypto.subtle.importKey("raw", this.publicKeys[validator], "Ed25519", false, ["verify"]));
            this.#signatureChecks.set(cacheKey, importedKey.then((key) => crypto.subtle.verify("Ed25519", key, signature, digest)));
        }
        return this.#signatureChecks.get(cacheKey);
    }
}
