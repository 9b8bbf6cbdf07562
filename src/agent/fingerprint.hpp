#pragma once

#include <filesystem>

#include "files/inputs/files/contents.hpp"
#include "files/inputs/files/kinds.hpp"
#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

// What must be the same on every machine and in every resume. Throws UsageError if the program
// cannot be run.
Fingerprint fingerprint_of(const std::vector<std::string>& program, const Settings& settings);

// A worker that starts again in a rollback must run the same program as the others still do.
class ProgramGuard {
 public:
  explicit ProgramGuard(const std::string& program);

  // Throws if the program has been removed or rebuilt with other bytes.
  void check();

 private:
  std::filesystem::path path_;
  inputs::Contents contents_;
  std::optional<std::uint64_t> digest_;
};

}  // namespace polder
