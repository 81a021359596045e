export const NO_READ = { isConnected: false, hasClaim: false, nextSequence: 0, isAgreed: false, isUnfunded: false, isWrongNetwork: false };
export function failCall(failure, fields = {}) {
    return { isDone: true, failure, ...fields };
}
