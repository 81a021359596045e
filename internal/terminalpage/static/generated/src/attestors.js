import { chooseAttestorCounts, decodeAttestations, drawOrder, encodeAttestors, parseProof } from "./attestation.js";
import { isBatchCertificate, verifyBatchCertificate } from "./batch_certificate.js";
import { TrustExpiredError } from "./errors.js";
import { ATTESTATION_PERIOD_DAYS } from "./network.js";
import { selectAttestations } from "./sale_start.js";
const ORDER_LIFETIME_MILLIS = 3_600_000;
export class Attestors {
    updater;
    link;
    trustGateways;
    verifyLatestHeader;
    #order;
    constructor(updater, link, trustGateways, verifyLatestHeader) {
        this.updater = updater;
        this.link = link;
        this.trustGateways = trustGateways;
        this.verifyLatestHeader = verifyLatestHeader;
    }
    async requestOutcomes(gateway, asksForProof, signal, sendRequest) {
        for (;;) {
            const order = this.#getOrder();
            const parameter = asksForProof && !this.trustGateways ? this.#formatProofQuery(order) : "";
            const response = await sendRequest(parameter);
            await this.updater.followConfiguration(gateway, response, signal);
            if (!parameter || response.status >= 300 || this.#isCurrent(order))
                return { ...response, order };
        }
    }
    async verifyClaim(claim, { text, order }, start, signal) {
        if (this.trustGateways)
            return true;
        const { network } = this.updater;
        if (!network.acceptsAttestations()) {
            network.checkExpiry();
            await this.verifyLatestHeader(signal).catch(() => { });
            if (!network.acceptsAttestations())
                return false;
        }
        const { configuration, validators } = order;
        if (!this.#isCurrent(order))
            return false;
        const proof = parseProof(text, validators.length);
        if (isBatchCertificate(proof))
            return verifyBatchCertificate({ configuration, configurationHash: network.chain.latestHash, order: validators, clockMillis: Date.now() }, claim, proof);
        return configuration.verifyAttestations(validators, claim, selectAttestations(start, claim.epoch, decodeAttestations(proof)));
    }
    checkAttestationPeriod() {
        if (!this.updater.network.acceptsAttestations())
            throw new TrustExpiredError(`no checkpoint of the last ${ATTESTATION_PERIOD_DAYS} days by the clock of this device confirms the validators`);
    }
    #formatProofQuery({ validators }) {
        const attestors = `&attestors=${encodeAttestors(validators.slice(0, chooseAttestorCounts(validators.length)[1]))}`;
        return this.link.hasSlowBody() ? attestors : `${attestors}&certificate_clock=${Math.max(0, Math.floor(Date.now() / 1000))}`;
    }
    #isCurrent({ configuration }) {
        return configuration === this.updater.network.chain.latest;
    }
    #getOrder() {
        if (!this.#order || !this.#isCurrent(this.#order) || performance.now() >= this.#order.expiryMillis) {
            const configuration = this.updater.network.chain.latest;
            this.#order = { configuration, validators: drawOrder(configuration.validatorCount), expiryMillis: performance.now() + ORDER_LIFETIME_MILLIS };
        }
        return this.#order;
    }
}
