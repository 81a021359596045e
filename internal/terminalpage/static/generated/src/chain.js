import { computeHash, concatenateBytes, encodeHex, encodeText } from "./bytes.js";
import { Configuration } from "./configuration.js";
import { ZERO_HASH, checkCertificate, decodeCertificate, parseHeader } from "./header.js";
import { Reader, encodeVarint, requireThat } from "./reader.js";
import { applySteps, readSteps } from "./steps.js";
export const FORMAT_VERSION = 1;
const SUMMARY_VERSION = 1;
const SUMMARY_DOMAIN = encodeText("voltra/configuration/1");
const VOTING_KEYS_DOMAIN = encodeText("voltra/voting-keys/1");
const MAX_STEP_COUNT = 1024;
export class Chain {
    networkId;
    steps;
    hashes;
    latest;
    #earlier;
    constructor(networkId, steps, hashes = [ZERO_HASH]) {
        this.networkId = networkId;
        this.steps = steps;
        this.hashes = hashes;
        this.latest = this.#buildConfiguration(steps);
    }
    get latestHash() {
        return encodeHex(this.hashes.at(-1));
    }
    async verifyHeader(header, certificate) {
        const { number } = header.checkpoint;
        const steps = this.steps.filter(({ firstEpoch }) => firstEpoch <= number + 1);
        requireThat(header.configurationRoot === encodeHex(this.hashes[steps.length - 1]), `header ${number} names a configuration of validators that no verified update has`);
        const signers = [this.latest, this.#earlier].find((cached) => cached?.number === steps.length - 1) ?? (this.#earlier = this.#buildConfiguration(steps));
        await checkCertificate(signers, header.checkpoint, decodeCertificate(certificate));
    }
    async applyUpdate(encoded) {
        const [reader, { latest }] = [new Reader(encoded, "update"), this];
        reader.checkVersion(FORMAT_VERSION);
        const [previousNumber, steps, encodedHeader, certificate] = [reader.readInteger(), readSteps(reader, MAX_STEP_COUNT), reader.readBytes(), decodeCertificate(reader.readBytes())];
        reader.checkEnd();
        requireThat(previousNumber <= latest.number, `update follows configuration ${previousNumber}, expected at most ${latest.number}`);
        const added = steps.slice(latest.number - previousNumber);
        if (added.length === 0)
            return undefined;
        const [header, { firstEpoch }] = [await parseHeader(encodeHex(this.networkId), encodedHeader), added.at(-1)];
        const expectedEpoch = header.checkpoint.number + 2;
        requireThat(firstEpoch === expectedEpoch && firstEpoch > latest.firstEpoch, `update has the first epoch ${firstEpoch}, expected ${expectedEpoch} and above ${latest.firstEpoch}`);
        const signers = this.#buildConfiguration([...this.steps, ...added.slice(0, -1)]);
        const signerKeys = new Set(signers.publicKeys.filter((_, index) => certificate.signatures.has(index)).map(encodeHex));
        const trustedCount = latest.publicKeys.filter((key) => signerKeys.has(encodeHex(key))).length;
        requireThat(5 * trustedCount > 2 * latest.validatorCount, `certificate has ${trustedCount} signers with a trusted key, expected over two fifths of ${latest.validatorCount}`);
        await checkCertificate(signers, header.checkpoint, certificate);
        const chain = await this.appendSteps(added);
        requireThat(chain.latestHash === header.pendingConfigurationRoot, `configuration ${chain.latest.number} has another hash than its header`);
        return { chain, header };
    }
    async appendSteps(added) {
        const hashes = [...this.hashes];
        let keys = this.latest.publicKeys;
        for (const step of added) {
            keys = applySteps(keys, [step]);
            const keysHash = await computeHash(VOTING_KEYS_DOMAIN, this.networkId, ...keys);
            const prefix = concatenateBytes([SUMMARY_VERSION], encodeVarint(hashes.length), encodeVarint(step.firstEpoch), step.rules.encoded);
            hashes.push(await computeHash(SUMMARY_DOMAIN, this.networkId, prefix, hashes.at(-1), keysHash, step.detailsHash));
        }
        return new Chain(this.networkId, [...this.steps, ...added], hashes);
    }
    #buildConfiguration(steps) {
        const { firstEpoch, rules } = steps.at(-1);
        return new Configuration(this.networkId, steps.length - 1, firstEpoch, applySteps([], steps), rules);
    }
}
