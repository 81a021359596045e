import { type Attestation, chooseAttestorCounts, computeRoot } from "./attestation.js";
import { type Bytes, computeHash, decodeHex, encodeText, encodeUint64 } from "./bytes.js";
import { verifyByZip215 } from "./zip215.js";

export interface Threshold {
  prefix_length: number;
  required_count: number;
}

export interface Rules {
  quorum: number | undefined;
  thresholds: readonly Threshold[];
}

/** An irrevocable outcome that a gateway claims. */
export interface Claim {
  paymentId: string;
  status: "final" | "refused" | "duplicate";
  epoch: number;
}

export interface SignedDigest {
  validator: number;
  digest: Bytes;
  signature: Bytes;
}

const DOMAIN = encodeText("voltra/attestation/1");
const STATUS_BYTES = { final: 1, refused: 2, duplicate: 3 };
const MAX_CACHED_CHECK_COUNT = 8192;
const MAX_FORGERY_PROBABILITY = 2 ** -64;
/** From this size on, the listed thresholds allow for one removed key. */
const MIN_SLACK_VALIDATOR_COUNT = 312;

/** Returns the probability that the faulty fifth has requiredCount of the first prefixLength positions of a random order. */
function computeForgeryProbability(validatorCount: number, prefixLength: number, requiredCount: number): number {
  const faultyCount = Math.floor(validatorCount / 5);
  if (requiredCount > faultyCount) return 0;
  const probabilities = new Float64Array(requiredCount + 1).fill(1, 0, 1); // by faulty count; the last is "at least"
  for (let position = 0; position < Math.min(prefixLength, validatorCount); position++) {
    for (let count = requiredCount - 1; count >= 0; count--) {
      const transition = (probabilities[count]! * (faultyCount - count)) / (validatorCount - position);
      probabilities[count]! -= transition;
      probabilities[count + 1]! += transition;
    }
  }
  return probabilities[requiredCount]!;
}

/** Returns thresholds that the faulty validators do not meet with one removed key. params.SelectThresholds does the same. */
function selectThresholds(validatorCount: number, listed: readonly Threshold[]): Threshold[] {
  const namedIndex = listed.findIndex(({ prefix_length }) => prefix_length === chooseAttestorCounts(validatorCount)[1]);
  return listed.slice(0, namedIndex < 0 ? undefined : namedIndex + 1).map((threshold) => {
    if (validatorCount >= MIN_SLACK_VALIDATOR_COUNT || threshold.required_count > Math.floor(validatorCount / 5) + 1) return threshold;
    const requiredCount = Math.min(threshold.required_count + 1, validatorCount);
    return { prefix_length: Math.max(threshold.prefix_length, requiredCount), required_count: requiredCount };
  });
}

/** Returns one character for each byte. Spreading bytes would take ten times as long. */
function encodeBinary(bytes: Bytes): string {
  return Reflect.apply(String.fromCharCode, undefined, bytes);
}

/** The validators of consecutive epochs. */
export class Configuration {
  readonly validatorCount: number;
  readonly #thresholds: readonly Threshold[];
  readonly #listedThresholds: readonly Threshold[];
  readonly quorum: number | undefined;
  readonly #importedKeys: Promise<CryptoKey>[] = [];
  /** Recent and running signature checks. One root or batch statement covers many outcomes, which arrive together. */
  readonly #signatureChecks = new Map<string, Promise<boolean>>();

  constructor(readonly networkId: Bytes, readonly number: number, readonly firstEpoch: number, readonly publicKeys: readonly Bytes[], { quorum, thresholds }: Rules) {
    this.validatorCount = publicKeys.length;
    this.quorum = quorum;
    this.#listedThresholds = thresholds;
    this.#thresholds = selectThresholds(publicKeys.length, thresholds);
  }

  /** Throws a RangeError if the faulty validators alone could meet an attestation threshold. */
  checkThresholds(): void {
    const probability = this.#listedThresholds.reduce((sum, { prefix_length, required_count }) => sum + computeForgeryProbability(this.validatorCount, prefix_length, required_count), 0);
    if (probability > MAX_FORGERY_PROBABILITY) {
      throw new RangeError(`faulty validators meet attestation_thresholds with probability 2^${Math.log2(probability).toFixed(1)}, expected at most 2^-64`);
    }
  }

