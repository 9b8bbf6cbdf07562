#include "cli/remote/stay.hpp"

#include <fmt/core.h>
#include <sys/sysinfo.h>

#include "agent/disk/folder.hpp"
#include "agent/disk/lock.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

constexpr const char* kStayFile = "stay";

// An agent reports twice a second, and its workers end with it.
constexpr Duration kLongestSilence = std::chrono::seconds(5);

void update(const Order& order, const std::function<Stay(const std::optional<Stay>&)>& change) {
  try {
    const DirectoryLock lock(collecting_folder(order));
    write_durably(collecting_folder(order) / kStayFile, encode(change(read_stay(order))).header);
  } catch (const std::runtime_error&) {
    return;
  }
}

}  // namespace

std::filesystem::path collecting_folder(const Order& order) {
  return std::filesystem::path(order.scratch) / fmt::format("collected-{}", ::geteuid()) /
         host_name() / fmt::format("{:016x}", digest_of(std::as_bytes(std::span(order.owner)))[0]);
}

std::optional<Stay> read_stay(const Order& order) {
  try {
    return decode<Stay>(read_file(collecting_folder(order) / kStayFile));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void inherit_collecting_folder(const Order& order) {
  Order former = order;
  if (order.owner == ".") former.scratch = order.former_directory;  // there is no --scratch
  former.owner = owner_name(order.former_directory, former.scratch);
  const std::optional<Stay> stay = read_stay(former);
  const std::optional<Stay> own = read_stay(order);
  if (!stay || order.job.value_or(stay->job) != stay->job || (own && own->job == stay->job)) return;
  const std::filesystem::path folder = collecting_folder(order);
  std::filesystem::remove_all(folder);
  std::filesystem::copy(collecting_folder(former), folder,
                        std::filesystem::copy_options::recursive);
}

void note_arrival(const Order& order, JobId job, FileTime agent_began) {
  update(order, [&](const std::optional<Stay>& old) {
    return Stay{job, old && old->job == job ? std::min(old->since, agent_began) : agent_began};
  });
}

void note_departure(const Order& order, bool had_arrived) {
  const std::optional<Stay> known = read_stay(order);
  if (!known || (!had_arrived && known->until != FileTime::max())) return;
  update(order, [&](const std::optional<Stay>& old) {
    Stay stay = old.value_or(*known);
    stay.until = FileTime::clock::now();
    return stay;
  });
}

// A power cut may have lost the last reports, but then all ended before the host came up again.
FileTime end_of_work(const Order& order, FileTime began) {
  FileTime last_report;
  for (const std::filesystem::path& disk : disks_of(order.scratch, order.owner)) {
    const std::optional<FileStamp> report = stamp_of(disk / kReportFile);
    if (!report || DirectoryLock::is_held(disk)) return FileTime::max();
    last_report = std::max(last_report, report->modified);
  }
  struct sysinfo host {};
  if (last_report <= began || ::sysinfo(&host) != 0) return FileTime::max();
  const FileTime booted = FileTime::clock::now() - std::chrono::seconds(host.uptime);
  return std::max<FileTime>(last_report + kLongestSilence, booted);
}

}  // namespace polder::remote
