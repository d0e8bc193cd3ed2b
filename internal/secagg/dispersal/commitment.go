package dispersal

import (
	"fmt"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

func hashShard(domain wire.Domain, shard []uint32) wire.Digest {
	return domain.HashBulk("shard", field.AsBytes(shard))
}

// CommitShards returns the Merkle tree over the hashes of shards, which it computes on all cores.
func CommitShards(domain wire.Domain, shards [][]uint32) *merkle.Tree {
	leaves := make([]wire.Digest, len(shards))
	parallel.ForEach(len(shards), func(index int) { leaves[index] = hashShard(domain, shards[index]) })
	return merkle.BuildTree(leaves)
}

// VerifyShard returns ErrInvalidShard unless shard is well formed and proof shows that root commits to it at index.
func (layout Layout) VerifyShard(
	domain wire.Domain, root wire.Digest, index int, shard []uint32, proof merkle.Proof,
) error {
	if err := checkElements(shard, layout.GetShardLength()); err != nil {
		return err
	}
	if !merkle.VerifyLeaf(root, layout.ShardCount, index, hashShard(domain, shard), proof) {
		return fmt.Errorf("%w: root %s does not commit to it at index %d of %d",
			ErrInvalidShard, root, index, layout.ShardCount)
	}
	return nil
}
