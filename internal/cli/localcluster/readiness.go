package localcluster

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transport"
)

const readyPollInterval = 50 * time.Millisecond

// WaitUntilReady waits until the validator of each of hospitals serves clients. key must be known to the ledger.
func WaitUntilReady(ctx context.Context, key *identity.PrivateKey, hospitals []membership.Hospital) error {
	var group errgroup.Group
	for _, hospital := range hospitals {
		group.Go(func() error {
			client := apiclient.NewEndpoint(transport.Dialer{Key: key}, hospital.Address, hospital.Key)
			defer client.Close()
			for lastAnswer := "none"; ; {
				status, err := client.GetStatus(ctx, 0, 0)
				if err == nil && status.IsReady {
					return nil
				} else if err == nil {
					lastAnswer = fmt.Sprintf("catching up at height %d, view %d", status.Height, status.View)
				} else if ctx.Err() == nil {
					lastAnswer = err.Error()
				}
				select {
				case <-ctx.Done():
					return fmt.Errorf("%s is not ready (last answer: %s): %w",
						hospital.Name, lastAnswer, context.Cause(ctx))
				case <-time.After(readyPollInterval):
				}
			}
		})
	}
	return group.Wait()
}
