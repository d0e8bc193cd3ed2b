// Package normproof proves in zero knowledge that a masked sketch hides a sketch that passes the norm test.
// It has no I/O or clock. No person has audited it.
//
// # Notation
//
// The group is edwards25519 modulo its points of small order; its prime order is ℓ > 2²⁵². Generator i is 8 times the
// i-th 32-byte block that is a point, in the SHAKE256 stream of "generators". H is generator 0 and G₀, G₁, … follow.
// Commit(v; r) = Σ vᵢ·Gᵢ + r·H. Each stream is cSHAKE256 with the customization "fedledger/norm-proof/" and its name.
// A random scalar is 64 bytes of a stream modulo ℓ. Integers are little-endian, and p = 2³¹−1.
//
// # Statement
//
// Public are a context, a budget B, a masked sketch P, and for each mask E = Commit(e; r), where e is the sketch of
// that mask. With C = Commit(P; 0) − ΣE, the prover knows integer vectors s, t and c of 128, 9 and 128 elements, each
// below 2¹²⁰ in magnitude, and a scalar ρ such that
//
//	C = Commit(s + p·c; ρ)   and   ‖s‖² + ‖t‖² = 128·B².
//
// So s, the sketch of the update, is P − Σe modulo p and passes the test. t is the slack and c holds the carries.
//
// # Protocol
//
// It is a sigma protocol under the Fiat-Shamir transform. The witness is w = (s, t, c), and u = (s, t).
//
//  1. The prover draws y, 128 integers in [2¹¹⁸, 2¹¹⁹), and sends W = Commit(w, y; r₀).
//  2. The stream "projection" of the statement and W gives a binary matrix R of 128 rows, each from 34 bytes.
//  3. The prover sends z = R·w + y in 15 bytes an element. It draws a nonce vector a as long as w, whose parts are aₛ,
//     aₜ, a_c and aᵤ = (aₛ, aₜ), and nonces b₀, b₁, b₂. It sends T = Commit(2⟨u, aᵤ⟩; r₂),
//     A₀ = Commit(a, −R·a; b₀), A₁ = Commit(aₛ + p·a_c; b₁) and A₂ = Commit(‖aᵤ‖²; b₂).
//  4. The stream "challenge" of the statement and all that was sent gives the scalar x.
//  5. The prover sends v = a + x·w and dᵢ = bᵢ + x·rᵢ, where r₁ = ρ.
//
// The proof is what the prover sends, in that order. The verifier checks
//
//	A₀ + x·W = Commit(v, x·z − R·v; d₀)
//	A₁ + x·C = Commit(vₛ + p·v_c; d₁)
//	A₂ + x·T = Commit(‖vᵤ‖² − x²·128·B²; d₂)
//
// It adds the equations of many proofs, with factors that it derives from all of them, and multiplies the sum by 8. A
// component of small order therefore changes no verdict, alone or in a batch.
//
// # Soundness
//
// Three transcripts with one first message give w and y with z = R·w + y and both equations modulo ℓ, unless the prover
// knows a relation between the generators. If an element of w were 2¹²⁰ or more in magnitude, at most one value of its
// bit in a row of R would leave that element of z below 2¹²⁰, so all rows do with probability 2⁻¹²⁸. Then ‖u‖² is
// below 137·2²⁴⁰ < ℓ, and the equations hold over the integers. Without that range check, c could be a fraction modulo
// ℓ, and any C would open to s = 0.
//
// # Zero knowledge
//
// W and T hide perfectly, and v and d are uniform. An element of R·w is below 2³⁶ in magnitude, so z is within
// 128·2³⁶/2¹¹⁸ = 2⁻⁷⁵ of y in statistical distance. The prover's group and scalar operations take constant time.
package normproof
