#include "files/inputs/ledger/ledger_log.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <random>

#include "files/inputs/ledger/old_ledgers.hpp"
#include "model/codec.hpp"
#include "os/files/entry_log.hpp"
#include "os/files/files.hpp"
#include "os/files/reserved_names.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// A log whose name ends so begins with an entry that says how many bytes after it are synced.
constexpr std::string_view kCounted = "-counted";

std::string count_entry(std::uint64_t bytes) { return log_entry(encode(bytes).header); }
const std::size_t kCountBytes = count_entry(0).size();

// Returns whether it has all that was ever synced. Nothing rests on what a power cut has torn.
bool read_log(const fs::path& file, Ledger& ledger) {
  const std::string entries = read_file(file);
  std::string_view rest = entries;
  std::optional<std::uint64_t> synced = 0;
  if (file.native().ends_with(kCounted)) {
    const auto count = take_log_entry(rest);
    synced = count ? std::optional(decode<std::uint64_t>(*count)) : std::nullopt;
    rest = std::string_view(entries).substr(std::min(kCountBytes, entries.size()));
  }
  const std::size_t all = rest.size();
  while (const auto entry = take_log_entry(rest)) overlay(ledger, decode<Ledger>(*entry));
  migration::upgrade_arguments(ledger);
  return synced && all - rest.size() >= *synced;
}

std::string prefix_of(JobId job) {
  return fmt::format("{}{:016x}-run-", kLedgerPrefix, static_cast<std::uint64_t>(job));
}

// None if the file is another job's.
std::optional<std::uint64_t> run_of(const fs::path& file, JobId job) {
  const std::string name = file.filename();
  if (!name.starts_with(prefix_of(job))) return std::nullopt;
  return std::strtoull(&name[prefix_of(job).size()], nullptr, 16);
}

void remove_earlier_logs(const fs::path& directory, const DiskRecord& record) {
  for (const fs::path& file : list_directory(directory / kLedgersFolder)) {
    if (!file.filename().native().starts_with(kLedgerPrefix)) continue;
    if (run_of(file, record.job).value_or(0) < record.run) fs::remove(file);
  }
}

}  // namespace

void LedgerLog::File::append(std::string_view bytes) {
  if (bytes.empty()) return;
  const std::string what = "cannot write " + path.string();
  write_all_at(descriptor.get(), bytes, kCountBytes + size, what);
  checked(::fdatasync(descriptor.get()), what);
  write_all_at(descriptor.get(), count_entry(size + bytes.size()), 0, what);
  checked(::fdatasync(descriptor.get()), what);
  size += bytes.size();
}

LedgerLog::File LedgerLog::create(const fs::path& directory, JobId job, std::uint64_t run) {
  const fs::path path =
      directory / kLedgersFolder /
      fmt::format("{}{:016x}-{:08x}{}", prefix_of(job), run, std::random_device()(), kCounted);
  create_directories_durably(path.parent_path());
  write_durably(path, count_entry(0));
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  return {path, Descriptor(checked(descriptor, "cannot open " + path.string()))};
}

void LedgerLog::add(std::string_view encoded_ledger) {
  const std::string entry = log_entry(encoded_ledger);
  const std::scoped_lock lock(unwritten_mutex_);
  unwritten_ += entry;
  added_ += entry.size();
}

void LedgerLog::sync(JobId job, std::uint64_t run) {
  const std::scoped_lock writing(own_mutex_);
  watch_.begin();
  try {
    write_out(job, run);
  } catch (const std::system_error&) {
    watch_.end();
    throw;
  }
  watch_.end();
}

void LedgerLog::write_out(JobId job, std::uint64_t run) {
  if (!own_.descriptor) own_ = create(directory_, job, run);
  std::unique_lock lock(unwritten_mutex_);
  const std::string bytes = unwritten_;
  lock.unlock();
  own_.append(bytes);
  lock.lock();
  unwritten_.erase(0, bytes.size());
  synced_ = own_.size;
}

void LedgerLog::sync_for(const DiskRecord& record) {
  {
    const std::scoped_lock writing(own_mutex_);
    write_out(record.job, record.run);
  }
  const bool keeps_archive = !archive_.empty() && record.seats.contains(Seat{0});
  if (keeps_archive) {
    if (!archived_.descriptor) archived_ = create(archive_, record.job, record.run);
    std::string bytes(synced_ - archived_.size, '\0');
    std::ifstream own(own_.path, std::ios::binary);
    if (!own.seekg(static_cast<std::streamoff>(kCountBytes + archived_.size))
             .read(bytes.data(), ssize(bytes)))
      throw std::system_error(EIO, std::generic_category(), "cannot read " + own_.path.string());
    archived_.append(bytes);
  }
  // The second job save that this agent hears of is certain to be of this run, and to hold all.
  if (!first_save_ && record.job_save > Superstep{}) first_save_ = record.job_save;
  if (has_tidied_ || !(record.finished || record.job_save > first_save_.value_or(record.job_save)))
    return;
  has_tidied_ = true;
  remove_earlier_logs(directory_, record);
  if (keeps_archive) remove_earlier_logs(archive_, record);
}

LedgerLogs read_ledger_logs(const fs::path& directory, JobId job,
                            const std::function<bool(std::uint64_t run)>& is_wanted) {
  LedgerLogs logs;
  if (directory.empty()) return logs;
  const auto noting_errors = [&](const auto& read) {
    try {
      read();
    } catch (const std::system_error& error) {
      // A running agent has renamed it, or has no more need of it.
      if (error.code() != std::errc::no_such_file_or_directory) logs.damage = error.what();
    }
  };
  noting_errors([&] {
    for (const fs::path& file : list_directory(directory / kLedgersFolder)) {
      const std::optional<std::uint64_t> run = run_of(file, job);
      if (!run || !is_wanted(*run) || file.extension() == kTemporarySuffix) continue;
      noting_errors([&] {
        Ledger ledger;
        if (!read_log(file, ledger)) logs.damage = file.string() + " is damaged";
        overlay(logs.by_run[*run], ledger);
      });
    }
  });
  return logs;
}

}  // namespace polder::inputs
