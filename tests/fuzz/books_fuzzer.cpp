// The books of `--collect` have no checksums, so whatever decodes must also be safe to use.
#include "cli/remote/results/coverage.hpp"
#include "cli/remote/results/from_0_3.hpp"
#include "cli/remote/results/history.hpp"
#include "cli/remote/results/marks.hpp"
#include "files/results/books.hpp"
#include "files/results/manifest_update.hpp"
#include "files/results/request_file.hpp"
#include "harness.hpp"

using namespace polder;
using namespace polder::remote;
using namespace polder::results;

namespace {

void update_manifest(std::string_view bytes) {
  static const fuzz::Folder folder;
  for (const char* name : {"host/a", "host/b/c"}) folder.write(name, name);
  const std::filesystem::path collected = folder.path() / "host";
  Decoder input(bytes, {});
  Manifest manifest = fuzz::next<Manifest>(input).value_or(Manifest());
  Batch heard;
  if (const auto notice = fuzz::next<Notice>(input)) heard.add(collected / "a", *notice);
  while (const auto batch = fuzz::next<Batch>(input)) heard.add(*batch);
  ManifestUpdate update(
      collected, manifest, heard, [&] { return heard; }, Handover(), [] { return ClockLead(); });
  if (manifest.run % 2 == 1) update.begin_launch(manifest.foreign);
  update.enter(list_results({.folder = collected}));
}

void judge_stays(std::string_view bytes) {
  Decoder input(bytes, {});
  std::vector<Stay> stays;
  while (const auto stay = fuzz::next<Stay>(input)) stays.push_back(*stay);
  hosts_that_owe(Shape::parse("2x2"), {0, 1}, stays);
}

void judge_versions(std::string_view bytes) {
  Decoder input(bytes, {});
  History history = fuzz::next<History>(input).value_or(History());
  while (const auto version = fuzz::next<remote::Version>(input)) {
    if (history.wants(*version, history.copied)) history.note_copy(*version, history.copied);
    history.add(*version);
    if (history.winner() != nullptr) history.judge(version->digest);
    history.has_race();
    history.is_overwritten({0, 1});
  }
}

void import_from_0_3(std::string_view bytes) {
  const fuzz::Folder folder;
  Order order;
  order.scratch = folder.path() / "scratch";
  order.collect = folder.write("results/a", "a").parent_path();
  const std::string key = results::key_of_folder(order.collect);
  const std::filesystem::path owner =
      results::deferred_inboxes(order.scratch).parent_path() / "owner";
  folder.write(owner / "stay", std::string(28, '\0'));  // of job 0
  folder.write(owner / key / "own", bytes);
  folder.write(".polder-collected/" + key + "/book", bytes);
  folder.write(".polder-uncollected/ledger/debt", bytes);
  from_0_3::import_dues(order, JobId{}, folder.path() / "inbox");
  from_0_3::import_copies(folder.path(), order.collect);
  from_0_3::hosts_in_debt(folder.path(), order.collect, JobId{}, {});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::array kReaders{update_manifest, judge_stays, judge_versions, import_from_0_3};
  if (size > 0) kReaders.at(data[0] % kReaders.size())(fuzz::text_of(data + 1, size - 1));
  return 0;
}
