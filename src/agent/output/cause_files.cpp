#include "agent/output/cause_files.hpp"

#include <fmt/core.h>

#include "agent/disk/folder.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"
#include "os/files/line_sink.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;
using Mode = effect::WriteCauses::Mode;

constexpr std::string_view kMagic = "polder causes 1\n";

// Of each part, in front of it.
struct Prefix {
  std::uint64_t size = 0;
  Digest digest{};
};

std::string stored_form(const CauseLog& part) {
  const std::string bytes = encode(part).header;
  const Prefix prefix{bytes.size(), digest_of(bytes_in(bytes))};
  return std::string(chars_in(std::as_bytes(std::span(&prefix, 1)))) + bytes;
}

// A power cut may leave half a part at the end. No output rests on that.
std::optional<CauseLog> read_log(const fs::path& path) {
  const std::string content = read_file(path);
  if (!content.starts_with(kMagic)) return std::nullopt;
  std::optional<CauseLog> log;
  for (auto rest = std::string_view(content).substr(kMagic.size()); rest.size() > sizeof(Prefix);) {
    const auto prefix = load_unaligned<Prefix>(bytes_in(rest).data());
    const std::string_view bytes = rest.substr(sizeof prefix, prefix.size);
    if (digest_of(bytes_in(bytes)) != prefix.digest) break;
    auto part = decode<CauseLog>(bytes);
    log ? log->extend(part) : void(log = std::move(part));
    rest.remove_prefix(sizeof prefix + bytes.size());
  }
  return log;
}

// Names sort by run, and one run's files have this in common.
std::string stem_of(const CauseLog& log) {
  return fmt::format("{:016x}-{:016x}-", index(log.job), log.run);
}

// An evicted writer may wake after a later root or run has begun, and a run with the same number
// has not seen this one. And until a job save has passed, the file of an earlier root may go
// further than a new root's.
void remove_outdated(const fs::path& own, const effect::WriteCauses& effect, bool is_shared) {
  const std::string stem = stem_of(effect.log);
  const std::string job = stem.substr(0, stem.find('-'));
  const std::uint64_t run = effect.log.run;
  const std::string first_kept =
      stem_of({effect.log.job, std::min(run, run_number(run) << kRunDigestBits)});
  for (const fs::path& path : list_directory(own.parent_path())) {
    const std::string name = path.filename();
    bool stays = effect.mode == Mode::kReplace;  // another job's, which has come since this began
    if (path == own) {
      stays = effect.mode != Mode::kErase;
    } else if (name.starts_with(stem)) {
      stays =
          effect.mode == Mode::kBegin || (effect.mode == Mode::kReplace && is_shared && path > own);
    } else if (name.starts_with(job)) {
      stays = name > first_kept;
    }
    if (!stays) fs::remove(path);
  }
}

}  // namespace

void read_causes(const fs::path& directory, std::vector<CauseLog>& logs) try {
  for (const fs::path& path : list_directory(directory / kCausesFolder)) {
    if (std::optional<CauseLog> log = read_log(path)) add_to(logs, std::move(*log));
  }
} catch (const std::runtime_error&) {
  return;  // other disks have it too, or else the resume says that it may differ
}

void write_causes(const fs::path& directory, MachineId writer, const effect::WriteCauses& effect,
                  std::optional<ViewNumber> view) {
  const fs::path folder = directory / kCausesFolder;
  const std::string term = view ? fmt::format("{:08x}-", index(*view)) : "";
  const fs::path path =
      folder / fmt::format("{}{}{:016x}", stem_of(effect.log), term, index(writer));
  if (effect.mode == Mode::kAppend) {
    if (const std::error_code error = append_durably(path, stored_form(effect.log)))
      throw std::system_error(error, "cannot write " + path.string());
    return;
  }
  if (effect.mode != Mode::kErase) {
    create_directories_durably(folder);
    write_durably(path, std::string(kMagic) + stored_form(effect.log));
  }
  remove_outdated(path, effect, view.has_value());
  std::error_code in_use;
  if (effect.mode == Mode::kErase) fs::remove(folder, in_use);
}

CauseFiles::CauseFiles(asio::io_context& loop, fs::path directory, fs::path archive, MachineId self,
                       std::function<void(Input)> on_input)
    : loop_(loop),
      directory_(std::move(directory)),
      archive_(std::move(archive)),
      self_(self),
      on_input_(std::move(on_input)) {}

// Nothing follows a part that is missing, since the log would have a gap.
void CauseFiles::perform(effect::WriteCauses effect) {
  thread_.add([this, effect = std::move(effect), view = view_] {
    if (has_failed_) return;
    watch_.begin();
    Input answer = input::CausesWritten{};
    try {
      write_causes(directory_, self_, effect);
      if (effect.is_for_archive && !archive_.empty()) {
        watch_.turn_to_archive();
        write_causes(archive_, self_, effect, view);
      }
    } catch (const std::runtime_error& error) {
      has_failed_ = true;
      answer = input::DiskFailed{error.what(), watch_.is_in_archive()};
    }
    watch_.end();
    asio::post(loop_, [this, answer] { on_input_(answer); });
  });
}

}  // namespace polder
