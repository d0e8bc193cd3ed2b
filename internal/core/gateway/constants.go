package gateway

import (
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// These are all of the gateway's tuning constants. They are local policy: no other process depends on their values.
const (
	// responseTimeout is how long a submission may leave a commitment unanswered, and validators may refuse a delivery.
	responseTimeout = 3 * time.Second
	// fingerprintTimePerElement extends that for a countersignature. It is ten times what the portable kernel takes.
	fingerprintTimePerElement = 30 * time.Nanosecond
	// maxLag is how much later than its fastest peers a punctual workstation or validator may be.
	maxLag = 250 * time.Millisecond
	// responseTimeFactor is how many times slower than a slow colleague a workstation may be under the same overload.
	responseTimeFactor = 4
	// minSealInterval holds on fast links too, because each batch also costs every validator a sync and a certificate
	// (journal/sealing-rule.md).
	minSealInterval = 5250 * time.Millisecond
	// longBatchPauseDivisor gives the part of a long batch's time for which it waits after the last request.
	longBatchPauseDivisor = 4
	// spreadSharePerMember is the sealingRule.spreadShare for each member that a validator has.
	spreadSharePerMember = 1.0 / 60
	// maxLastWorkstationSpread bounds that part of the wait for the last workstation, which can cost only one batch.
	maxLastWorkstationSpread = time.Second
	// receiptMargin is added to the time that the gateway states for a receipt. It covers f changes of leader.
	receiptMargin = 24 * time.Second

	// maxFailureCount is how many groups or batches one workstation may invalidate in a phase before it is refused.
	maxFailureCount = 3
	// maxWorkstationUploadCount lets a retry start beside an upload whose connection may be dead. Further ones wait.
	maxWorkstationUploadCount = 2
	// maxSupersededCount is the number of a workstation's replaced check-ins whose replay is recognized.
	maxSupersededCount = 16
	// uploadChunkLength is in elements. A chunk is checked and hashed while it is still in the cache.
	// It is also all the memory that a spooled upload holds.
	uploadChunkLength = protocol.UploadStepBytes / field.ElementSize
	// minFreeDiskBytes is what the spool leaves the store for records.
	minFreeDiskBytes = 256 << 20

	// maxOwnUploadCount uploads of the own hospital compete for the processor, so that heartbeats are not late. After
	// StallTimeout one counts only while it waits for the spool, and not for its own link (journal/update-spool.md).
	// It is also the minimum of the uploadLimit on a link without congestion.
	maxOwnUploadCount = 64
	// maxRemoteUploadCount uploads of a remote hospital run at once at each of its up to 8 gateways. When 38 shared one
	// link, congestion control starved some of them for longer than all the others took (journal/failover.md).
	maxRemoteUploadCount = 2

	// A validator that spends its ledger quota gets no notice, share or vote ordered in that round. So its four
	// accounts share three quarters of the payloads, and remote workstations get few of the bytes.
	maxCertificateCount = mempool.QuotaPayloadCount * 3 / 16
	maxRemoteBytes      = mempool.QuotaBodyBytes / 6
)
