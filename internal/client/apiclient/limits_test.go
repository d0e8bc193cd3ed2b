package apiclient

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

func TestOversizedResponseIsRefusedBeforeItIsDecoded(t *testing.T) {
	for expected, addPadding := range map[error]func(*protocol.Response){
		wire.ErrLimit:             func(response *protocol.Response) { response.Entries = make([][]byte, 1<<17) },
		transport.ErrInvalidFrame: func(response *protocol.Response) { response.Body = make([]byte, 4) },
	} {
		_, client := startClient(t, addPadding)
		_, _, err := client.GetCheckpoint(t.Context())
		if !errors.Is(err, expected) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	}
}

func TestLargestModelFitsAResponse(t *testing.T) {
	manifest, _ := model.NewFlatModel(1)
	manifest.Tensors[0].DType = safetensors.F64
	manifest.Tensors[0].Shape = []int{model.MaxDataSize / 8}
	err := manifest.Validate()
	if sizeBytes := manifest.GetFileSize(); err != nil || sizeBytes > transport.DefaultMaxResponseBodyBytes {
		t.Errorf("the model has %d bytes and error %v, expected at most %d",
			sizeBytes, err, transport.DefaultMaxResponseBodyBytes)
	}
	if sizeBytes := 4 * model.MaxUpdateLength; sizeBytes > transport.DefaultMaxResponseBodyBytes {
		t.Errorf("an aggregate has %d bytes, expected at most %d", sizeBytes, transport.DefaultMaxResponseBodyBytes)
	}
}
