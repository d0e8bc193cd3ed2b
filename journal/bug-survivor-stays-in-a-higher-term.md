# The survivor of a loss stayed in a higher term

Found by a model's trial of consensus.

## Symptom

Three of four validators lost their data in term 29, and the ledger continued. When one of them stopped later, the other three made no commit for 102 s.

## Cause

Terms have no certificate. The survivor stayed in term 29 and followed another leader than the others, which began at 0. It alone cannot raise their term, and its own never fell.

## Fix

A validator notes the terms in each peer's last two statuses. If more than n−q peers state lower ones than its current term in both, no quorum is in that term, and
it returns to the highest that a quorum may still request. Its own request stays, so it supports the others' next election. One status is not enough, because it may have been overtaken.

## Why this cannot fork or stall a ledger within the fault limit

Package `safety` never reads a term. The current term was requested by a quorum, and honest requests do not fall. Faulty validators can retract theirs, but the f+1
honest requests among that quorum make all honest validators join, after which at most f ≤ n−q state less.

## Test

`TestSurvivorReturnsToTheTermOfARestoredQuorum`. No message or format changes.
