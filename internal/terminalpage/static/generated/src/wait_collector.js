const MIN_PROOF_DELAY_MILLIS = 120;
const MAX_PROOF_DELAY_MILLIS = 5 * MIN_PROOF_DELAY_MILLIS;
const LAG_DECAY_DIVISOR = 8;
const PROBE_INTERVAL = 16;
export class Collector {
    gateway;
    #lagMillis = 0;
    recordProof(initialGateway, gateway, lagMillis) {
        const decayedMillis = this.#lagMillis - this.#lagMillis / LAG_DECAY_DIVISOR;
        this.#lagMillis = gateway === initialGateway ? Math.max(Math.min(lagMillis, MAX_PROOF_DELAY_MILLIS), decayedMillis) : 0;
        this.gateway = gateway;
    }
    chooseProofDelayMillis() {
        const isProbe = Math.random() * PROBE_INTERVAL < 1;
        return Math.max(isProbe ? 0 : Math.min(1.5 * this.#lagMillis, MAX_PROOF_DELAY_MILLIS), MIN_PROOF_DELAY_MILLIS);
    }
}
