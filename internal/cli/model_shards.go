package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

// shardNamePattern matches Hugging Face's model-00001-of-00002 but not 00001-of-00001, and the files of one rank of
// vLLM and of torch.distributed.checkpoint.
var shardNamePattern = regexp.MustCompile(`\d-of-0*([2-9]|[1-9]\d+)(\D|$)|rank-\d+-part-\d+|^shard-\d+-model-`)

// shardIndex is the *.index.json of a Hugging Face checkpoint.
type shardIndex struct {
	// Metadata holds the total size, and may hold ties like the metadata of a file.
	Metadata map[string]any `json:"metadata"`
	// WeightMap gives the file name of each tensor's shard.
	WeightMap map[string]string `json:"weight_map"`
}

func loadShardIndex(path string) (*shardIndex, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	index := &shardIndex{}
	if err := json.Unmarshal(content, index); err != nil {
		return nil, fmt.Errorf("invalid index of shards: %w", err)
	}
	if len(index.WeightMap) == 0 {
		return nil, errors.New("it has no weight_map, expected a safetensors file or the *.index.json of its shards")
	}
	return index, nil
}

func (index *shardIndex) listShardNames() []string {
	return slices.Compact(slices.Sorted(maps.Values(index.WeightMap)))
}

// checkIsNoShard refuses a file that an index beside it, or its own name, shows to be a part of a checkpoint.
func checkIsNoShard(path string) error {
	directory, name := filepath.Split(path)
	entries, _ := os.ReadDir(filepath.Clean(directory)) // Without the right to list it, only the name counts.
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), ".index") || filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		index, err := loadShardIndex(directory + entry.Name())
		if err != nil {
			continue
		}
		if shardNames := index.listShardNames(); len(shardNames) > 1 && slices.Contains(shardNames, name) {
			return fmt.Errorf("it is one of %d shards: pass their index, %s", len(shardNames), directory+entry.Name())
		}
	}
	if shardNamePattern.MatchString(name) {
		return errors.New("its name is that of one shard, and no index lists it: pass the checkpoint's *.index.json, " +
			"or load the whole model and write it with fedledger.save_model")
	}
	return nil
}

// readShards returns one safetensors file with the tensors and metadata of all shards that the index at path lists.
func readShards(path string) ([]byte, error) {
	index, err := loadShardIndex(path)
	if err != nil {
		return nil, err
	}
	merged := &safetensors.File{Metadata: map[string]string{}}
	for key, value := range index.Metadata {
		if text, isText := value.(string); isText {
			merged.Metadata[key] = text
		}
	}
	directory, _ := filepath.Split(path)
	var shards []*modelFile
	for _, name := range index.listShardNames() {
		if !filepath.IsLocal(name) {
			return nil, fmt.Errorf("shard %q is outside the directory of its index", name)
		}
		shard, err := openModelFile(directory + name)
		if err != nil {
			return nil, fmt.Errorf("shard %q: %w", name, err)
		}
		defer func() { _ = shard.Close() }()
		shards = append(shards, shard)
		merged.Tensors = append(merged.Tensors, shard.header.Tensors...)
		maps.Copy(merged.Metadata, shard.header.Metadata)
	}
	if err := index.checkTensors(merged); err != nil {
		return nil, err
	}
	merged.Tensors = nil
	for _, shard := range shards {
		content, err := shard.readContent()
		if err != nil {
			return nil, err
		}
		parsed, err := safetensors.Parse(content)
		if err != nil {
			return nil, fmt.Errorf("shard %q: %w", shard.Name(), err)
		}
		merged.Tensors = append(merged.Tensors, parsed.Tensors...)
	}
	return safetensors.Encode(merged)
}

// checkTensors requires the merged headers to hold each listed tensor once, and a model of an accepted size.
func (index *shardIndex) checkTensors(merged *safetensors.File) error {
	tensors := merged.IndexByName()
	for tensorIndex := range merged.Tensors {
		if tensor := &merged.Tensors[tensorIndex]; tensors[tensor.Name] != tensor {
			return fmt.Errorf("tensor %q is in several shards, expected each tensor whole in one: load the model and "+
				"write it with fedledger.save_model", tensor.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(index.WeightMap)) {
		if isTied := tensors[merged.Metadata[name]] != nil; tensors[name] == nil && !isTied {
			return fmt.Errorf("shard %q lacks tensor %q, which its index lists", index.WeightMap[name], name)
		}
	}
	return model.CheckModelSize(merged)
}
