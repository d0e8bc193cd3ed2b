package audit

import (
	"encoding/base64"
	"math"
	"regexp"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func fetchLog(source *nodetest.Validator) []byte {
	request := protocol.Request{Operation: protocol.GetEntries, End: math.MaxInt64}
	return joinLines(source.Call(source.Key, request).Entries)
}

// The new record of the workstation is logged between its contribution and the verdict.
func TestVerdictIsValidAfterTheGuiltyHospitalChangesItsWorkstation(t *testing.T) {
	t.Parallel()
	newKey := identity.NewKeyFromSeed([32]byte{1}).GetPublicKey()
	for name, action := range map[string]*governance.Action{
		"revoked": {Revoke: []string{"workstation-3"}},
		"new key": {Enroll: []governance.Enrollment{{Name: "workstation-3", Key: newKey, MaxSampleCount: 1}}},
	} {
		cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(cluster.Workstations[:3]...)
		cluster.Workstations[3].MaskGarbage(0, 1)
		cluster.Validators[3].SubmitAction(action)
		cluster.Upload(cluster.Workstations...)
		cluster.WaitForInvestigation(1)
		log := fetchLog(cluster.Validators[0])
		if !regexp.MustCompile(`(?s)"type":"workstation".*"type":"verdict"`).Match(log) {
			t.Fatalf("%s: the log has no verdict after a workstation entry", name)
		}
		err := applyRules(&Genesis{parsed: cluster.Genesis}, log)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The forgeries pass only through the rules, as for a log that a faulty quorum has signed.
func TestVerdictNeedsAFalseCommitmentThatTheWorkstationSigned(t *testing.T) {
	t.Parallel()
	var cluster *nodetest.Cluster
	var evidence []auditlog.Evidence
	// The seed does not depend on the garbage, so one of the two layers is the opened one.
	for layer := 0; len(evidence) == 0; layer++ {
		cluster = nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(cluster.Workstations[:3]...)
		cluster.Workstations[3].MaskGarbage(layer)
		cluster.Upload(cluster.Workstations...)
		cluster.WaitForInvestigation(1)
		evidence = nodetest.ListEntries[auditlog.Evidence](cluster.Validators[0], auditlog.TypeEvidence)
	}
	cluster.RunRound(cluster.Workstations[:3]...)
	log := fetchLog(cluster.Validators[0])
	genesis := &Genesis{parsed: cluster.Genesis}
	requireSuccess(t, applyRules(genesis, log))

	const dataPattern = `"data":"[^"]*"`
	alterEvidence := func(alter func(*layerproof.OpenedLayer)) string {
		opened := nodetest.Decode[layerproof.OpenedLayer](evidence[0].Data)
		alter(opened)
		return `"data":"` + base64.StdEncoding.EncodeToString(wire.Encode(opened)) + `"`
	}
	accused := cluster.Workstations[3]
	deal, err := escrow.NewDeal(accused.NewSecretSource(), wire.Domain{}, 0, accused.Opening.GetScheme(),
		make([]escrow.PublicShareKey, 4))
	requireSuccess(t, err)
	var trueLayer int
	trueEvidence := alterEvidence(func(opened *layerproof.OpenedLayer) {
		trueLayer = 1 - opened.Layer
		opened.Layer = trueLayer
		opened.MaskKey = deal.Secrets[escrow.SelectMaskKey(trueLayer)]
	})
	digit := string(rune('0' + trueLayer))
	for expectedText, replacements := range map[string][]string{
		"has no credit for workstation": {`"hospital-3","verdict"`, `"hospital-0","verdict"`},
		"has not signed the commitments": {
			`hospital-3(","verdict".*)workstation-3`, `hospital-0${1}workstation-0`,
		},
		"commitment is correct": {
			dataPattern, trueEvidence, `"seed":"..`, `"seed":"0` + digit, `"layer":\d`, `"layer":` + digit,
		},
		"the evidence is of layer": {dataPattern, trueEvidence},
		"the member has digest": {dataPattern, alterEvidence(func(opened *layerproof.OpenedLayer) {
			opened.Member.Masks.Layers[opened.Layer][1].Workstation++
		})},
		"do not match the roster": {dataPattern, alterEvidence(func(opened *layerproof.OpenedLayer) {
			opened.SelfMaskSeed[0]++
		})},
		"invalid layout": {dataPattern, alterEvidence(func(opened *layerproof.OpenedLayer) {
			opened.Member.Layout.ParameterCount = math.MaxInt64
		})},
		"does not support the verdict":        {`.*"type":"evidence".*\n`, ``},
		"the layer that its seed selects":     {`"layer":\d`, `"layer":` + digit},
		"has one mask layer":                  {`"mask_layer_count":2`, `"mask_layer_count":1`},
		"during the investigation of round 1": {`.*"type":"investigation_end".*\n`, ``},
		"is suspended or not a member in round 2": {
			`("round":2,"workstation":)"workstation-0","hospital":"hospital-0"`,
			`$1"workstation-3","hospital":"hospital-3"`,
		},
	} {
		forged := log
		for ; len(replacements) > 0; replacements = replacements[2:] {
			forged = regexp.MustCompile(replacements[0]).ReplaceAll(forged, []byte(replacements[1]))
		}
		if err := applyRules(genesis, forged); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected %q", err, expectedText)
		}
	}
}
