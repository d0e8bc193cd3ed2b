package simulation

import (
	"bytes"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// This file checks that nothing of a study reaches a workstation or a member that has not joined it.

// endedStudyCacheTime is the allowance of docs/guarantees.md.
const endedStudyCacheTime = 10 * time.Second

// mayInclude reports whether any terms of the study name the hospital of home.
func (study *studyHistory) mayInclude(home *validator) bool {
	return slices.Contains(study.Participants, home.index) || slices.Contains(study.NextParticipants, home.index)
}

// hasJoinedSince reports whether the hospital or workstation with name had joined study in any round from firstRound.
func (history *history) hasJoinedSince(study *studyHistory, name string, firstRound uint64) bool {
	return slices.ContainsFunc(history.rounds[max(1, firstRound)-1:], func(round *roundHistory) bool {
		return int(study.id) < len(round.joined) && round.joined[study.id][name]
	})
}

func (history *history) mayReadArtifact(digest wire.Digest, name string, firstRound uint64) bool {
	return slices.ContainsFunc(history.artifactStudies[digest], func(study *studyHistory) bool {
		return history.hasJoinedSince(study, name, firstRound)
	})
}

// runProbes asks honest gateways for the data of studies, with the keys of random workstations and light gateways.
func (world *world) runProbes(scheduler *actor) {
	for !world.isFinished {
		scheduler.sleep(drawDuration(world.random, operatorInterval/2, 4*operatorInterval))
		target := drawElement(world.random, world.listMachines()...)
		if len(world.history.studies) == 1 || !target.hospital.isHonest() {
			continue
		}
		study := drawElement(world.random, world.history.studies[1:]...)
		workstation := drawElement(world.random, study.workstations...)
		prober := &client{key: workstation.key, home: workstation.home, trust: world.newTrust()}
		name := workstation.name
		if len(world.standbys) > 0 && world.random.IntN(2) == 0 {
			gateway := drawElement(world.random, world.standbys...)
			prober = &client{key: gateway.key, home: gateway, trust: prober.trust}
			name = gateway.name
			request := artifact.Request{Digest: world.drawArtifact(study)}
			request.Number = drawElement(world.random, 0, artifact.IndexNumber)
			gateway.injectMessage(target, wire.NewMessage(wire.KindArtifactRequest, request), 0)
		}
		world.startActor(func(reader *actor) {
			if opened := reader.connect(prober, target, heartbeatTimeout); opened != nil {
				opened.probeStudy(study, name)
				opened.close()
			}
		})
	}
}

func (world *world) drawArtifact(study *studyHistory) wire.Digest {
	digests := []wire.Digest{study.model, wire.HashBytes(study.initialModel), wire.HashBytes(study.trainer)}
	for _, round := range study.rounds {
		if round.result != nil && round.result.AggregateDigest != (wire.Digest{}) {
			digests = append(digests, round.result.AggregateDigest, round.result.OptimizerStateDigest)
		}
	}
	return drawElement(world.random, digests...)
}

// probeStudy sends one request for the data of study, which may claim another study. name is that of the client.
func (connection *connection) probeStudy(study *studyHistory, name string) {
	history, random := &connection.history, connection.random
	firstRound := connection.process.node.GetStatus().Round
	sentAt := connection.Elapsed
	request := protocol.Request{
		Operation: drawElement(random, protocol.GetArtifact, protocol.GetArtifact, protocol.GetTask,
			protocol.GetOpening, protocol.GetRoster, protocol.ListModels),
		Study: drawElement(random, study.id, drawElement(random, history.studies...).id),
	}
	switch request.Operation {
	case protocol.GetArtifact:
		request.Digest = new(connection.drawArtifact(study))
	case protocol.GetRoster, protocol.GetOpening:
		if len(study.rounds) > 0 && random.IntN(2) == 0 {
			request.Round = drawElement(random, study.rounds[max(0, len(study.rounds)-2):]...).opening.Round
			request.IsRoundEnded = request.Operation == protocol.GetOpening && random.IntN(2) == 0
		}
	}
	response := connection.call(request, nil)
	if response.Refusal != nil {
		if response.Refusal.Code == protocol.RefusalNotJoined {
			connection.count("studies: probes refused")
		}
		return
	}
	requireReader := func(shown *studyHistory, sinceRound uint64) {
		// A light gateway keeps its answer about an ended study, whose consents only a deletion ends here.
		for shown.isDeleted && connection.process.site != nil && sinceRound > 1 &&
			history.rounds[sinceRound-1].openedAt > sentAt-endedStudyCacheTime {
			sinceRound--
		}
		if !history.hasJoinedSince(shown, name, sinceRound) {
			connection.fail("gateway %d answers the request %+v of %s with data of %s, which it has not joined",
				connection.process.index, request, name, shown.Name)
		}
	}
	if len(response.Body) > 0 && !history.mayReadArtifact(*request.Digest, name, firstRound) {
		requireReader(study, firstRound)
	}
	if len(response.Models) > 0 {
		requireReader(history.studies[request.Study], firstRound)
	}
	if len(response.Task) > 0 {
		requireReader(history.studies[decode[protocol.Opening](response.Task).GetStudyID()], firstRound)
	}
	// The opening and the roster of a round stay readable for those who had joined in it.
	if len(response.Opening) > 0 {
		opening := decode[protocol.Opening](response.Opening)
		requireReader(history.studies[opening.GetStudyID()], min(firstRound, opening.Domain.Round))
	}
	if len(response.Roster) > 0 {
		roster := decode[protocol.Roster](response.Roster)
		requireReader(history.studies[roster.Study], min(firstRound, roster.Domain.Round))
	}
	connection.count("studies: probes answered")
}

// checkLeak requires that message, from an honest machine to a member, has nothing of a study that it never joined.
func (world *world) checkLeak(from, to *validator, message wire.Message) {
	history := &world.history
	if len(history.studies) == 1 || !to.isMember() || !from.hospital.isHonest() {
		return
	}
	if message.Kind == wire.KindArtifact && len(message.Body) > 0 {
		digest := decode[artifact.Answer](message.Header).Request.Digest
		if !history.mayReadArtifact(digest, to.name, 1) {
			world.fail("machine %d sends the artifact %v to %s, which has not joined its study",
				from.index, digest, to.name)
		}
	}
	// This needs no message format, so it also finds a leak through a new message.
	for _, study := range history.studies[1:] {
		isContained := func(secret []byte) bool {
			return bytes.Contains(message.Header, secret) || bytes.Contains(message.Body, secret)
		}
		if slices.ContainsFunc(study.secrets, isContained) && !history.hasJoinedSince(study, to.name, 1) {
			world.fail("machine %d sends %s a message of kind %d with data of %s, which it has not joined",
				from.index, to.name, message.Kind, study.Name)
		}
	}
}
