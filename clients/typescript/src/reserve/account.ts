// The state of a reserve in the ledger, its endorsement and its release. client/reserve.go does the same.
import type { Account } from "../account.js";
import { encodeAddress } from "../address.js";
import type { CertifiedCall } from "../certified_call.js";
import type { Key, SignedPayment } from "../payment.js";
import type { Result } from "../submission.js";
import { formatTime } from "../values.js";
import { type Reserve, computeReserveAddress, signEndorsement } from "../voucher.js";
import { type CaptureGrace, DEADLINE_REGISTER, computeRegisterAddress, signRelease } from "./payments.js";

const RELEASE_LIFETIME_SECONDS = 60;
/** From this version on, the register of the grace exists in each snapshot with a locked reserve. */
const GRACE_WIRE_VERSION = 10;

/** The state of the reserve does not allow the call, which has signed nothing. */
export class ReserveError extends Error {
  override readonly name = "ReserveError";

  constructor(readonly code: "locked" | "not_locked" | "empty" | "unproven" | "exhausted" | "not_endorsed", detail: string) {
    super(detail);
  }
}

export interface ReserveAccount extends Account {
  /** Unix seconds, or 0 before the first lock. It is read before the balance. */
  deadline: number;
}

export async function readReserve(call: CertifiedCall, reserve: Reserve, minCheckpoint = 0): Promise<ReserveAccount> {
  const address = await computeReserveAddress(reserve);
  const register = await call.readAccount(await computeRegisterAddress(address, DEADLINE_REGISTER), minCheckpoint);
  return { ...(await call.readAccount(address, Math.max(minCheckpoint, register.checkpoint?.number ?? 0))), deadline: Number(register.nextSequence) };
}

/** minCheckpoint is verified and has a locked reserve. The register is also read before GRACE_WIRE_VERSION, because a copy of the genesis can omit wire_version. */
export async function readCaptureGrace(call: CertifiedCall, minCheckpoint: number): Promise<CaptureGrace> {
  const registerRead = call.context.network.wireVersion >= GRACE_WIRE_VERSION ? "readExistingAccount" : "readAccount";
  const { nextSequence } = await call[registerRead](await computeRegisterAddress(encodeAddress(new Uint8Array(32)), 0), minCheckpoint);
  return { startsAt: Number(nextSequence >> 32n), endsAt: Number(BigInt.asUintN(32, nextSequence)) };
}

export async function endorseReserve(call: CertifiedCall, key: Key, reserve: Reserve): Promise<string> {
  const { balance, deadline, hasCurrentCheckpoint } = await readReserve(call, reserve);
  if (deadline <= Date.now() / 1000) throw new ReserveError("not_locked", "the reserve has no deadline in the future");
  if (balance === 0n) throw new ReserveError("empty", "the reserve holds no money");
  if (!hasCurrentCheckpoint) throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
  return signEndorsement(call.context.network.id, key, reserve, balance, deadline);
}

export async function releaseReserve(call: CertifiedCall, key: Key, reserve: Reserve): Promise<Result & { payment: SignedPayment }> {
  if (key.address !== reserve.owner.toLowerCase()) throw new RangeError(`the owner of the reserve is ${reserve.owner}, and key is that of ${key.address}`);
  const { balance, deadline, isVerified } = await readReserve(call, reserve);
  if (!isVerified) throw new ReserveError("unproven", "no gateway proves an account for the reserve; check its operator and its voucherKey");
  if (balance === 0n) throw new ReserveError("empty", "the reserve holds no money");
  if (deadline > Date.now() / 1000) throw new ReserveError("locked", `the deadline of the reserve has not passed: it is ${formatTime(deadline)}`);
  return call.submitUntilPaid((lastEpoch) => signRelease(call.context.network.id, key, reserve, balance, deadline, Math.floor(Date.now() / 1000) + RELEASE_LIFETIME_SECONDS, lastEpoch));
}
