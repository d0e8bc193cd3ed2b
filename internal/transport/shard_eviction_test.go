package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

func TestFaultyMembersCannotEvictTheShardOfARestartedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		var honest wire.Transfer
		shard := wire.NewMessage(wire.KindShardResponse, 0).WithBody(make([]byte, memberFloodBytes))
		validator.Send(newMemberKey(0).GetPublicKey(), shard.WithTransfer(&honest))
		smaller := wire.NewMessage(wire.KindShardProbe, make([]byte, memberFloodBytes/2))
		for index := range faultyMemberCount {
			validator.Send(newMemberKey(1+index).GetPublicKey(), smaller)
		}
		if !honest.IsPending() {
			t.Error("the shard of the honest member is dropped")
		}
	})
}

func TestWithdrawnShardsCountTowardThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		var transfers [faultyMemberCount]wire.Transfer
		shard := wire.NewMessage(wire.KindShardResponse, 0).WithBody(make([]byte, memberFloodBytes))
		for index := range transfers {
			validator.Send(newMemberKey(1+index).GetPublicKey(), shard.WithTransfer(&transfers[index]))
		}
		for index := range transfers {
			transfers[index].Cancel()
		}
		time.Sleep(2 * time.Second)
		validator.Send(newMemberKey(0).GetPublicKey(), wire.NewMessage(wire.KindPeerStatus, 0))
		heldBytes := 0
		for index := range transfers {
			if transfers[index].IsPending() {
				heldBytes += memberFloodBytes
			}
		}
		if heldBytes > ratelimit.MemberPoolBytes {
			t.Errorf("withdrawn shards hold %d bytes, expected at most %d", heldBytes, ratelimit.MemberPoolBytes)
		}
	})
}
