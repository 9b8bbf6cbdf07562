#include "ensemble/provenance.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "input/fingerprint.hpp"
#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAwaits = "\nhas yet to replace the results of ";

std::string text_of(const fs::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

}  // namespace

std::optional<fs::file_time_type> time_of_results(const fs::path& folder) {
  std::error_code missing;
  const auto time = fs::last_write_time(folder / "map.png", missing);
  return missing ? std::nullopt : std::optional(time);
}

Provenance::Provenance(const fs::path& results, const fs::path& job, fs::path note_path)
    : results_(results),
      path_(std::move(note_path)),
      job_(fs::relative(fs::absolute(job), fs::absolute(results))) {
  if (note() != own_note() && !note().starts_with(job_ + kAwaits)) write(foreign_note());
}

bool Provenance::is_of_another_job() const { return note() == foreign_note(); }

void Provenance::claim() const { write(own_note()); }

std::string Provenance::note() const { return text_of(path_); }

std::string Provenance::own_note() const {
  Fingerprint digest;
  for (const char* name : {"map.png", "balance.csv", "gauges.csv", "warnings.csv"})
    digest.add(text_of(results_ / name));
  return fmt::format("{}\nwrote {:x}\n", job_, digest.value());
}

std::string Provenance::foreign_note() const {
  const auto time = time_of_results(results_).value_or(fs::file_time_type());
  return fmt::format("{}{}{}\n", job_, kAwaits, time.time_since_epoch().count());
}

void Provenance::write(const std::string& text) const {
  const fs::path draft = path_.parent_path() / fmt::format(".draft{}", path_.filename().string());
  prepare_folder(path_.parent_path());
  fs::remove(draft);
  write_file(draft, text);
  fs::rename(draft, path_);
  sync_folder(path_.parent_path());
}

}  // namespace flood
