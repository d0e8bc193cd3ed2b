package light

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// localSourceTimeout is how long the local source may make no progress. A denial is repeated within two stall
	// timeouts.
	localSourceTimeout = 3 * transfer.StallTimeout
	// indexRate (4 Gbit/s) is the rate at which a source reads and hashes an artifact before its first answer.
	indexRate host.Rate = 500e6
	// While no client waits, a standby accepts that an artifact is about to arrive for idleClaimTimeout, plus its time
	// on a link that is idleSlowdownFactor times slower than approved.
	idleClaimTimeout, idleSlowdownFactor = time.Minute, 10
	// standbyRetryInterval is for how long a member's gateway does not ask a standby that has failed.
	standbyRetryInterval = 10 * time.Minute
)

// localSource decides when the hospital's other gateway is the only source, so that each artifact crosses the
// hospital's link once. A standby follows its validator or its member's gateway. The latter asks its standby only for
// what that has received in its absence.
type localSource struct {
	light *Node
	// server answers the other gateway of a member.
	server *artifact.Server
	// heldRound is the latest round in which the process has held the model of each study.
	heldRound uint64
	// sentStatus is the last heartbeat to the other gateway of a member.
	sentStatus peers.Status
	sentAt     time.Time

	// missing is the argument of the last isSelected. start is since when the process has waited at the source without
	// getting one of them, and startBytes the result of GetReceivedBytes then.
	missing    []wire.Digest
	start      time.Time
	startBytes int
	// hasFailed is set from a timeout or a wrong answer, at failedAt, until nothing is missing.
	hasFailed bool
	failedAt  time.Time
}

// getHospital returns the process's own hospital.
func (light *Node) getHospital() *membership.Hospital {
	self, _ := light.context.FindGateway(light.self)
	return &light.context.Membership.Hospitals[self.GetHospital()]
}

func (local *localSource) isStandby() bool { return local.light.getHospital().Key != local.light.self }

// getKey returns the key of the hospital's other gateway, which is zero for a member without a standby.
func (local *localSource) getKey() identity.PublicKey {
	hospital := local.light.getHospital()
	if local.isStandby() {
		return hospital.Key
	}
	return hospital.Standby.Key
}

// findMemberPeer returns the other gateway of a member. Its address is empty for the standby, which dials.
func (local *localSource) findMemberPeer() (key identity.PublicKey, address string, isFound bool) {
	light := local.light
	if _, isEnrolled := light.context.FindGateway(light.self); !isEnrolled || light.exclusion != nil {
		return key, "", false
	}
	hospital := light.getHospital()
	if local.isStandby() {
		address = hospital.Address
	}
	return local.getKey(), address, hospital.IsMember && hospital.Standby.IsEnrolled()
}

// handleMessage takes a message of the other gateway of a member, which supplies nothing but artifacts.
func (local *localSource) handleMessage(from identity.PublicKey, message wire.Message) {
	light := local.light
	switch message.Kind {
	case wire.KindPeerStatus:
		status := *wire.GetHeader[peers.Status](message)
		if !light.peers.IsConnected(from) {
			local.sentAt = time.Time{}
		}
		if status.Round != light.peers.GetStatus(from).Round || local.sentAt.IsZero() {
			light.updates.Request(0)
		}
		light.peers.Record(from, status)
	case wire.KindArtifactRequest:
		local.server.Serve(from, *wire.GetHeader[artifact.Request](message))
	case wire.KindArtifact:
		light.downloads.HandleAnswer(from, wire.GetHeader[artifact.Answer](message), message.Body)
	}
}

// sendHeartbeat sends the other gateway of a member a status whose Height is heldRound.
func (local *localSource) sendHeartbeat() {
	light := local.light
	key, _, isFound := local.findMemberPeer()
	status := peers.Status{Height: local.heldRound, IsOutOfService: light.describeUnreadiness() != ""}
	status.Round, _ = light.getPosition()
	now := light.Host.Now()
	isDue := status != local.sentStatus || now.Sub(local.sentAt) >= light.TimeoutFactor.Scale(peers.IdleInterval)
	if isFound && isDue {
		local.sentStatus = status
		local.sentAt = now
		light.Host.Send(key, wire.NewMessage(wire.KindPeerStatus, status))
	}
}

// isAvailable reports whether the source holds the round's models, or is about to.
func (local *localSource) isAvailable() bool {
	light := local.light
	key := local.getKey()
	status := light.peers.GetStatus(key)
	roundNumber := light.context.Domain.Round
	switch {
	case !light.getHospital().IsMember:
		return light.peers.IsReachable(key) && status.Round+1 >= roundNumber
	case !light.peers.IsConnected(key):
		return false
	case local.isStandby():
		return !status.IsOutOfService && status.Round+1 >= roundNumber
	}
	return status.Height >= roundNumber && light.Host.Now().Sub(local.failedAt) >= standbyRetryInterval
}

func (local *localSource) isBehind() bool {
	return local.light.peers.GetStatus(local.getKey()).Round < local.light.context.Domain.Round
}

func (local *localSource) recordFailure() {
	local.hasFailed = true
	local.failedAt = local.light.Host.Now()
}

// isSelected is called at each update with the artifacts to download. waitStart is since when a client has waited for
// one of them, or zero.
func (local *localSource) isSelected(missing []wire.Digest, waitStart time.Time) bool {
	light := local.light
	local.hasFailed = local.hasFailed && len(missing) > 0
	isUsable := len(missing) > 0 && !local.hasFailed && local.isAvailable()
	if len(local.missing) == 0 || slices.ContainsFunc(local.missing, light.models.Has) {
		local.start = light.Host.Now()
		local.startBytes = light.downloads.GetReceivedBytes()
	}
	local.missing = nil
	if !isUsable {
		return false
	}
	if local.isOverdue(waitStart) {
		light.Logger.Debug("the hospital's other gateway supplies no model", "source", local.getKey())
		local.recordFailure()
		return false
	}
	local.missing = missing
	return true
}

// isOverdue reports whether the source is silent, or has been slower than the hospital's link would have been.
func (local *localSource) isOverdue(waitStart time.Time) bool {
	light := local.light
	now := light.Host.Now()
	linkRate := host.Rate(light.getHospital().GetLinkBytesPerSecond())
	sizeBytes := light.context.MaxArtifactBytes
	timeout := light.TimeoutFactor.Scale(localSourceTimeout + indexRate.ComputeTime(sizeBytes))
	waitTime := now.Sub(local.start)
	lag := waitTime - linkRate.ComputeTime(light.downloads.GetReceivedBytes()-local.startBytes)
	if !local.isStandby() {
		return lag > timeout
	}
	isSilent := min(waitTime, now.Sub(light.downloads.GetProgressTime())) > timeout
	linkTime := linkRate.ComputeTime(sizeBytes)
	if waitStart.IsZero() {
		return isSilent && !local.isBehind() || lag > idleClaimTimeout+idleSlowdownFactor*linkTime
	}
	return isSilent && now.Sub(waitStart) > timeout || min(lag, now.Sub(waitStart)) > timeout+linkTime
}
