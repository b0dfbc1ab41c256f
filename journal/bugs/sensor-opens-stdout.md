# A sensor that opened `/dev/stdout` failed every move

**Found by** the reader of public reports. 

**Cause.** Its output was a sealed file in memory, which a second opening truncates.

**Fix.** It is a pipe.

**Test.** `Program.ThatIsAskedGivesItsFirstLine…`.
