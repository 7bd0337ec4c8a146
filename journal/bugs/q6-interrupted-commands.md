# Q6. An interrupted `tarn produce` or `tarn consume --exit` exited 0

**How it showed.** After SIGTERM, `produce` had saved a tenth of its input, and had dropped 4,096 lines that it had read. `consume --exit` had printed an eighth of the topic. Both succeeded.

**Cause.** Both took an interrupt for the end.

**Fix.** `produce` fails unless it reached the end of its input, and says how many lines are saved. At a terminal, where Ctrl-C is a way to end, it still succeeds.
`consume` fails if it was given an end and did not reach it. A group still commits what was printed. Test: `TestAnInterruptedCommandFails`.

**Also.** `--header` was parsed as a map, so a value was cut at a semicolon, and of a repeated name only the last was sent. Each is now sent as given, in order. Test: `TestProduceSendsEachHeaderAsItIsGiven`.

**Cost.** A script that stops `tail -f … | tarn produce` with a signal now sees a failure.
