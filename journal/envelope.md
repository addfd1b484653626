# The size of the envelope

**Problem.** The envelope added 35 bytes to a trip of 96, and every record books it on every hop. The planning study gave 13.7 Gbit/s of cover with 35 bytes and 12.9 with 24,
so a byte costs about 0.5%. The goal was 24 to 27 bytes, with the 128-bit tag, a nonce that the relay chooses, and whatever ages and fencing tokens need.

**Result: 30 bytes, and 33 for a trip. The goal is missed.** [Message format](../crates/core/flatwire-edge/src/message_format.md#fragments) has the layout.

| Field | Bits before | Now | Why |
|---|---|---|---|
| Ingress and key | 12 + 8 | 3 | The flow names its ingresses, so the egress tries their keys that fit a hint. One pair of ingresses in eight shares a hint, and pays a failed decryption for half of its records |
| Nonce and flags | 30 + 2 | 22 + 3 | A key is replaced after 2²¹ records. At 100,000 a second between two relays, that is one handshake in 20 s. With that count lowered to 200, the simulated ladder lost no trip |
| Flow hint | 20 | 18 | A collision costs only a lookup |
| Fragment index | 7 | 1, or 9 | Nearly all messages have one fragment |
| Sequence number | 64 | 56 | 24 bits for the messages in flight, and 32 against a collision of two sessions |
| Leg and predecessor | 9 | 9 | |
| Timestamp | | 24, for trips | It [takes 1 ms off the p99](message-ages.md) of the age error |

The session protocol needed no token in the envelope, and the flood keeps its keys in a trailer of its copies, which no link books.

## Options that lost

None of these was built.

| Option | Bytes | Why not |
|---|---|---|
| 32 bits of the sequence number, with the rest announced to the egress | 27 | A session's first message would need a control round trip to each egress, at 2,000 setups a second and after each restart of an egress. A route that returns would owe messages that its egress cannot open yet |
| A long header until the egress has confirmed the session | 27 on average | A booking covers the worst case, so it saves no cover |
| 40 bits of sequence number | 28 | Two sessions of a flow would collide about once in 10,000 restarts of a sender |
| 16 bits of the nonce, with the rest inferred as in QUIC | 29 | After 32,768 lost records the egress infers the wrong nonce, and loses owed messages until a new key arrives |
| The ingress's coarse time as the nonce | 28 | Nonces would repeat, and replay protection would depend on clocks that can stop |
| An origin time on the ingress's clock, with offsets in the link state | 33 for all classes | See [the ages](message-ages.md) |

## Stored data

A grant stores budgets and a spacing, and no sizes. Every record became smaller, so each stored grant and signed circuit keeps its bound.

I first assumed that this was all. Two tests of the admission crate then showed that logs of formats 1 and 2 repeat an admission test when they are replayed. With smaller records, a
version that was once refused could pass, and a flow that was once closed could stay. Those two decisions now use a ledger with the former size (`version_1::create_ledger`).
