# A machine that lacks a shared mount is sick

## The problem

[An error moves its machine's seat](sick-machines.md#errors-that-the-program-meets). But a machine without the results' mount meets none: its files go into the folder beneath the mount point, and the job ended with status 0 without them.
Only a forecast's drafts looked for a mark. Hosts that share nothing are a supported setting, so a folder that differs is no fault by itself.

## Options

Only the last was built.

| option | verdict |
|---|---|
| a mark of the launcher, as in the archive | Nobody knows the folder before the first write, and `--join` has no launcher. |
| look for the other machines' notes on files | The sick machine may be the first or the only writer. |
| `/etc/fstab` | It misses what was mounted by hand or by a container. |
| compare tables of mounts | A file server has no mount where its clients do, and each host's own `/dev/sdb1` looks alike. |
| ask others about each new folder | A round of the store for each, in a program that makes one in each superstep. |
| **a few witnesses say once what they see** | Chosen. |

## The rule

At the start of a run, one machine from each of up to five failure domains announces the inode and time of birth of its writable mounts, of the folders that the arguments name, and of those in the working directory.
A folder is shared if most witnesses, and at least two, see the same one. Before any change beneath it, an agent looks at its own. If that is another folder, and only one of the two is a mount, the machine has met an error, and its seat moves.

That sits where the agent answers all workers, so it holds for plain files, Zarr stores, forecasts, MPI programs and [static tools](static-tools.md) alike. It also finds a mount that is lost in mid-run. The drafts keep their mark, which finds deleted results too.

Left out are the folder of `--collect`, files that are `--unprotected`, and a host that has the working directory on a disk of its own.

In one of 20 runs, separate tmpfs mounts passed for one shared folder: each root has inode 1, and two were made in one tick of the clock. So their device numbers count too.

## Costs

Five keys in the store for each run, and one `statx` for each change beneath a shared folder. A machine's first change waits for the witnesses, until at most 5 s after it has heard the plan.

## What remains

If half of the witnesses or more lack the mount, the job looks like one on hosts that share nothing, and goes on. So does a job on two hosts. The tests use bind mounts. **Nothing here ran on NFS.**
