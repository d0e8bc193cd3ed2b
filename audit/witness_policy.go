package audit

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
)

// maxWitnessCount keeps a checkpoint with all cosignatures below the 100 signature lines that package note accepts.
const maxWitnessCount = 64

// maxKeyNameBytes is the limit of C2SP tlog-cosignature.
const maxKeyNameBytes = 255

// WitnessPolicy names the witnesses that an auditor trusts, and which of them must cosign.
type WitnessPolicy struct {
	witnesses []*policyNode
	quorum    *policyNode
}

// policyNode is a witness, which has a verifier, or a group, which needs threshold of its members.
type policyNode struct {
	name      string
	verifier  note.Verifier
	publicKey string
	// submissionURL is nil if the policy gives none.
	submissionURL *url.URL
	threshold     int
	members       []*policyNode
	isMember      bool
}

// ParseWitnessPolicy parses a C2SP tlog-policy file. It ignores log lines, because the genesis file names the log.
func ParseWitnessPolicy(data []byte) (*WitnessPolicy, error) {
	parser := policyParser{nodes: map[string]*policyNode{}}
	isSeparator := func(character rune) bool { return character == ' ' || character == '\t' }
	isForbidden := func(character rune) bool { return character < ' ' && character != '\t' || character == '\x7f' }
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data))
	for index, line := range strings.Split(text, "\n") {
		if strings.ContainsFunc(line, isForbidden) {
			return nil, fmt.Errorf("line %d is %.80q, expected no control character but tabs", index+1, line)
		}
		fields := strings.FieldsFunc(line, isSeparator)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if err := parser.parseLine(fields); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	if parser.quorum == nil {
		return nil, errors.New("the policy has no line 'quorum NAME'")
	}
	return &parser.WitnessPolicy, nil
}

type policyParser struct {
	WitnessPolicy
	nodes map[string]*policyNode
}

func (parser *policyParser) parseLine(fields []string) error {
	keyword, arguments := fields[0], fields[1:]
	switch {
	case keyword == "log":
		return nil
	case keyword == "witness" && (len(arguments) == 2 || len(arguments) == 3):
		return parser.defineNode(arguments, parser.parseWitness)
	case keyword == "group" && len(arguments) >= 3:
		return parser.defineNode(arguments, parser.parseGroup)
	case keyword == "quorum" && len(arguments) == 1 && parser.quorum == nil:
		parser.quorum = parser.nodes[arguments[0]]
		if parser.quorum == nil {
			return fmt.Errorf("quorum is %.80q, expected a witness or group of an earlier line", arguments[0])
		}
		return nil
	default:
		return fmt.Errorf("%.80q with %d arguments, expected 'witness NAME KEY [URL]', "+
			"'group NAME THRESHOLD MEMBER...' or one 'quorum NAME'", keyword, len(arguments))
	}
}

func (parser *policyParser) defineNode(arguments []string, parse func(*policyNode, []string) error) error {
	node := &policyNode{name: arguments[0]}
	if parser.nodes[node.name] != nil || node.name == "none" {
		return fmt.Errorf("name %.80q is already defined", node.name)
	}
	if err := parse(node, arguments[1:]); err != nil {
		return err
	}
	parser.nodes[node.name] = node
	return nil
}

func (parser *policyParser) parseWitness(witness *policyNode, arguments []string) (err error) {
	witness.verifier, err = cosignature.NewVerifierForCosignatureV1(arguments[0])
	if err != nil {
		return fmt.Errorf("key is %.200q, expected NAME+ID+BASE64 as the witness prints it: %w", arguments[0], err)
	}
	// The library ignores the key ID, which is the key's checksum.
	prefix := fmt.Sprintf("%s+%08x+", witness.verifier.Name(), witness.verifier.KeyHash())
	encodedKey, hasPrefix := strings.CutPrefix(arguments[0], prefix)
	if !hasPrefix {
		return fmt.Errorf("key %.200q does not match its ID, so it is mistyped or no cosignature key", arguments[0])
	}
	typedKey, err := auditlog.DecodeBase64(encodedKey)
	if err != nil {
		return fmt.Errorf("key of witness %.80q: %w", witness.name, err)
	}
	if length := len(witness.verifier.Name()); length > maxKeyNameBytes {
		return fmt.Errorf("the key's name has %d bytes, expected at most %d", length, maxKeyNameBytes)
	}
	witness.publicKey = string(typedKey[1:]) // The library accepts two type bytes for one Ed25519 key.
	// A cosignature does not cover the key's name, so one key under two names would count twice.
	hasSameKey := func(other *policyNode) bool { return other.publicKey == witness.publicKey }
	if slices.ContainsFunc(parser.witnesses, hasSameKey) {
		return fmt.Errorf("witness %.80q has the key of an earlier one", witness.name)
	}
	if len(arguments) == 2 {
		witness.submissionURL, err = url.Parse(arguments[1])
		if err != nil || witness.submissionURL.Scheme != "https" && witness.submissionURL.Scheme != "http" {
			return fmt.Errorf("URL is %.200q, expected one that starts with https:// or http://", arguments[1])
		}
	}
	if len(parser.witnesses) == maxWitnessCount {
		return fmt.Errorf("the policy has more than %d witnesses", maxWitnessCount)
	}
	parser.witnesses = append(parser.witnesses, witness)
	return nil
}

func (parser *policyParser) parseGroup(group *policyNode, arguments []string) error {
	for _, name := range arguments[1:] {
		member := parser.nodes[name]
		if member == nil || member.isMember {
			return fmt.Errorf("member is %.80q, expected a name of an earlier line that is in no group yet", name)
		}
		member.isMember = true
		group.members = append(group.members, member)
	}
	switch arguments[0] {
	case "any":
		group.threshold = 1
	case "all":
		group.threshold = len(group.members)
	default:
		threshold, _ := strconv.ParseUint(arguments[0], 10, 16) // Any other text gives a value out of range.
		group.threshold = int(threshold)
	}
	if group.threshold < 1 || group.threshold > len(group.members) {
		return fmt.Errorf("threshold is %.80q, expected any, all, or 1 to %d", arguments[0], len(group.members))
	}
	return nil
}

// computeWitnessedSize returns the longest prefix of the log that satisfies node, given the size that each witness has
// cosigned.
func (node *policyNode) computeWitnessedSize(cosignedSizes map[*policyNode]int64) int64 {
	if node.verifier != nil {
		return cosignedSizes[node]
	}
	var sizes []int64
	for _, member := range node.members {
		sizes = append(sizes, member.computeWitnessedSize(cosignedSizes))
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-node.threshold]
}
