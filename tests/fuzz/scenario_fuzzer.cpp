// Any folder of a scenario and its files passes `polder-flood --check`, or is refused with an
// InputError. The input is the scenario's text, and then for each file a line "=== NAME" and its
// bytes. `members.csv` and `forcing_used.csv` are read too, if they are among them.
#include <sched.h>

#include <regex>

#include "ensemble/members.hpp"
#include "harness.hpp"
#include "input/check.hpp"
#include "input/feed_reader.hpp"

using namespace flood;
using polder::fuzz::Folder;
using polder::fuzz::passes;

namespace {

constexpr std::string_view kMark = "\n=== ";

// So that it reads and writes only inside its folder.
bool may_lead_out(std::string_view text) {
  constexpr std::array kStarts{"\"/", "'/", ">/", "\n/", ":/", "..", "\\u", "\\U"};
  return std::ranges::any_of(kStarts, [&](auto start) { return text.find(start) != text.npos; });
}

bool unpack(std::string_view rest, const Folder& folder) {
  static const std::regex kName(R"(\w[\w./-]{0,60})");
  for (std::string name = "scenario.toml";;) {
    const std::string_view content = rest.substr(0, rest.find(kMark));
    const bool names_files = name.ends_with(".toml") || content.find("<VRT") != content.npos;
    if (!std::regex_match(name, kName) || may_lead_out(name)) return false;
    if (names_files && may_lead_out(content)) return false;
    folder.write(name, content);
    if (content.size() == rest.size()) return true;
    rest.remove_prefix(content.size() + kMark.size());
    name = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(name.size() + 1, rest.size()));
  }
}

bool is_quick_to_rehearse(const Problem& problem) {
  const auto cells = static_cast<double>(problem.rows) * static_cast<double>(problem.columns);
  return cells < 1e5 && problem.duration / problem.cell_size < 1e3;
}

}  // namespace

// GDAL and PROJ would fetch whatever address a file names.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  POLDER_ASSERT(::unshare(CLONE_NEWNET | (::geteuid() == 0 ? 0 : CLONE_NEWUSER)) == 0);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Folder folder;
  if (!unpack(polder::fuzz::text_of(data, size), folder)) return -1;
  passes<InputError>([&] { ForcingRecord(folder.path() / "forcing_used.csv").rows(); });
  ScenarioSource source{.file = folder.path() / "scenario.toml"};
  passes<InputError>(
      [&] { source.settings = read_members(folder.path() / "members.csv", {}).at(0).settings; });
  for (const Setting& setting : source.settings) {
    if (may_lead_out('"' + setting.value)) return -1;
  }
  passes<InputError>([&] {
    if (is_quick_to_rehearse(read_scenario(source).problem)) check_scenario(source, 1);
  });
  return 0;
}
