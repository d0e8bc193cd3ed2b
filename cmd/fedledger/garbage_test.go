package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"slices"

	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/workstation"
)

// garbageCommand is the name under which the test binary runs sendGarbage.
const garbageCommand = "send-garbage"

// sendGarbage gets an oversized update with false commitments credited in study, which has two mask layers, and exits.
func sendGarbage(directory, study string) {
	client := querytest.RequireValue(workstation.NewClient(workstation.Config{
		Genesis: querytest.RequireValue(workstation.ParseGenesis(querytest.RequireValue(os.ReadFile("genesis.json")))),
		Key:     querytest.RequireValue(workstation.LoadKey(directory)), Study: study,
	}))
	for minRound := uint64(1); ; {
		round := querytest.RequireValue(client.WaitForRound(context.Background(), minRound))
		err := submitGarbage(context.Background(), round)
		if err == nil {
			os.Exit(0)
		}
		log.Printf("round %d: %v", round.GetNumber(), err)
		minRound = round.GetNumber() + 1
	}
}

func submitGarbage(ctx context.Context, round *workstation.Round) error {
	const sampleCount = 100
	if err := round.CheckIn(ctx, sampleCount); err != nil {
		return err
	}
	if _, err := round.WaitForRoster(ctx); err != nil {
		return err
	}
	var buffer []int32
	update, err := round.MaskEncoded(func(encoded []int32) { buffer = encoded })
	if err != nil {
		return err
	}
	defer update.Release()
	// The two layers follow the update in its buffer, and each claims half of the garbage.
	for index := range buffer {
		half := 1<<28 + rand.Int32N(1<<28)
		buffer[index] = 2 * half
		for layer := range slices.Chunk(buffer[len(buffer):cap(buffer)], len(buffer)) {
			layer[index] = half
		}
	}
	if _, err := update.Submit(ctx); err != nil {
		return err
	}
	result, err := round.WaitForResult(ctx)
	if err == nil && !result.IsPublished {
		return errors.New("the round is not published, so it is not investigated")
	}
	return err
}
