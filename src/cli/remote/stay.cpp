#include "cli/remote/stay.hpp"

#include <fmt/core.h>
#include <sys/sysinfo.h>

#include <thread>

#include "agent/disk/folder.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

constexpr const char* kStayFile = "stay";
constexpr Duration kLockLookGap = std::chrono::milliseconds(2);

// An agent reports twice a second, and its workers end with it.
constexpr Duration kLongestSilence = std::chrono::seconds(5);

void update(const Order& order, const std::function<Stay(const std::optional<Stay>&)>& change) {
  try {
    const DirectoryLock lock = await_lock(collecting_folder(order));
    write_durably(collecting_folder(order) / kStayFile, encode(change(read_stay(order))).header);
  } catch (const std::runtime_error&) {
    return;
  }
}

std::filesystem::path roster_file(const Order& order) {
  return collecting_folder(order) / ("roster-" + key_of_folder(order.collect));
}

}  // namespace

DirectoryLock await_lock(const std::filesystem::path& directory) {
  for (;; std::this_thread::sleep_for(kLockLookGap)) {
    if (auto lock = DirectoryLock::try_take(directory)) return std::move(*lock);
  }
}

std::string key_of_folder(const std::filesystem::path& folder) {
  const std::string name = std::filesystem::absolute(folder / "").lexically_normal();
  return fmt::format("{:016x}", digest_of(std::as_bytes(std::span(name)))[0]);
}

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
  for (const std::string& directory : order.former_directories) {
    Order former = order;
    if (order.owner == ".") former.scratch = directory;  // there is no --scratch
    former.owner = owner_name(directory, former.scratch);
    const std::optional<Stay> stay = read_stay(former);
    const std::optional<Stay> own = read_stay(order);
    if (!stay || stay->job != order.former_job) continue;
    if (own && own->run >= stay->run && (own->job == stay->job || !order.job)) continue;
    const std::filesystem::path folder = collecting_folder(order);
    std::filesystem::remove_all(folder);
    std::filesystem::copy(collecting_folder(former), folder,
                          std::filesystem::copy_options::recursive);
  }
}

std::optional<HostRoster> read_roster(const Order& order) {
  const std::optional<Stay> stay = order.collect.empty() ? std::nullopt : read_stay(order);
  if (!stay) return std::nullopt;
  try {
    auto roster = decode<HostRoster>(read_file(roster_file(order)));
    roster.run = std::max(roster.run, stay->run);
    return roster.job == stay->job ? roster : HostRoster{stay->job, stay->run};
  } catch (const std::runtime_error&) {
    return HostRoster{stay->job, stay->run};
  }
}

void keep_roster(const Order& order, const HostRoster& roster) try {
  const std::optional<HostRoster> kept = read_roster(order);
  if (!kept || kept->job != roster.job || kept == roster) return;
  const DirectoryLock lock = await_lock(collecting_folder(order));
  write_durably(roster_file(order), encode(roster).header);
} catch (const std::runtime_error&) {
  return;
}

void note_arrival(const Order& order, JobId job, FileTime agent_began) {
  update(order, [&](const std::optional<Stay>& old) {
    return Stay{job, order.run,
                old && old->job == job ? std::min(old->since, agent_began) : agent_began};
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
