package workstation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// settleObligation answers the investigation of the round of owed, if it has one, and then releases owed.
func (client *Client) settleObligation(ctx context.Context, owed *obligation) error {
	err := client.answerInvestigation(ctx, owed)
	switch {
	case err == nil:
		client.releaseObligation(owed)
		return nil
	case client.pool.ctx.Err() != nil:
		return ErrClosed
	}
	isOwed := client.reportAnswer(owed, AnswerFailed, err.Error())
	if !isOwed {
		return nil
	}
	return fmt.Errorf("answer the investigation of round %d: %w", owed.round, err)
}

// answerInvestigation returns nil once a certified entry releases the workstation.
func (client *Client) answerInvestigation(ctx context.Context, owed *obligation) (err error) {
	// A validator holds a request for the standing until the round ends, which would count as a stall.
	if client.trust.GetLatestRound() <= owed.round {
		result, err := client.WaitForResult(ctx, owed.round)
		if err != nil || !result.IsInvestigated {
			return err
		}
	}
	update := owed.update
	if update == nil {
		update, err = readUpdateFile(owed.path, owed.round)
		if err != nil {
			return describeLostUpdate(err)
		}
	}
	request := update.obligation.GetStandingRequest()
	for {
		standing, err := client.fetchStanding(ctx, update.obligation, request)
		if err != nil || standing.IsReleased {
			return err
		}
		client.reportAnswer(owed, AnswerOpen, "")
		request, err = update.makeRequest(ctx, standing)
		if err != nil {
			return err
		}
	}
}

func describeLostUpdate(cause error) error {
	return fmt.Errorf("%w; restore the stored update or, once check-ins are refused, enroll the workstation under "+
		"the same name with a new key", cause)
}

func (update *storedUpdate) makeRequest(
	ctx context.Context, standing *submission.Standing,
) (request protocol.Request, err error) {
	if standing.Question == nil {
		return update.obligation.MakeRequest(rand.Reader, standing, nil)
	}
	err = errors.New("RegenerateUpdate returned without calling use")
	loadErr := update.load(ctx, update.obligation.GetRound(), func(encoded []int32) {
		request, err = update.obligation.MakeRequest(rand.Reader, standing, encoded)
	})
	if loadErr != nil {
		return request, describeLostUpdate(loadErr)
	}
	return request, err
}

// fetchStanding sends request, and returns the certified standing that follows it.
func (client *Client) fetchStanding(
	ctx context.Context, owed *submission.Obligation, request protocol.Request,
) (*submission.Standing, error) {
	options := operation{
		name: "answer the investigation", round: owed.GetRound(), stallTimeout: client.getAnswerStallTimeout(),
	}
	return runWithFailover(ctx, client, options,
		func(ctx context.Context, attempt *attempt) (*submission.Standing, error) {
			response, err := attempt.call(ctx, request)
			if err != nil {
				return nil, err
			}
			standing, err := owed.VerifyStanding(client.trust, response)
			if err != nil {
				return nil, err
			}
			return standing, checkProgress(request.Operation, standing)
		})
}

// checkProgress refuses a standing that precedes the request. Old entries stay valid, so a faulty validator could
// otherwise drop each answer and ask for it again, and the client would never fail over.
func checkProgress(sent protocol.Operation, standing *submission.Standing) error {
	if sent == protocol.SubmitAnswer && standing.Question != nil ||
		sent == protocol.SubmitRefutations && !standing.IsReleased {
		return errors.New("the validator asks again for what it has just received")
	}
	return nil
}

// getAnswerStallTimeout leaves time for a second validator before the deadline, which is at least the submit timeout.
func (client *Client) getAnswerStallTimeout() time.Duration {
	return max(client.pool.silenceTimeout, min(minStallTimeout, time.Duration(client.getSettings().SubmitTimeout)/2))
}

// sendCheckIn sends request. An overdue workstation is refused only until its answer is recorded, so a refusal during
// an answer is followed by one more try after it. Waiting first would delay every check-in that is not refused.
func (round *Round) sendCheckIn(
	ctx context.Context, attempt *attempt, request protocol.Request,
) (*protocol.Response, error) {
	tasks := round.client.answers.getRunningTasks()
	// No deadline precedes the end of the round after the investigated one.
	maps.DeleteFunc(tasks, func(owed *obligation, _ *answerTask) bool { return owed.round+1 >= round.GetNumber() })
	response, err := attempt.call(ctx, request)
	refusal := asFinalRefusal(err)
	if refusal == nil || refusal.Code != protocol.RefusalInvalid || len(tasks) == 0 {
		return response, err
	}
	waitContext, cancel := context.WithTimeout(ctx, time.Duration(round.opening.Settings.CheckInTimeout))
	defer cancel()
	for owed, task := range tasks {
		if task.isRunning() {
			reason := fmt.Sprintf("hospital %q states: %s", attempt.target.Hospital, refusal.Reason)
			round.client.reportAnswer(owed, AnswerOverdue, reason)
		}
		_ = task.waitForEnd(waitContext) // After a failure, the validator repeats its refusal.
	}
	return attempt.call(ctx, request)
}
