import { computeHash, concatenateBytes, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { Chain, FORMAT_VERSION } from "./chain.js";
import { TrustExpiredError } from "./errors.js";
import { ZERO_HASH } from "./header.js";
import { Reader, encodeVarint, requireThat } from "./reader.js";
import { encodeSteps, readSteps } from "./steps.js";
import { parseUint64 } from "./values.js";
export const ATTESTATION_PERIOD_DAYS = 7;
const CERTIFICATE_PERIOD_DAYS = 400;
const FIRST_GENESIS_WIRE_VERSION = 9;
const DAY_MILLIS = 86_400_000;
const STATE_DOMAIN = encodeText("voltra/network-state/1");
export class Network {
    id;
    #genesisChain;
    #genesisMillis;
    #minFirstDeposit;
    #anchor;
    constructor(genesis) {
        const isValidThreshold = ({ prefix_length, required_count }) => Number.isInteger(required_count) && required_count >= 1 && prefix_length >= required_count;
        if (!genesis?.validators?.length || !genesis.attestation_thresholds?.length || !genesis.attestation_thresholds.every(isValidThreshold)) {
            throw new RangeError("genesis must be the parsed genesis file, with validators and attestation_thresholds");
        }
        const id = decodeHex(genesis.network_id, 32, "network_id");
        const rules = { wireVersion: genesis.wire_version ?? FIRST_GENESIS_WIRE_VERSION, validatorCount: genesis.validators.length, quorum: genesis.parameters?.quorum, thresholds: genesis.attestation_thresholds, encoded: new Uint8Array() };
        const changedKeys = genesis.validators.map((validator, index) => [index, decodeHex(validator.public_key, 32, "public_key")]);
        this.id = encodeHex(id);
        this.#genesisMillis = genesis.time_ms ?? 0;
        this.#minFirstDeposit = genesis.min_first_deposit;
        this.#genesisChain = new Chain(id, [{ rules, firstEpoch: 0, detailsHash: ZERO_HASH, changedKeys }]);
        this.#anchor = { chain: this.#genesisChain, confirmedMillis: genesis.time_ms || Date.now(), nextHeaderNumber: 0, loadedMillis: Date.now() };
    }
    get configurationNumber() {
        return this.chain.latest.number;
    }
    get validatorCount() {
        return this.chain.latest.validatorCount;
    }
    getMinFirstDeposit() {
        return parseUint64(this.#minFirstDeposit, "min_first_deposit of the genesis");
    }
    get chain() {
        return this.#anchor.chain;
    }
    get wireVersion() {
        return this.chain.steps.at(-1).rules.wireVersion;
    }
    get firstHeaderNumber() {
        return Math.max(this.chain.latest.firstEpoch - 1, 0);
    }
    checkThresholds() {
        this.chain.latest.checkThresholds();
    }
    verifyAttestations(order, claim, attestations) {
        return this.chain.latest.verifyAttestations(order, claim, attestations);
    }
    async applyUpdate(update) {
        const { chain } = this;
        const result = await chain.applyUpdate(new Uint8Array(update));
        if (chain !== this.chain)
            return this.applyUpdate(update);
        if (!result)
            return;
        this.recordHeader(result.header);
        this.#anchor = { ...this.#anchor, chain: result.chain };
    }
    async encodeState() {
        const { chain, confirmedMillis, nextHeaderNumber, loadedMillis } = this.#anchor;
        const content = concatenateBytes([FORMAT_VERSION], [confirmedMillis, nextHeaderNumber, loadedMillis].flatMap(encodeVarint), encodeSteps(chain.steps.slice(1)));
        return concatenateBytes(content, await computeHash(STATE_DOMAIN, chain.networkId, content));
    }
    async restoreState(state) {
        const reader = new Reader(new Uint8Array(state.subarray(0, -32)), "network state");
        const checksum = await computeHash(STATE_DOMAIN, this.chain.networkId, reader.encoded);
        requireThat(encodeHex(checksum) === encodeHex(state.subarray(-32)), `the network state is damaged, or is not of network ${this.id}`);
        reader.checkVersion(FORMAT_VERSION);
        const [confirmedMillis, nextHeaderNumber, loadedMillis, steps] = [reader.readInteger(), reader.readInteger(), reader.readInteger(), readSteps(reader, state.length)];
        reader.checkEnd();
        const chain = await this.#genesisChain.appendSteps(steps);
        const isConfirmedEarlier = chain.latest.number > 0 && chain.latest.number === this.configurationNumber && confirmedMillis < this.#anchor.confirmedMillis;
        if (chain.latest.number >= this.configurationNumber && !isConfirmedEarlier)
            this.#anchor = { chain, confirmedMillis, nextHeaderNumber, loadedMillis };
    }
    acceptsAttestations() {
        return Date.now() - this.#anchor.confirmedMillis <= ATTESTATION_PERIOD_DAYS * DAY_MILLIS;
    }
    checkExpiry() {
        if (this.configurationNumber > 0 && !this.#lacksLoadTime() && Date.now() - Math.max(this.#anchor.confirmedMillis, this.#anchor.loadedMillis) > CERTIFICATE_PERIOD_DAYS * DAY_MILLIS) {
            throw new TrustExpiredError("the trust period of the known validators is over; check the clock of this device, or load a newer network state from a source that you trust");
        }
    }
    recordHeader({ checkpoint: { number }, timeMillis, timeFloorMillis }) {
        this.checkExpiry();
        const [anchor, nowMillis] = [this.#anchor, Date.now()];
        if (this.#lacksLoadTime())
            anchor.loadedMillis = nowMillis;
        if (number + 2 < anchor.chain.latest.firstEpoch)
            return;
        const headerMillis = Math.min(timeMillis, nowMillis);
        if (number >= anchor.nextHeaderNumber && headerMillis > anchor.confirmedMillis) {
            [anchor.confirmedMillis, anchor.nextHeaderNumber, anchor.loadedMillis] = [headerMillis, number + 1, Math.min(anchor.loadedMillis, nowMillis)];
        }
        if (timeFloorMillis > nowMillis && !this.#lacksLoadTime())
            anchor.loadedMillis = Math.max(anchor.loadedMillis, timeFloorMillis);
    }
    #lacksLoadTime() {
        return this.#anchor.nextHeaderNumber === 0 && this.#anchor.loadedMillis < this.#genesisMillis;
    }
}
