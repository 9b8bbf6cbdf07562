// What tells one job from another.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace polder {

// Named facts that must not change between runs of a job, such as "program" and "arguments".
using Fingerprint = std::map<std::string, std::string>;

// The facts that are digests of the job's code. A script's path follows its prefix.
inline constexpr const char* kProgramFact = "program";
inline constexpr const char* kScriptFact = "script ";

inline constexpr const char* kSettingsFact = "file ";  // then its path

// After the path of either, if it is given as --option=FILE. Records of 0.4.0 lack those facts.
inline constexpr std::string_view kInAnOption = " (in an option)";

std::optional<std::string> file_of_fact(std::string_view fact);

// Those arguments that hold spaces. Records of format 2 and before may lack it.
inline constexpr const char* kGroupingFact = "grouping of arguments";

Fingerprint without_code(Fingerprint fingerprint);
Fingerprint without_settings(Fingerprint fingerprint);

// A machine that joins a run may have other scripts and settings, since the run has copies.
Fingerprint without_files(Fingerprint fingerprint);

// Says which fact of `now` is new or has changed, if any.
std::optional<std::string> difference(const Fingerprint& before, const Fingerprint& now);

// One number for all of it. Saves hold it, so it must not change between releases.
std::uint64_t digest_of_facts(const Fingerprint& fingerprint);

// One number for all but the settings. Within a job it changes only when a user accepts changed
// code.
std::uint64_t edition_of(const Fingerprint& fingerprint);

}  // namespace polder
