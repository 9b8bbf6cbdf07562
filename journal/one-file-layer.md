# The code for files is a layer, and workers send it real messages

## The problem

A review found the code for inputs, written files and results spread through the agent, with outputs hidden inside inputs: the inputs' server owned the keeper of changes.
The channel from worker to agent hid its questions in the flags of `open`. "A child starts" was a change of attributes with `O_WRONLY`, a byte range travelled as a part's number and digest, and an answer was the word "done" or two decimal numbers. Nine places compared acts by their order.

## What was done

| change | effect |
|---|---|
| `src/files/` is a library between the operating system and the agent | It includes nothing of the agent or the control store. The agent keeps `file_gate` and `result_recorder`, which join it to the protocol. The server is above both inputs and changes. |
| one struct for each message, in a variant (`os/ipc/file_messages.hpp`) | The compiler finds a message that nobody takes. An act now stands only for a call on a name, and its flags are those of `open`. It cost about 150 lines. |

Neither changes behaviour, and neither was timed. A request grows by about 40 bytes on 8 KiB.

| option, on paper | verdict |
|---|---|
| encode messages with cereal, as between agents | The preloaded library may not allocate, and has no C++ runtime. A variant of plain structs is copied as it is. |
| one struct for each call on a name too | They all have the same fields, and the agent treats most of them alike. |

## What was not done

**There is still no one record of a file's version and writer.** There are three, and they have different lives. An input's is in the control store and in every save. A written file's note lies on that file's mount, so that a host sees the notes on just the files that it sees. A result's is in its host's manifest, for the launcher. All three are stored forms that later releases must open, so one record would add three migrations before it deleted anything.

**The layer has grown, where it was meant to shrink.** With the preloaded library, the worker's part and the files of MPI programs, it had 22,369 lines at `40150740` and has about 26,800.
What the five rules replaced is gone, such as the checked reads and the tally of appends. Only the reading of the last release's notes remains of that. A search for functions and members that nothing uses found none.
The rules came on top of the notes, which shared files still need. To get below the old size, one would have to give up a promise: the local replay of shared files is the largest.

`WorkerChanges` and `Checker` are still large classes, each in several files.
