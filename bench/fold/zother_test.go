package fold
import "testing"
func otherSample(tb testing.TB, n int) sample { return traffics[n].sample(tb, 44) }
