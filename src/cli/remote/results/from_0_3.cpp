#include "cli/remote/results/from_0_3.hpp"

#include <algorithm>

#include "cli/remote/results/deferred.hpp"
#include "cli/remote/results/file_sender.hpp"
#include "cli/remote/results/marks.hpp"
#include "files/results/books.hpp"
#include "files/results/request_file.hpp"

namespace polder::remote::from_0_3 {
namespace {

namespace fs = std::filesystem;
using namespace results;

constexpr const char* kImported = ".imported";

struct FileVersion {
  FileStamp stamp;
  std::uint32_t rights = 0;
  FileTime written;
  std::optional<std::pair<Digest, std::uint32_t>> copy;  // that has a receipt
  std::array<bool, 3> flags{};
  POLDER_FIELDS(stamp, rights, written, copy, flags)
};

struct Ledger {
  std::string id;
  std::string run;
  FileTime run_began;
  std::optional<JobId> job;
  bool awaits_job = false;
  std::set<std::string> at_work;  // agents that had no last round
  FileTime listed;
  std::map<std::string, FileVersion> files;
  std::set<std::string> unreadable;
  POLDER_FIELDS(id, run, run_began, job, awaits_job, at_work, listed, files, unreadable)
};

// When the latest job of a --dir was on the host, with or without `--collect`.
struct Visit {
  JobId job{};
  std::string run;
  FileTime since;
  FileTime until;
  POLDER_FIELDS(job, run, since, until)
};

struct Debt {
  std::string ledger;
  MachineId machine{};
  std::string host;
  std::string run;
  std::string name;
  JobId job{};
  Pod pod{};
  ViewNumber view{};
  std::uint64_t delivered = 0;  // as Position::ordinal
  POLDER_FIELDS(ledger, machine, host, run, name, job, pod, view, delivered)
};

struct Roster {
  JobId job{};
  std::string run;
  std::map<std::string, std::string> hosts;  // by ledger
  std::set<std::string> directories;
  bool is_finished = false;
  POLDER_FIELDS(job, run, hosts, directories, is_finished)
};

struct Book {
  std::map<JobId, Roster> rosters;
  std::string run;
  std::optional<JobId> current;
  std::array<bool, 2> flags{};
  POLDER_FIELDS(rosters, run, current, flags)
};

fs::path book_in(const fs::path& directory, const fs::path& collect) {
  return directory / ".polder-collected" / key_of_folder(collect) / "book";
}

Place place_at(FileTime written) {
  return {.steps = {static_cast<std::uint64_t>(written.time_since_epoch().count())}};
}

// The stay of this machine is the receipt for a ledger's dues.
MachineId machine_for(const std::string& ledger) {
  return MachineId{std::strtoull(ledger.c_str(), nullptr, 16)};
}

// Files with a receipt too, since the launcher may have lost their copies. A copy that it still has
// was stamped with `written`, and so has the same place.
Batch dues_of(const Order& order, const Visit& visit, const Ledger& ledger) {
  Batch batch;
  const bool has_listed_all = ledger.run == visit.run && ledger.at_work.empty();
  for (const ListedFile& file : list_results(site_of(order)).files) {
    const auto known = ledger.files.find(file.name);
    if (known != ledger.files.end() && file.stamp.may_have_same_bytes(known->second.stamp)) {
      batch.add(file.real, {place_at(known->second.written), known->second.stamp});
    } else if (!has_listed_all && visit.since <= file.stamp.changed &&
               file.stamp.changed <= visit.until) {
      batch.add(file.real, {place_at(file.stamp.changed), file.stamp});
    }
  }
  batch.add(Stay{.machine = machine_for(ledger.id), .host = order.host});
  return batch;
}

}  // namespace

void import_dues(const Order& order, JobId job, const fs::path& inbox) {
  for (const fs::path& owner : posted_in(deferred_inboxes(order.scratch).parent_path())) {
    const std::optional<Visit> visit = load<Visit>(owner / "stay");
    const fs::path folder = owner / key_of_folder(order.collect);
    if (!visit || visit->job != job || fs::exists(folder / kImported)) continue;
    const std::optional<Ledger> ledger = load<Ledger>(folder / "own");
    post_batch(inbox, dues_of(order, *visit, ledger && ledger->job == job ? *ledger : Ledger()));
    post_bytes(folder / kImported, "");
  }
}

void import_copies(const fs::path& directory, const fs::path& collect) {
  const fs::path file = book_in(directory, collect);
  const std::optional<Book> book = load<Book>(file);
  if (!book || fs::exists(file.parent_path() / kImported)) return;
  Batch batch;
  for (const ListedFile& copy : list_results({.folder = collect}).files)
    batch.add(copy.real, {place_at(copy.stamp.modified)});
  for (const auto& [job, roster] : book->rosters)
    post_batch(inbox_in(LauncherManifest::jobs_in(collect), job), batch);
  post_bytes(file.parent_path() / kImported, "");
}

std::set<std::string> hosts_in_debt(const fs::path& directory, const fs::path& collect, JobId job,
                                    const std::vector<Stay>& stays) {
  std::set<MachineId> delivered;
  std::map<Pod, std::uint64_t> resumed_from;
  for (const Stay& stay : stays) {
    delivered.insert(stay.machine);
    for (const Span& span : stay.spans) {
      std::uint64_t& from = resumed_from.try_emplace(stay.pod, span.from).first->second;
      from = std::min(from, span.from);
    }
  }
  std::set<std::string> hosts;
  const fs::path debts = directory / ".polder-uncollected";
  for (const fs::path& ledger : posted_in(debts)) {
    for (const fs::path& file : posted_in(ledger)) {
      const std::optional<Debt> debt = load<Debt>(file);
      if (!debt || debt->job != job || delivered.contains(machine_for(debt->ledger))) continue;
      const auto from = resumed_from.find(debt->pod);
      if (from == resumed_from.end() || from->second > debt->delivered) hosts.insert(debt->host);
    }
  }
  Book book = load<Book>(book_in(directory, collect)).value_or(Book());
  for (const auto& [ledger, host] : book.rosters[job].hosts) {
    const fs::path doubt = debts / ("doubt-" + hex_name(index(job)) + '-' + ledger);
    if (fs::exists(doubt) && !delivered.contains(machine_for(ledger))) hosts.insert(host);
  }
  return hosts;
}

}  // namespace polder::remote::from_0_3