  /**
   * Reports whether a prefix of order, the client's own random permutation, holds enough valid
   * attestations of claim, from distinct validators, that name an epoch no later than claim.epoch.
   */
  async verifyAttestations(order: readonly number[], claim: Claim, attestations: readonly Attestation[]): Promise<boolean> {
    const byValidator = new Map<number, Attestation>();
    for (const attestation of attestations) {
      if (attestation.epoch <= claim.epoch && !byValidator.has(attestation.validator)) byValidator.set(attestation.validator, attestation);
    }
    let candidates: { rank: number; attestation: Attestation; isValid?: boolean }[] = [];
    order.forEach((validator, rank) => {
      const attestation = byValidator.get(validator);
      if (attestation) candidates.push({ rank, attestation });
    });
    const id = decodeHex(claim.paymentId, 32, "paymentId");
    const leaves = new Map<bigint, Promise<Bytes>>();
    const getLeaf = (epoch: bigint) => {
      if (!leaves.has(epoch)) leaves.set(epoch, computeHash([0], id, [STATUS_BYTES[claim.status]], encodeUint64(epoch)));
      return leaves.get(epoch)!;
    };
    // Each pass checks the fewest attestations that can suffice, and drops the invalid ones.
    for (;;) {
      const requiredCount = this.countRequired(candidates.map(({ rank }) => rank));
      if (requiredCount === undefined) return false;
      const required = candidates.slice(0, requiredCount);
      await Promise.all(required.map(async (candidate) => {
        candidate.isValid ??= await this.#verifyAttestation(await getLeaf(candidate.attestation.epoch), candidate.attestation);
      }));
      if (required.every(({ isValid }) => isValid)) return true;
      candidates = candidates.filter(({ isValid }) => isValid !== false);
    }
  }

  /** Returns the length of the shortest prefix of ranks that meets a threshold, if any does. ranks is strictly ascending. */
  countRequired(ranks: readonly number[]): number | undefined {
    const met = this.#thresholds.filter(({ prefix_length, required_count }) => (ranks[required_count - 1] ?? Infinity) < prefix_length);
    return met.length === 0 ? undefined : Math.min(...met.map(({ required_count }) => required_count));
  }

  /** Reports whether signatures, by validator index, are a quorum and all valid by ZIP-215, as in a certificate. */
  async verifyQuorum(digest: Bytes, signatures: ReadonlyMap<number, Bytes>): Promise<boolean> {
    if (!this.quorum) throw new RangeError("genesis has no parameters.quorum");
    return signatures.size >= this.quorum && this.verifySignatures([...signatures].map(([validator, signature]) => ({ validator, digest, signature })));
  }

  /** Reports whether all signatures are valid by ZIP-215. */
  async verifySignatures(signatures: readonly SignedDigest[]): Promise<boolean> {
    if (signatures.some(({ validator }) => !this.publicKeys[validator])) return false;
    const results = await Promise.all(signatures.map(({ validator, digest, signature }) => this.#verifyDigest(validator, digest, signature)));
    for (const [index, { validator, digest, signature }] of signatures.entries()) {
      if (!results[index] && !(await verifyByZip215(this.publicKeys[validator]!, digest, signature))) return false;
    }
    return true;
  }

  async #verifyAttestation(leaf: Bytes, attestation: Attestation): Promise<boolean> {
    const { validator, signature } = attestation;
    const root = await computeRoot(leaf, attestation);
    if (!this.publicKeys[validator] || !root) return false;
    return this.#verifyDigest(validator, await computeHash(DOMAIN, this.networkId, root), signature);
  }

  #verifyDigest(validator: number, digest: Bytes, signature: Bytes): Promise<boolean> {
    const cacheKey = `${validator}:${encodeBinary(digest)}${encodeBinary(signature)}`;
    if (!this.#signatureChecks.has(cacheKey)) {
      if (this.#signatureChecks.size >= MAX_CACHED_CHECK_COUNT) this.#signatureChecks.clear();
      const importedKey = (this.#importedKeys[validator] ??= crypto.subtle.importKey("raw", this.publicKeys[validator]!, "Ed25519", false, ["verify"]));
      this.#signatureChecks.set(cacheKey, importedKey.then((key) => crypto.subtle.verify("Ed25519", key, signature, digest)));
    }
    return this.#signatureChecks.get(cacheKey)!;
  }
}
