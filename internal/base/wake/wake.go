// Package wake lets one goroutine tell another that there is work, without waiting for it.
package wake

// Notify leaves a signal in a channel of capacity one. Signals that nobody has taken yet count as one.
func Notify(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
