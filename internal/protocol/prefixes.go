package protocol

import "tavora.example/fedledger/internal/auditlog"

// MaxKnownSizeCount bounds the sizes of Request.KnownSizes that are answered. A client needs two in each round, for the
// checkpoints of its last opening and its last receipt.
const MaxKnownSizeCount = 4

// ListKnownSizes returns the sizes whose prefixes the answer to request holds, if the log has size logSize.
func (request *Request) ListKnownSizes(logSize int64) (sizes []int64) {
	for _, size := range request.KnownSizes[:min(len(request.KnownSizes), MaxKnownSizeCount)] {
		if size >= 1 && size < logSize {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// AddPrefixes answers request.KnownSizes for the log with head. It omits those that provePrefix cannot prove, as in a
// gap of the log.
func (response *Response) AddPrefixes(
	request *Request, head auditlog.Head, provePrefix func(int64, auditlog.Head) (*auditlog.Prefix, error),
) {
	for _, size := range request.ListKnownSizes(head.Size) {
		if prefix, err := provePrefix(size, head); err == nil {
			response.Prefixes = append(response.Prefixes, *prefix)
		}
	}
}

// FindPrefix returns the unverified prefix of size in response.Prefixes, or nil.
func (response *Response) FindPrefix(size int64) *auditlog.Prefix {
	for index := range response.Prefixes {
		if response.Prefixes[index].Size == size {
			return &response.Prefixes[index]
		}
	}
	return nil
}
