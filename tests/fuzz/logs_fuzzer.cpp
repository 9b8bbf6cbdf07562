// Any entries with sound checksums, and any torn end behind them, are read as a cause log, a ledger
// of inputs and an MPI rank's notes on its files, or are Malformed. So are a save's ledger and an
// agent's notes on its workers' files.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent/disk/folder.hpp"
#include "agent/output/cause_files.hpp"
#include "files/changes/notebook.hpp"
#include "files/inputs/files/digests.hpp"
#include "files/inputs/ledger/ledger_log.hpp"
#include "files/inputs/ledger/saved_ledger.hpp"
#include "harness.hpp"
#include "image/files/note.hpp"
#include "model/operations.hpp"
#include "os/files/entry_log.hpp"

using namespace polder;

namespace {

// See docs/formats.md.
std::string entries_from(FuzzedDataProvider& input, const auto& checksum_of) {
  std::string file;
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    const std::string entry = input.ConsumeRandomLengthString();
    file += encode(std::pair(entry.size(), checksum_of(entry))).header + entry;
  }
  return file + input.ConsumeRemainingBytesAsString();
}

void read_cause_log(FuzzedDataProvider& input) {
  const fuzz::Folder folder;
  const auto checksum_of = [](std::string_view entry) { return digest_of(bytes_in(entry)); };
  folder.write(folder.path() / kCausesFolder / "log",
               "polder causes 1\n" + entries_from(input, checksum_of));
  std::vector<CauseLog> logs;
  read_causes(folder.path(), logs);
  for (const CauseLog& log : logs) log.beyond(log.outline().extent());
}

void read_ledger_log(FuzzedDataProvider& input) {
  const fuzz::Folder folder;
  folder.write("ledgers/inputs-of-0000000000000000-run-1",
               entries_from(input, inputs::digest_of_text));
  const auto all_runs = [](std::uint64_t) { return true; };
  POLDER_ASSERT(inputs::read_ledger_logs(folder.path(), JobId{}, all_runs).by_run.contains(1));
}

void read_saved_ledger(FuzzedDataProvider& input) {
  std::string space = input.ConsumeBool() ? "ledger-2" : "";
  space += input.ConsumeRemainingBytesAsString();
  space.insert(0, encode(space.size()).header);
  inputs::load_ledger({{{}, to_blob(bytes_in(space))}}, {});
}

void read_notes(FuzzedDataProvider& input) {
  const fuzz::Folder folder;
  const auto checksum_of = [](std::string_view entry) { return image::short_digest(entry); };
  const std::string path = folder.write("notes", "identity" + entries_from(input, checksum_of));
  image::read_notes(image::open_to_read(path));
}

void read_notebook(FuzzedDataProvider& input) {
  const fuzz::Folder folder;
  std::string file;
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count)
    file += log_entry(input.ConsumeRandomLengthString());
  folder.write("notes/agent", file + input.ConsumeRemainingBytesAsString());
  changes::Notebook(folder.path() / "notes").refresh();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const auto read = input.PickValueInArray(
      {read_cause_log, read_ledger_log, read_saved_ledger, read_notes, read_notebook});
  fuzz::passes<Malformed>([&] { read(input); });
  return 0;
}
