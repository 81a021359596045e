// The policy and the constants are those of internal/failover/wait.go.
const MIN_PROOF_DELAY_MILLIS = 120;
const MAX_PROOF_DELAY_MILLIS = 5 * MIN_PROOF_DELAY_MILLIS;
const LAG_DECAY_DIVISOR = 8;
const PROBE_INTERVAL = 16;

/** What a client's waits have learned about the gateway that collects their attestations. */
export class Collector {
  /** The gateway that was the first to prove a payment in the latest wait. */
  gateway: string | undefined;
  /** The recent maximum of the time from a wait's first report to that proof. */
  #lagMillis = 0;

  /** initialGateway was the collector at the start of the wait. The lag of another gateway includes the proof delay itself, and is ignored. */
  recordProof(initialGateway: string | undefined, gateway: string | undefined, lagMillis: number): void {
    const decayedMillis = this.#lagMillis - this.#lagMillis / LAG_DECAY_DIVISOR;
    this.#lagMillis = gateway === initialGateway ? Math.max(Math.min(lagMillis, MAX_PROOF_DELAY_MILLIS), decayedMillis) : 0;
    this.gateway = gateway;
  }

  /** Returns the time from a report until its gateway is asked for attestations. The shortest one replaces a collector that is slow on purpose. */
  chooseProofDelayMillis(): number {
    const isProbe = Math.random() * PROBE_INTERVAL < 1;
    return Math.max(isProbe ? 0 : Math.min(1.5 * this.#lagMillis, MAX_PROOF_DELAY_MILLIS), MIN_PROOF_DELAY_MILLIS);
  }
}
