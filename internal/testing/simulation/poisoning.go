package simulation

// garbageValue fails the norm test of any roster, and the honest updates cannot make its sum wrap around.
const garbageValue = 1<<30 - 1<<27

func (workstation *workstation) isMalicious() bool { return workstation.home.hospital.IsMalicious }

// getExcess returns what the workstation adds to its update. The first malicious one of a round is its source.
func (current *participation) getExcess(world *world) int32 {
	if !current.isMalicious() || world.result.PoisonSources[current.round] != "" {
		return 0
	}
	world.result.PoisonSources[current.round] = current.home.name
	return garbageValue
}
