import { encodeAddress } from "../address.js";
import { formatTime } from "../values.js";
import { computeReserveAddress, signEndorsement } from "../voucher.js";
import { DEADLINE_REGISTER, computeRegisterAddress, signRelease } from "./payments.js";
const RELEASE_LIFETIME_SECONDS = 60;
const GRACE_WIRE_VERSION = 10;
export class ReserveError extends Error {
    code;
    name = "ReserveError";
    constructor(code, detail) {
        super(detail);
        this.code = code;
    }
}
export async function readReserve(call, reserve, minCheckpoint = 0) {
    const address = await computeReserveAddress(reserve);
    const register = await call.readAccount(await computeRegisterAddress(address, DEADLINE_REGISTER), minCheckpoint);
    return { ...(await call.readAccount(address, Math.max(minCheckpoint, register.checkpoint?.number ?? 0))), deadline: Number(register.nextSequence) };
}
export async function readCaptureGrace(call, minCheckpoint) {
    const registerRead = call.context.network.wireVersion >= GRACE_WIRE_VERSION ? "readExistingAccount" : "readAccount";
    const { nextSequence } = await call[registerRead](await computeRegisterAddress(encodeAddress(new Uint8Array(32)), 0), minCheckpoint);
    return { startsAt: Number(nextSequence >> 32n), endsAt: Number(BigInt.asUintN(32, nextSequence)) };
}
export async function endorseReserve(call, key, reserve) {
    const { balance, deadline, hasCurrentCheckpoint } = await readReserve(call, reserve);
    if (deadline <= Date.now() / 1000)
        throw new ReserveError("not_locked", "the reserve has no deadline in the future");
    if (balance === 0n)
        throw new ReserveError("empty", "the reserve holds no money");
    if (!hasCurrentCheckpoint)
        throw new ReserveError("unproven", "no gateway proves the reserve in a recent checkpoint");
    return signEndorsement(call.context.network.id, key, reserve, balance, deadline);
}
export async function releaseReserve(call, key, reserve) {
    if (key.address !== reserve.owner.toLowerCase())
        throw new RangeError(`the owner of the reserve is ${reserve.owner}, and key is that of ${key.address}`);
    const { balance, deadline, isVerified } = await readReserve(call, reserve);
    if (!isVerified)
        throw new ReserveError("unproven", "no gateway proves an account for the reserve; check its operator and its voucherKey");
    if (balance === 0n)
        throw new ReserveError("empty", "the reserve holds no money");
    if (deadline > Date.now() / 1000)
        throw new ReserveError("locked", `the deadline of the reserve has not passed: it is ${formatTime(deadline)}`);
    return call.submitUntilPaid((lastEpoch) => signRelease(call.context.network.id, key, reserve, balance, deadline, Math.floor(Date.now() / 1000) + RELEASE_LIFETIME_SECONDS, lastEpoch));
}
