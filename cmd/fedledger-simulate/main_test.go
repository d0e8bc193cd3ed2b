package main

import "testing"

func TestZeroPaddedSeedIsDecimal(t *testing.T) {
	command := newCommand()
	if err := command.ParseFlags([]string{"--seed", "012"}); err != nil {
		t.Fatal(err)
	}
	if seed, err := command.Flags().GetUint64("seed"); err != nil || seed != 12 {
		t.Errorf("--seed 012: seed=%d, error=%v, expected 12", seed, err)
	}
}
