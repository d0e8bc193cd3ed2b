package wire

// Priority selects a message's share of the sender's uplink. It is not transmitted, has no effect on LaneConsensus, and
// does not reorder the messages of one lane to one peer.
type Priority uint8

// Priorities. A message that a peer can cause at will must have PriorityDefault.
const (
	PriorityDefault Priority = iota
	// PriorityPayload is for an author's broadcast of its payloads, for which votes wait.
	PriorityPayload
	// PriorityQuorum is for the parts of a delivery that its certificate needs, and PrioritySurplus for the others.
	PriorityQuorum
	PrioritySurplus
	// PrioritySpeculative is for data that the recipient will probably compute itself.
	PrioritySpeculative
	// PriorityGuest is for the downloads of other hospitals' clients.
	PriorityGuest
	PriorityCount
)

// WithPriority returns a copy of message that has priority.
func (message Message) WithPriority(priority Priority) Message {
	message.priority = priority
	return message
}

// GetPriority returns the priority of an outgoing message.
func (message Message) GetPriority() Priority { return message.priority }
