package agent

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"strconv"

	"tavora.example/fedledger/workstation"
)

func (trainer *socketTrainer) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/task", trainer.serveTask)
	mux.HandleFunc("GET /v1/task/end", trainer.serveLaterEnd)
	mux.HandleFunc("GET /v1/rounds/{round}/end", trainer.serveEnd)
	mux.HandleFunc("GET /v1/rounds/{round}/evaluated-model", trainer.serveEvaluatedModel)
	mux.HandleFunc("PUT /v1/rounds/{round}/update", func(writer http.ResponseWriter, request *http.Request) {
		trainer.serveResult(writer, request, trainer.acceptUpdate)
	})
	mux.HandleFunc("PUT /v1/rounds/{round}/failure", func(writer http.ResponseWriter, request *http.Request) {
		trainer.serveResult(writer, request, trainer.acceptFailure)
	})
	return mux
}

// serveTask waits for a task of a round later than after_round.
func (trainer *socketTrainer) serveTask(writer http.ResponseWriter, request *http.Request) {
	afterRound, err := strconv.ParseUint(cmp.Or(request.FormValue("after_round"), "0"), 10, 64)
	if err != nil {
		http.Error(writer, "after_round: "+err.Error(), http.StatusBadRequest)
		return
	}
	isInterruptible := request.FormValue("interruptible") == "true"
	var fetched task
	trainer.changeState(func() {
		trainer.waitingCount++
		// A run that cannot end in time would overlap the next round and make the trainer late for that one too.
		offered := trainer.assignment
		if offered != nil && !offered.offerState.isFetched && !trainer.timer.canFinish(offered.uploadDeadline.Load()) {
			afterRound = max(afterRound, offered.round)
			offered.isWithheld = true
		}
	})
	err = trainer.waitUntil(request.Context(), func() bool {
		offered := trainer.assignment
		if offered != nil && offered.round > afterRound && !isInterruptible && trainer.wouldCostTwoRounds(offered) {
			afterRound = offered.round
			offered.isWithheld = true
			trainer.announceChange()
		}
		if offered == nil || offered.isAnswered || offered.needsSlot || offered.round <= afterRound {
			return false
		}
		fetched, offered.offerState.isFetched = offered.task, true
		offered.wasWatched = false
		trainer.timer.startRun(offered.task)
		return true
	})
	trainer.changeState(func() { trainer.waitingCount-- })
	if err != nil {
		http.Error(writer, "the agent is stopping", http.StatusServiceUnavailable)
		return
	}
	for name, value := range map[string]any{
		"Content-Type":       "application/octet-stream",
		"Content-Length":     len(fetched.model),
		"Fedledger-Round":    fetched.round,
		"Fedledger-Seed":     fetched.seed,
		"Fedledger-Deadline": fetched.deadline.Unix(),
		"Fedledger-Is-Last":  fetched.isLast,
	} {
		writer.Header().Set(name, fmt.Sprint(value))
	}
	for _, field := range fetched.studyFields {
		writer.Header().Set(field.header, field.value)
	}
	_, _ = writer.Write(fetched.model) // A trainer that disconnects may ask again.
}

// serveEvaluatedModel has an empty body unless the task is that of a query that evaluates a model.
func (trainer *socketTrainer) serveEvaluatedModel(writer http.ResponseWriter, request *http.Request) {
	trainer.mutex.Lock()
	offered := trainer.assignment
	trainer.mutex.Unlock()
	if offered == nil || strconv.FormatUint(offered.round, 10) != request.PathValue("round") {
		http.Error(writer, "that task is not on offer", http.StatusNotFound)
		return
	}
	_, _ = writer.Write(offered.evaluatedModel) // A trainer that disconnects may ask again.
}

// serveEnd waits until the agent no longer expects an update for the round, so that the trainer can stop its run.
func (trainer *socketTrainer) serveEnd(writer http.ResponseWriter, request *http.Request) {
	watched := &assignment{}
	trainer.changeState(func() {
		if offered := trainer.assignment; offered != nil && fmt.Sprint(offered.round) == request.PathValue("round") {
			watched = offered
		}
		watched.watcherCount++
		watched.wasWatched = true
	})
	defer trainer.changeState(func() { watched.watcherCount-- })
	trainer.respondWhen(writer, request, request.PathValue("round"), func(round uint64) bool {
		return trainer.assignment == nil || trainer.assignment.round != round
	})
}

