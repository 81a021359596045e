// Names a client's attestors in requests, and verifies their answers. client/attestors.go does the same.
import { chooseAttestorCounts, decodeAttestations, drawOrder, encodeAttestors, parseProof } from "./attestation.js";
import { isBatchCertificate, verifyBatchCertificate } from "./batch_certificate.js";
import type { Claim, Configuration } from "./configuration.js";
import { TrustExpiredError } from "./errors.js";
import type { JsonResponse } from "./http.js";
import { ATTESTATION_PERIOD_DAYS } from "./network.js";
import { type SaleStart, selectAttestations } from "./sale_start.js";
import type { LinkMeter } from "./slow_link.js";
import type { Updater } from "./updates.js";

/** A random permutation of the validators of one configuration. */
export interface Order {
  configuration: Configuration;
  validators: readonly number[];
  expiryMillis: number;
}

/** The base64 of the attestations of a response, and the order of its request. */
export interface AttestationProof {
  text: string;
  order: Order;
}

export type OutcomeResponse = JsonResponse & { order: Order };

const ORDER_LIFETIME_MILLIS = 3_600_000;

export class Attestors {
  #order: Order | undefined;

  constructor(private readonly updater: Updater, private readonly link: LinkMeter, private readonly trustGateways: boolean, private readonly verifyLatestHeader: (signal: AbortSignal) => Promise<unknown>) {}

  /** Calls sendRequest with a suffix of the query string. If asksForProof, that names the attestors, and a change of the validators repeats the request. */
  async requestOutcomes(gateway: string, asksForProof: boolean, signal: AbortSignal, sendRequest: (parameter: string) => Promise<JsonResponse>): Promise<OutcomeResponse> {
    for (;;) {
      const order = this.#getOrder();
      const parameter = asksForProof && !this.trustGateways ? this.#formatProofQuery(order) : "";
      const response = await sendRequest(parameter);
      await this.updater.followConfiguration(gateway, response, signal);
      if (!parameter || response.status >= 300 || this.#isCurrent(order)) return { ...response, order };
    }
  }

  /** Reports whether proof shows claim. After ATTESTATION_PERIOD_DAYS, that needs a gateway which proves a recent checkpoint. */
  async verifyClaim(claim: Claim, { text, order }: AttestationProof, start: SaleStart | undefined, signal: AbortSignal): Promise<boolean> {
    if (this.trustGateways) return true;
    const { network } = this.updater;
    if (!network.acceptsAttestations()) {
      network.checkExpiry();
      await this.verifyLatestHeader(signal).catch(() => {}); // The network has the result, also that of a concurrent call.
      if (!network.acceptsAttestations()) return false;
    }
    const { configuration, validators } = order;
    if (!this.#isCurrent(order)) return false;
    const proof = parseProof(text, validators.length);
    if (isBatchCertificate(proof)) return verifyBatchCertificate({ configuration, configurationHash: network.chain.latestHash, order: validators, clockMillis: Date.now() }, claim, proof);
    return configuration.verifyAttestations(validators, claim, selectAttestations(start, claim.epoch, decodeAttestations(proof)));
  }

  /** Throws if verifyClaim rejects every proof. Call it once no receipt can replace that. */
  checkAttestationPeriod(): void {
    if (!this.updater.network.acceptsAttestations()) throw new TrustExpiredError(`no checkpoint of the last ${ATTESTATION_PERIOD_DAYS} days by the clock of this device confirms the validators`);
  }

  /** On a slow link it asks for no batch certificate, because attestations are a quarter smaller. */
  #formatProofQuery({ validators }: Order): string {
    const attestors = `&attestors=${encodeAttestors(validators.slice(0, chooseAttestorCounts(validators.length)[1]))}`;
    return this.link.hasSlowBody() ? attestors : `${attestors}&certificate_clock=${Math.max(0, Math.floor(Date.now() / 1000))}`;
  }

  #isCurrent({ configuration }: Order): boolean {
    return configuration === this.updater.network.chain.latest;
  }

  /** Only time and a verified change cause a new order: if a retry did, a gateway could fail requests until a draw favors the faulty validators. */
  #getOrder(): Order {
    if (!this.#order || !this.#isCurrent(this.#order) || performance.now() >= this.#order.expiryMillis) {
      const configuration = this.updater.network.chain.latest;
      this.#order = { configuration, validators: drawOrder(configuration.validatorCount), expiryMillis: performance.now() + ORDER_LIFETIME_MILLIS };
    }
    return this.#order;
  }
}
