#include "agent/fingerprint.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "model/bytes.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/process/process.hpp"

namespace polder {
namespace {

std::string digest_of_file(const std::filesystem::path& path) {
  const std::string content = read_file(path);
  return fmt::format("{:016x}", digest_of(std::as_bytes(std::span(content))).front());
}

std::string grouping_of(const std::vector<std::string>& program) {
  std::vector<std::string> groups;
  for (std::size_t at = 1; at < program.size(); ++at) {
    if (program[at].find(' ') != std::string::npos)
      groups.push_back(fmt::format("{}: {:?}", at, program[at]));
  }
  return fmt::format("{}", fmt::join(groups, ", "));
}

}  // namespace

Fingerprint fingerprint_of(const std::vector<std::string>& program, const Settings& settings) {
  const auto arguments = program | std::views::drop(1);
  Fingerprint fingerprint{{kProgramFact, digest_of_file(find_program(program.front()))},
                          {"arguments", fmt::format("{}", fmt::join(arguments, " "))},
                          {kGroupingFact, grouping_of(program)},
                          {"shape", settings.shape.text()}};
  for (const std::string& argument : arguments) {
    std::error_code ignored;
    const bool is_whole = std::filesystem::is_regular_file(argument, ignored);
    const std::string file = is_whole ? argument : argument.substr(argument.find('=') + 1);
    if (!std::filesystem::is_regular_file(file, ignored) || !(is_script(file) || is_settings(file)))
      continue;
    fingerprint[fmt::format("{}{}{}", is_script(file) ? kScriptFact : kSettingsFact, file,
                            is_whole ? "" : kInAnOption)] = digest_of_file(file);
  }
  return fingerprint;
}

ProgramGuard::ProgramGuard(const std::string& program)
    : path_(find_program(program)), digest_(contents_.digest_of(path_)) {}

void ProgramGuard::check() {
  if (contents_.digest_of(path_) != digest_) {
    throw UsageError(fmt::format(
        "{} has changed since the job started. Put the old one back to resume", path_.string()));
  }
}

}  // namespace polder
