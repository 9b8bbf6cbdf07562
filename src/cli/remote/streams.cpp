#include "cli/remote/streams.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "agent/disk/folder.hpp"
#include "agent/output/receipt.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCommandFile = "output-of";

std::string undelivered_lines(const fs::path& output, const ReceiptFile& receipts) {
  const std::uint64_t printed = receipts.read().printed_bytes;
  const std::uint64_t kept = receipts.kept_bytes();
  if (kept <= printed || !fs::exists(output)) return "";
  return read_file(output).substr(0, kept).erase(0, std::min(printed, fs::file_size(output)));
}

void require(std::error_code error, const fs::path& path) {
  if (error) throw std::system_error(error, "cannot write " + path.string());
}

// Empties the file in place, so that whoever has it open sees what is written from now on.
Descriptor start_afresh(const fs::path& path) {
  const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC;
  return Descriptor(checked(::open(path.c_str(), flags, 0644), "cannot write " + path.string()));
}

}  // namespace

bool owes_lines(const fs::path& disk) {
  const fs::path output = disk / kStreamFiles.at(index(Stream::kOutput));
  return fs::exists(output) && !undelivered_lines(output, ReceiptFile(disk)).empty();
}

void disown_lines(const fs::path& disk) { fs::remove(disk / kCommandFile); }

std::vector<Descriptor> begin_streams(const fs::path& disk, const Order& order) {
  const auto path_of = [&](Stream stream) { return disk / kStreamFiles.at(index(stream)); };
  const fs::path output = path_of(Stream::kOutput);
  const ReceiptFile receipts(disk);
  std::string owed = undelivered_lines(output, receipts);
  const std::string command =
      encode(order.program).header + (order.new_job ? encode(*order.new_job).header : "");
  const bool is_same =
      fs::exists(disk / kCommandFile) && read_file(disk / kCommandFile).starts_with(command);
  std::string message;
  if (!owed.empty() && !is_same) {
    const fs::path refuge = disk / kUnreadOutputFile;
    require(append_lines(refuge, std::exchange(owed, "")), refuge);
    message =
        fmt::format("polder: lines of an earlier job that were never printed are in {} on {}\n",
                    refuge.string(), host_name());
  }
  if (!is_same) write_durably(disk / kCommandFile, command);

  // In this order, a crash can repeat those lines, and cannot lose them.
  receipts.write({});
  write_durably(output, owed);
  ReceiptFile::renew(disk, owed.size());

  std::vector<Descriptor> streams;
  streams.emplace_back(checked(::open(output.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC),
                               "cannot write " + output.string()));
  streams.push_back(start_afresh(path_of(Stream::kMessages)));
  // It holds whatever the workers write, so it is as private as `output`.
  ::fchmod(streams.back().get(), 0600);
  require(write_fully(streams.back().get(), message), path_of(Stream::kMessages));
  streams.push_back(start_afresh(path_of(Stream::kEvents)));
  return streams;
}

}  // namespace polder::remote
