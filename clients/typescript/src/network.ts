import type { Attestation } from "./attestation.js";
import { type Bytes, computeHash, concatenateBytes, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { Chain, FORMAT_VERSION } from "./chain.js";
import type { Claim, Threshold } from "./configuration.js";
import { TrustExpiredError } from "./errors.js";
import { type Header, ZERO_HASH } from "./header.js";
import { Reader, encodeVarint, requireThat } from "./reader.js";
import { type Step, encodeSteps, readSteps } from "./steps.js";
import { parseUint64 } from "./values.js";

/** The fields of the genesis file that a client needs. */
export interface Genesis {
  network_id: string;
  /** The trust periods start at this time, or without it when the Network is created. */
  time_ms?: number;
  /** Only certificates need it. */
  parameters?: { quorum: number };
  /** Minor units. Only key records need it. */
  min_first_deposit?: string;
  /** Only reserves need it. Without it, they accept a gateway's claim that no outage has postponed a deadline. */
  wire_version?: number;
  attestation_thresholds: Threshold[];
  validators: { public_key: string }[];
}

/** A chain with the time at which its latest configuration was last known not to have ended. */
interface Anchor {
  chain: Chain;
  confirmedMillis: number;
  /** Exceeds the numbers of the headers that have confirmed the chain, so one with a future time confirms it only once. */
  nextHeaderNumber: number;
  /** When the user supplied the genesis. CERTIFICATE_PERIOD_DAYS start no earlier, because the first updates can be older. recordHeader corrects a value from a wrong clock. */
  loadedMillis: number;
}

export const ATTESTATION_PERIOD_DAYS = 7;
const CERTIFICATE_PERIOD_DAYS = 400;
/** That of a genesis file of version 1. */
const FIRST_GENESIS_WIRE_VERSION = 9;
const DAY_MILLIS = 86_400_000;
const STATE_DOMAIN = encodeText("voltra/network-state/1");

/**
 * The trust anchor of a client: the validators of one genesis, and their certified changes, which a Client adds by itself.
 * Obtain the genesis from a source that you trust, never from a gateway.
 */
export class Network {
  readonly id: string;
  readonly #genesisChain: Chain;
  readonly #genesisMillis: number;
  readonly #minFirstDeposit: string | undefined;
  #anchor: Anchor;

  constructor(genesis: Genesis) {
    const isValidThreshold = ({ prefix_length, required_count }: Threshold) => Number.isInteger(required_count) && required_count >= 1 && prefix_length >= required_count;
    if (!genesis?.validators?.length || !genesis.attestation_thresholds?.length || !genesis.attestation_thresholds.every(isValidThreshold)) {
      throw new RangeError("genesis must be the parsed genesis file, with validators and attestation_thresholds");
    }
    const id = decodeHex(genesis.network_id, 32, "network_id");
    const rules = { wireVersion: genesis.wire_version ?? FIRST_GENESIS_WIRE_VERSION, validatorCount: genesis.validators.length, quorum: genesis.parameters?.quorum, thresholds: genesis.attestation_thresholds, encoded: new Uint8Array() };
    const changedKeys: Step["changedKeys"] = genesis.validators.map((validator, index) => [index, decodeHex(validator.public_key, 32, "public_key")]);
    this.id = encodeHex(id);
    this.#genesisMillis = genesis.time_ms ?? 0;
    this.#minFirstDeposit = genesis.min_first_deposit;
    this.#genesisChain = new Chain(id, [{ rules, firstEpoch: 0, detailsHash: ZERO_HASH, changedKeys }]);
    this.#anchor = { chain: this.#genesisChain, confirmedMillis: genesis.time_ms || Date.now(), nextHeaderNumber: 0, loadedMillis: Date.now() };
  }

  /** How many changes of the validators are verified. */
  get configurationNumber(): number {
    return this.chain.latest.number;
  }

  get validatorCount(): number {
    return this.chain.latest.validatorCount;
  }

  /** Returns the smallest amount that creates an account. It throws a RangeError if the genesis lacks it. */
  getMinFirstDeposit(): bigint {
    return parseUint64(this.#minFirstDeposit, "min_first_deposit of the genesis");
  }

  /** @internal */
  get chain(): Chain {
    return this.#anchor.chain;
  }

  /** @internal That of the latest configuration. */
  get wireVersion(): number {
    return this.chain.steps.at(-1)!.rules.wireVersion;
  }

  /** @internal The first header that the latest configuration certifies. Removed keys can give an earlier one any time. */
  get firstHeaderNumber(): number {
    return Math.max(this.chain.latest.firstEpoch - 1, 0);
  }

  /** Throws a RangeError if the faulty validators alone could meet an attestation threshold. Client calls it. */
  checkThresholds(): void {
    this.chain.latest.checkThresholds();
  }

  /** Is Configuration.verifyAttestations for the latest configuration. It does not check the trust period. */
  verifyAttestations(order: readonly number[], claim: Claim, attestations: readonly Attestation[]): Promise<boolean> {
    return this.chain.latest.verifyAttestations(order, claim, attestations);
  }

  /** Verifies and adds one result of Client.fetchUpdates. It throws a RangeError or a TrustExpiredError. */
  async applyUpdate(update: Uint8Array): Promise<void> {
    const { chain } = this;
    const result = await chain.applyUpdate(new Uint8Array(update));
    if (chain !== this.chain) return this.applyUpdate(update); // A concurrent call has changed the trusted keys.
    if (!result) return;
    this.recordHeader(result.header);
    this.#anchor = { ...this.#anchor, chain: result.chain };
  }

  /**
   * Returns what is verified since the genesis. Store it, and pass it to restoreState after the next start,
   * which otherwise trusts the keys of the genesis again. It holds no proof, so protect it like the genesis file.
   */
  async encodeState(): Promise<Bytes> {
    const { chain, confirmedMillis, nextHeaderNumber, loadedMillis } = this.#anchor;
    const content = concatenateBytes([FORMAT_VERSION], [confirmedMillis, nextHeaderNumber, loadedMillis].flatMap(encodeVarint), encodeSteps(chain.steps.slice(1)));
    return concatenateBytes(content, await computeHash(STATE_DOMAIN, chain.networkId, content));
  }

  /** Continues from a result of encodeState of either SDK, unless a later configuration, or a later confirmation of the same one, is known. It throws a RangeError. */
  async restoreState(state: Uint8Array): Promise<void> {
    const reader = new Reader(new Uint8Array(state.subarray(0, -32)), "network state");
    const checksum = await computeHash(STATE_DOMAIN, this.chain.networkId, reader.encoded);
    requireThat(encodeHex(checksum) === encodeHex(state.subarray(-32)), `the network state is damaged, or is not of network ${this.id}`);
    reader.checkVersion(FORMAT_VERSION);
    const [confirmedMillis, nextHeaderNumber, loadedMillis, steps] = [reader.readInteger(), reader.readInteger(), reader.readInteger(), readSteps(reader, state.length)];
    reader.checkEnd();
    const chain = await this.#genesisChain.appendSteps(steps);
    const isConfirmedEarlier = chain.latest.number > 0 && chain.latest.number === this.configurationNumber && confirmedMillis < this.#anchor.confirmedMillis;
    if (chain.latest.number >= this.configurationNumber && !isConfirmedEarlier) this.#anchor = { chain, confirmedMillis, nextHeaderNumber, loadedMillis };
  }

  /** @internal */
  acceptsAttestations(): boolean {
    return Date.now() - this.#anchor.confirmedMillis <= ATTESTATION_PERIOD_DAYS * DAY_MILLIS;
  }

  /** @internal The genesis alone does not expire. */
  checkExpiry(): void {
    if (this.configurationNumber > 0 && !this.#lacksLoadTime() && Date.now() - Math.max(this.#anchor.confirmedMillis, this.#anchor.loadedMillis) > CERTIFICATE_PERIOD_DAYS * DAY_MILLIS) {
      throw new TrustExpiredError("the trust period of the known validators is over; check the clock of this device, or load a newer network state from a source that you trust");
    }
  }

  /** @internal Renews the trust periods by a verified header. */
  recordHeader({ checkpoint: { number }, timeMillis, timeFloorMillis }: Header): void {
    this.checkExpiry();
    const [anchor, nowMillis] = [this.#anchor, Date.now()];
    if (this.#lacksLoadTime()) anchor.loadedMillis = nowMillis;
    if (number + 2 < anchor.chain.latest.firstEpoch) return;
    const headerMillis = Math.min(timeMillis, nowMillis);
    if (number >= anchor.nextHeaderNumber && headerMillis > anchor.confirmedMillis) {
      [anchor.confirmedMillis, anchor.nextHeaderNumber, anchor.loadedMillis] = [headerMillis, number + 1, Math.min(anchor.loadedMillis, nowMillis)];
    }
    // A time floor is never ahead of the real time, so a later one proves that the clock is slow.
    if (timeFloorMillis > nowMillis && !this.#lacksLoadTime()) anchor.loadedMillis = Math.max(anchor.loadedMillis, timeFloorMillis);
  }

  /** Reports whether the device's clock has preceded the genesis at the load and at every header since. */
  #lacksLoadTime(): boolean {
    return this.#anchor.nextHeaderNumber === 0 && this.#anchor.loadedMillis < this.#genesisMillis;
  }
}
