# `train.py` failed in the package

**Found by** an independent tester (a model). **Fixed.**

**Cause.** Its default command was `./freshpipe`, and the package has `bin/freshpipe`.

**Fix.** It finds the launcher relative to its own file, and otherwise uses `PATH`. There is no cost.

**Test.** `TrainingExampleTest`, which runs it in the package's layout without `--command`.
