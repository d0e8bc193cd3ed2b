// Package privacy has only tests. Each runs real validators, takes all that a coalition of hospitals sends, receives
// and stores, and tries to unmask an honest workstation's update. A control shows that the same code succeeds once
// the coalition is too large or the guard is absent.
package privacy
