// The decisions of a depot that need no connection. client/depot_fares.go and depot_losses.go do the same, and share testdata/depot_vectors.json.
import type { Fare } from "../fare_reader.js";
import type { Voucher } from "../voucher.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, type CaptureGrace, getCaptureTime, getRegisterExpiry, isCapturable } from "./payments.js";

export interface CaptureState {
  /**
   * Only "captured" and "captured_earlier" mean that money has moved. "open" is a hold without its completion, or the reverse, that can still be captured. After "unknown", repeat the call.
   * "unattributed" cannot be captured, because its number is used, and nothing proves by which voucher.
   * With the loss "expired", the ledger no longer shows whether the number was used, so the fare is lost unless another journal has its capture.
   */
  status: "captured" | "captured_earlier" | "open" | "lost" | "unattributed" | "unknown";
  loss?: "number_used" | "unfunded" | "expired" | "second_exit" | "invalid";
  /** It is proven: the owner has signed a number twice, reused a register early, or signed more than the reserve holds. */
  isOwnerDishonest?: boolean;
}

/** What counts of a fare, once its voucher is known. */
export interface Tap {
  type: Fare["type"];
  amount: bigint;
  tapId?: string;
}

const PRECEDENCE: Fare["type"][] = ["hold", "completion", "single"];

/** Reports whether the capture of chosen settles tap. A hold only bounds its completion, and one that is captured in full has paid for any exit. */
function isPaidBy({ type, amount, tapId }: Tap, chosen: Tap): boolean {
  // Two readers have shown one reference. A reader of an earlier release gives only a completion a tap_id.
  if (type === chosen.type && tapId && chosen.tapId && tapId !== chosen.tapId) return false;
  return type === "hold" || (amount <= chosen.amount && (chosen.type === "hold" || (type === chosen.type && (type === "single" || tapId === chosen.tapId))));
}

/** Returns the results for the distinct taps of one voucher. The first has the amount that counts: that of the journal, a single fare, the highest completion, or a hold. */
export function mergeTaps(taps: readonly Tap[], journaled: Tap | undefined, capturesOpenHolds: boolean): (CaptureState & { tap: Tap })[] {
  const compareTaps = (a: Tap, b: Tap) => PRECEDENCE.indexOf(a.type) - PRECEDENCE.indexOf(b.type) || Number(a.amount - b.amount);
  const chosen = journaled ?? taps.reduce((best, tap) => (compareTaps(tap, best) > 0 ? tap : best));
  // A completion is due only with its hold, because an owner can show the voucher of a dearer single fare at an exit.
  const isDue = journaled || chosen.type === "single" || (chosen.type === "completion" && taps.some(({ type }) => type === "hold"));
  if (!isDue && !capturesOpenHolds) return [{ tap: chosen, status: "open" }];
  const secondExits = taps.filter((tap) => !isPaidBy(tap, chosen));
  return [{ tap: chosen, status: "unknown" }, ...secondExits.map((tap) => ({ tap, status: "lost", loss: "second_exit" }) as const)];
}

/** The proven state after a refused capture. The register is read after the balance, so it reflects every capture that has lowered that. */
export interface RefusalEvidence {
  balance: bigint;
  balanceCutoffSeconds: number;
  register: bigint;
  registerCutoffSeconds: number;
  nowSeconds: number;
  /** It is read only if the voucher has expired. */
  grace?: CaptureGrace | undefined;
}

/** Reports whether a checkpoint is from before the expiry of a voucher, after which an honest owner releases the balance and uses the register again. */
export const precedesExpiry = (cutoffSeconds: number, { expiresAt }: Pick<Voucher, "expiresAt">): boolean => cutoffSeconds + CHECKPOINT_TIME_MARGIN_SECONDS < expiresAt;

/** Returns "unknown" if another capture can succeed. A register that forbids the voucher proves no loss, because its own capture can have set it. */
export function classifyRefusal(voucher: Pick<Voucher, "number" | "expiresAt">, amount: bigint, evidence: RefusalEvidence): CaptureState {
  const { balance, balanceCutoffSeconds, register, registerCutoffSeconds, nowSeconds, grace } = evidence;
  if (getRegisterExpiry(register) > voucher.expiresAt) return { status: "unattributed", ...(precedesExpiry(registerCutoffSeconds, voucher) ? { isOwnerDishonest: true } : { loss: "expired" }) };
  if (!isCapturable(voucher, register)) return { status: "unattributed" };
  if (getCaptureTime(grace, Math.max(nowSeconds, balanceCutoffSeconds)) >= voucher.expiresAt) return { status: "lost", loss: "expired" };
  return balance < amount ? { status: "lost", loss: "unfunded", isOwnerDishonest: precedesExpiry(balanceCutoffSeconds, voucher) } : { status: "unknown" };
}
