package namespaces

import (
	"bytes"
	"io"
	"time"
)

// copyWithDelay writes each packet of source to destination after delay, until source is closed. Many kernels lack
// netem, which would do the same.
func copyWithDelay(destination io.Writer, source io.Reader, delay time.Duration) {
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	packets := make(chan packet, 1<<14)
	defer close(packets)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueAt))
			_, _ = destination.Write(next.data) // A failure is a lost packet.
		}
	}()
	for buffer := make([]byte, 1<<17); ; {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
	}
}
