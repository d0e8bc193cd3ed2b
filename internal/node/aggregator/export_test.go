package aggregator

// HashShardSum lets a test forge an announcement.
var HashShardSum = hashShardSum
