package auditlog

import "time"

// MaxClockSkew is the most by which correct clocks differ. The agreed time moves back only by more than that, which
// corrects an error of more than f clocks or of the founding date.
const MaxClockSkew = 5 * time.Minute
