// Package quorumloss tests the recovery of a consortium in which a quorum of validators has lost its data.
//
// Each seed draws a history with outages, pauses, a move and a new validator, takes backups at any message of it, and
// leaves each validator its directory, a backup, only its keys, or nothing. The validators then start in any order,
// and their operators take the steps of docs/recovery.md that a validator's status calls for.
package quorumloss
