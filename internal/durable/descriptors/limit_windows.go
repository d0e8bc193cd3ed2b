package descriptors

func getLimit() int { return maxLimit }
