#include "cli/remote/lines/streams.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "agent/output/kept_lines.hpp"
#include "agent/output/old_lines.hpp"
#include "cli/remote/lines/line_messages.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

Descriptor open_to_append(const fs::path& path, int flags) {
  return Descriptor(checked(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC | flags, 0644),
                            "cannot write " + path.string()));
}

// The held files go last, so a crash can only leave the lines twice, under the same places.
void begin_output(const fs::path& disk) {
  hold_kept_lines(disk, disk);
  const std::vector<HeldLines> kept = held_lines(disk);
  std::string text;
  std::vector<LineOrigin> origins;
  for (const HeldLines& held : kept) {
    origins.push_back({text.size(), held.place, true});
    text += read_file(held.path);
  }
  write_origins(disk, origins);
  ReceiptFile::renew(disk, text.size());
  write_durably(disk / kOutputFile, text);
  for (const HeldLines& held : kept) fs::remove(held.path);
}

}  // namespace

std::vector<Descriptor> begin_streams(const fs::path& disk) {
  const auto path_of = [&](Stream stream) { return disk / kStreamFiles.at(index(stream)); };
  const std::string message = set_first_releases_lines_aside(disk);
  begin_output(disk);
  std::vector<Descriptor> streams;
  streams.push_back(open_to_append(path_of(Stream::kOutput), 0));
  // These are emptied in place, so that whoever has one open sees what is written from now on.
  streams.push_back(open_to_append(path_of(Stream::kMessages), O_CREAT | O_TRUNC));
  // It holds whatever the workers write, so it is as private as `output`.
  ::fchmod(streams.back().get(), 0600);
  if (const std::error_code error = write_fully(streams.back().get(), message))
    throw std::system_error(error, "cannot write " + path_of(Stream::kMessages).string());
  streams.push_back(open_to_append(path_of(Stream::kEvents), O_CREAT | O_TRUNC));
  return streams;
}

}  // namespace polder::remote
