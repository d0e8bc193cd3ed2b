# Index types, one virtual clock and one client

## Index types

Hospital i runs validator i, which holds gateway i, and all three were plain integers. `Hospital != Gateway` meant "guest".
A gateway outside a validator's process breaks that equality, and no compiler error would have shown where.

The three types are `uint16`, as on the wire, so no encoding changed. Structs would also forbid casts and arithmetic, but
need their own CBOR methods and cannot index a slice. Consensus and the cryptographic packages know only validators, and
keep `int` internally.

**What failed.** A program inserted the conversions that the type checker asked for. One of them converted the -1 of an
ineligible workstation, so `hospital < 0` became false and a check-in during a pause crashed the gateway. That was on the
main branch for five minutes. No directed test reached the refusal; `TestCheckInDuringAPauseIsRefused` now does. A search
of all conversions and sign comparisons found no second case.

## One virtual clock

[library-assumptions.md](library-assumptions.md) kept three test hosts, for fear that a shared one would change what a seed
replays. That guess was wrong: all three ordered events by time and then by creation. `virtualtime.Host` takes the random
delays from its owner, in the same order as before. Three simulator traces, 12,718 lines in all, differ before and after
only in snapshot digests, which depend on HPKE's randomness.

## One client

Four packages dialed a single validator. `apiclient.Endpoint` now does. Only the verifying `Client` repeats a request on a
new connection: an operator's action must not be sent twice, and the benchmark's monitor must see each lost connection.

## What stays in product packages

| Code | Reason |
|---|---|
| `store.Memory` | It reads the private operations of a batch, and the same model tests run on it and on `Disk` |
| `validator.Options.WrapHost`, `validator.RunPeer` | The benchmarks need the real event loop. No command or setting of the product reaches them |
| `WrapRoundTripper`, `MaskEncoded`, `SubmitTo` | They are public API of package `workstation` |
