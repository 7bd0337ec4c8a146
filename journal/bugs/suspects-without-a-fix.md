# Suspects from reading `0abc5be` that got no fix of their own

None of these was reproduced, and each verdict is from reading the code.

| Suspect | Verdict |
|---|---|
| A backup that times out is due again at once, and keeps images from being written | Backups now run beside the transcript. `TestImagesGoOnWhileNoBackupCanBeTaken` |
| 100,000 first-step joins fill a broker's room for groups | Each is charged to its sender. `TestMemberIDsThatAreNeverUsedAreCharged` |
| A panic on a group's goroutine would end the broker | True, but no such panic is known |
| Returning producers make a lane decode a whole run of idle ones | True. A merged run now has at most 100,000 |
| A batch that claims `LogAppendTime` keeps its records' own timestamps | True, and harmless |
