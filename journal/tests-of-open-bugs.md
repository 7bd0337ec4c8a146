# Open bugs keep the scripts that showed them

**Status:** stands.

**The problem.** Independent testing left some sixty open bugs, each with a script on real processes. Every open bug must have a test that is expected to fail, and a line in the README.

| Option | |
|---|---|
| Write each again in Go, on the harness | The best end state, and what each fix does. Beforehand it takes about as long as the fixes, and risks a test that shows something else |
| Play the scripts in CI | Many need root, minutes or gigabytes, and some show their bug only in most runs. An expected failure that does not come fails CI |
| Play them from Go tests, outside CI | Chosen: `make test-open-bugs` |

**The cost.** Each group of scripts has its own small library, and those repeat each other. They go with their last script. CI does not notice if one stops working.
