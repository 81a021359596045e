# Transport: CPU per datagram

## Problem

A validator sends and receives about 5,500 datagrams/s and has 0.25 core for everything. The system
calls cost about 8 us per datagram (send and receive, loopback), but waking an idle Go process costs
about 95 us. Statuses leave in bursts and arrive spread out by the link delays, so a conventional
receive loop pays one wake-up per datagram.

## Measurements

`go test -run none -bench Ticks -benchtime 30x ./internal/transport`: 24 transports in one process on
loopback, each sending 276 datagrams of 800 bytes per 50 ms tick. The figure is process CPU in us per
datagram: send, AES-GCM both ways, receive and delivery to a consumer goroutine. 32 shared AMD EPYC
vCPUs, three alternating runs, lowest to highest. In *aligned* all transports tick together, in *spread*
they take turns, and in *emulated* the link emulation delays each datagram by 0 to 50 ms.

| Variant | aligned | spread | emulated |
|---|---|---|---|
| `net.UDPConn`, one call per datagram (`socket_other.go`) | 56.8-58.7 | 53.9-54.4 | 49.1-56.5 |
| sendmmsg and recvmmsg, outside the Go poller | 23.0-24.3 | 49.4-50.4 | 51.4-54.4 |
| **The same, with a 2 ms sleep between drains under load** | 15.4-16.1 | 12.7-14.1 | 16.6-18.0 |
| Chosen variant with `RawSyscall6` for non-blocking calls | 14.6-16.8 | 12.5-14.5 | 16.3-18.1 |
| That, sleeping after a wait of under 4 ms instead of 1 ms | 14.9-16.4 | 13.4-14.0 | 16.6-17.5 |

(The bold row was measured with a non-blocking attempt before each blocking call, which was then removed.)

- Batched system calls alone gain nothing once arrivals are spread: each batch holds one datagram.
- The sleep is the whole gain, a factor of 3 to 4. It adds up to 2 ms per hop under load and nothing
  when idle, because the receiver sleeps only if its last read waited less than 1 ms.
- Wrong guess: I expected `RawSyscall6` to save the scheduler handoff. It is within the noise, and was removed.
- The socket is detached from the Go poller because the poller's edge-triggered registration makes
  `epoll_wait` return for arriving datagrams even while no goroutine waits. That is by reading the
  runtime; I did not measure the sleep with the socket left in the poller. It is also the reason
  for not using `x/net/ipv4.ReadBatch`.

At 13 to 18 us, 5,500 datagrams/s cost 0.07 to 0.10 core. The floor from the system calls and AES-GCM is about 9 us.
What remains is wake-ups of the receiver, the consumer and the timer wheel. Fewer datagrams is the larger lever.
[wake-ups.md](wake-ups.md) has the later changes, among them a period of 3 ms.

Steady state allocates nothing per status datagram except its share of a 32 KB slab (about 0.1
allocations per datagram). A handshake costs 0.73 ms for both sides together, so 2,000 sessions cost each
validator about 0.7 s once. One stream moved 362 MB/s in 1 MiB messages, with its rate limit at 512 MiB/s.

## Decisions without a measurement

- **No timestamp check for replays.** WireGuard rejects an initiation with an old timestamp, which locks
  out a validator that restarts with its clock set back. Here a responder's session becomes current only
  when it decrypts a packet. The timestamp only selects the slot and the rate limit, so replays cannot
  starve a real restart.
- **A static-static MAC on handshake packets.** Junk costs one HMAC and no peer's allowance.
- **No roaming.** Packets go to the configured address only. Nobody can use a validator as a reflector,
  and a second process with the same key cannot take over the datagram session.
- **No keepalives.** The side without a session retries forever. An idle network sends nothing.
- **At most 32 fragments.** One lost fragment loses the message. At 5% loss, 128 KB in 91 fragments
  arrives 1% of the time, and 32 fragments 19% of the time. Larger messages use TCP.

## Known limits

Rate limits apply after decryption, so a flood of junk costs receive CPU, and the kernel drops honest
datagrams too once the socket buffer is full. Stream messages over 2 MiB share 512 MiB of receive storage, which
eight slow faulty peers can occupy for 10 s at a time (74 s if they keep sending 1 MiB/s). Smaller messages are not affected.
