package gateway

import (
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
)

// These are all of the gateway's tuning constants. They are local policy: no other process depends on their values.
const (
	// responseTimeout is how long a member may leave a commitment unanswered, and validators may refuse a delivery.
	responseTimeout = 3 * time.Second
	// maxLag is how much later than its fastest peers a punctual workstation or validator may be.
	maxLag = 250 * time.Millisecond
	// stallTimeout is how long an upload or a delivery may make no progress before it counts as stalled.
	stallTimeout = time.Second
	// minSealInterval is the time of one batch of 5,000,000 parameters, 59 MB, at 90% of 100 Mbit/s. It holds for
	// smaller models too, because each batch also costs every validator a sync and a certificate
	// (journal/sealing-rule.md).
	minSealInterval = 5250 * time.Millisecond

	// maxFailureCount is how many groups or batches one workstation may invalidate in a phase before it is refused.
	maxFailureCount = 3
	// uploadChunkLength is in elements. A chunk is checked and hashed while it is still in the cache.
	// It is also all the memory that a spooled upload holds.
	uploadChunkLength = 16 << 10
	// minFreeDiskBytes is what the spool leaves the store for records.
	minFreeDiskBytes = 256 << 20

	// maxOwnUploadCount uploads of the own hospital compete for the processor, so that heartbeats are not late. After
	// stallTimeout one counts only while it waits for the spool, and not for its own link (journal/update-spool.md).
	maxOwnUploadCount = 64
	// maxOtherGuestBytes bounds the updates that a gateway holds besides those of its own hospital and of one guest.
	maxOtherGuestBytes = 128 << 20
	// maxGuestUploadCount uploads of a guest hospital run at once. When 38 shared one wide-area link, congestion
	// control starved some of them for longer than all the others took (journal/failover-throughput.md).
	maxGuestUploadCount = 8
	// A queued guest is sent to the next gateway if the uploads run below minQueueRateFactor times the rate of a slow
	// link. It first waits queueTimeoutGrowth times as long as it has so far, since the slow link may be its own.
	minQueueRateFactor = 3
	queueTimeoutGrowth = 2

	// A validator that spends its ledger quota gets no notice, share or vote ordered in that round. So the certificates
	// of a phase stop at maxCertificateCount, and those for guests also at maxGuestBytes.
	maxCertificateCount = mempool.QuotaPayloadCount / 4
	maxGuestBytes       = mempool.QuotaBodyBytes / 6
)