// serveLaterEnd waits until a task of a round later than after_round has ended, so that a trainer that hangs after its
// update can notice that it loses rounds.
func (trainer *socketTrainer) serveLaterEnd(writer http.ResponseWriter, request *http.Request) {
	// A restarted agent has not seen this trainer, and would otherwise offer no task that could end.
	trainer.changeState(func() { trainer.waitingCount++ })
	defer trainer.changeState(func() { trainer.waitingCount-- })
	trainer.respondWhen(writer, request, request.FormValue("after_round"), func(afterRound uint64) bool {
		return trainer.offeredRound > afterRound && trainer.assignment == nil
	})
}

// respondWhen answers request once isDone holds for the round in roundText.
func (trainer *socketTrainer) respondWhen(
	writer http.ResponseWriter, request *http.Request, roundText string, isDone func(round uint64) bool,
) {
	round, err := strconv.ParseUint(roundText, 10, 64)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	err = trainer.waitUntil(request.Context(), func() bool { return isDone(round) })
	if err != nil {
		http.Error(writer, "the agent is stopping", http.StatusServiceUnavailable)
	}
}

var errOtherUpdate = errors.New("the agent has accepted another update for this task")

// serveResult accepts an offer's first update or failure, and answers it with the outcome once that is on disk.
func (trainer *socketTrainer) serveResult(
	writer http.ResponseWriter, request *http.Request, accept func(offered *offerState, request *http.Request) error,
) {
	round, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	trainer.mutex.Lock()
	offered := trainer.findOffer(round)
	trainer.mutex.Unlock()
	if err == nil && offered != nil {
		err = accept(offered, request)
	}
	// A client that is still sending would not see the response.
	_, _ = io.Copy(io.Discard, request.Body)
	if errors.Is(err, errOtherUpdate) {
		writeRecord(writer, newLocalRecord(round, workstation.OutcomeRefused, err.Error()))
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var reported offerState
	if offered != nil && trainer.waitUntil(request.Context(), func() bool {
		reported = *offered
		return reported.use != nil
	}) != nil {
		http.Error(writer, "the agent is stopping", http.StatusServiceUnavailable)
		return
	}
	record, err := trainer.directory.loadOutcome(round, reported)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writeRecord(writer, record)
}

func writeRecord(writer http.ResponseWriter, record *Record) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(record) // The record is on disk for a trainer that has disconnected.
}

// findOpenAssignment needs the mutex. It returns nil unless offered still takes a result.
func (trainer *socketTrainer) findOpenAssignment(offered *offerState) *assignment {
	if open := trainer.assignment; open != nil && open.offerState == offered && !open.isAnswered {
		return open
	}
	return nil
}

func (trainer *socketTrainer) acceptUpdate(offered *offerState, request *http.Request) (err error) {
	trainer.mutex.Lock()
	open := trainer.findOpenAssignment(offered)
	trainer.timer.finishRun(offered.number, open == nil)
	trainer.mutex.Unlock()
	var hash maphash.Hash
	hash.SetSeed(updateSeed)
	var trained []byte
	if open != nil {
		trained, err = open.readTrainedFile(io.TeeReader(request.Body, &hash), request.ContentLength)
	} else {
		_, err = io.Copy(&hash, request.Body)
	}
	// An incomplete request may be repeated, whereas an oversized file is the result of the run.
	if err != nil && !errors.Is(err, errFileTooLarge) {
		return err
	}
	isOther := false
	trainer.changeState(func() {
		if open != nil && !open.isAnswered {
			open.trained, open.failure, open.isAnswered = trained, err, true
			offered.hasUpdate, offered.updateHash = err == nil, hash.Sum64()
		}
		isOther = offered.hasUpdate && offered.updateHash != hash.Sum64()
	})
	if isOther {
		return errOtherUpdate
	}
	return nil
}

func (trainer *socketTrainer) acceptFailure(offered *offerState, request *http.Request) error {
	reason, err := io.ReadAll(io.LimitReader(request.Body, maxFailureBytes))
	if err != nil {
		return err
	}
	trainer.changeState(func() {
		if open := trainer.findOpenAssignment(offered); open != nil {
			open.failure = fmt.Errorf("the trainer reported %q", reason)
			open.isAnswered = true
		}
	})
	return nil
}
