package wire

// Priority orders the messages that wait for the sender's uplink, for one connection and for the receiver's downlink.
// It has no effect on LaneConsensus.
type Priority int8

// Priorities, from the lowest. They are strict, so the messages above PriorityDefault must be bounded in each round.
const (
	// PrioritySpeculative is for data that the recipient will probably compute itself. Any other message that follows
	// it on its connection cancels it.
	PrioritySpeculative Priority = iota - 1
	// PriorityDefault is for all that a peer or a client can cause at will.
	PriorityDefault
	// PriorityRound is for the data that the close of a round needs.
	PriorityRound
	// PrioritySpare is for the parts of a delivery that its certificate does not need. A validator that lacks one has
	// no shard sum, and the sums of the others are useless until k+f have one.
	PrioritySpare
	// PriorityQuorum is for the parts of a delivery that its certificate needs.
	PriorityQuorum
	// PriorityModel is what a receiver gives the data from which it derives the next model.
	PriorityModel
	// PriorityUrgent is for an author's broadcast of its payloads, for which votes wait.
	PriorityUrgent
)

// WithPriority returns a copy of message that has priority.
func (message Message) WithPriority(priority Priority) Message {
	message.priority = priority
	return message
}

// GetPriority returns the priority of an outgoing message.
func (message Message) GetPriority() Priority { return message.priority }

// IsDeclinedBy reports whether a KindDecline of kind cancels message. An urgent broadcast answers no request.
func (message Message) IsDeclinedBy(kind Kind) bool {
	return message.Kind == kind && message.priority < PriorityUrgent
}
