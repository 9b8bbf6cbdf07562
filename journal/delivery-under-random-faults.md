# Lines and files over ssh, under random faults

`tests/launch/test_random_faults.py` runs 3 machines and a spare over real sshd, and strikes five times: a connection, a relay, an agent, a
host's power, a host's disk, the launcher, a stand-in, or the whole launching machine. The same command is then given until it ends with 0.
The files must be those of a calm run. So must the lines, of which some may repeat only after a fault that the manual allows that for.

Of 56 seeds on a busy host, 48 ended with 0, and all of those were right. The other 8 had lost a disk. Five ended with 1 and named a host that
may have held results, and three were refused for want of voters, which the test now answers with `--without-majority`.
A seed fixes the faults and not their moments, so it need not end the same way twice.
