#include "cli/remote/hosts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <regex>
#include <sstream>

#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kMaxHostFileBytes = std::uintmax_t{4} << 20;
constexpr std::size_t kMaxWordBytes = 300;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// No name starts with a dash, which ssh would take for an option.
std::optional<Host> parse_host(const std::vector<std::string>& words) {
  static const std::regex kNamed(R"((?:(\w[\w.-]*)@)?(\w[\w.-]*)(?::(\d{1,6}))?)");
  static const std::regex kIpv6(R"((?:(\w[\w.-]*)@)?([\da-fA-F]*:[\da-fA-F]*:[\da-fA-F:]*)())");
  static const std::regex kSlots(R"((slots|max[_-]slots)=(\d{1,6}))");
  static const std::regex kDomain(R"(domain=(\w[\w.:/-]*))");
  std::smatch match;
  const auto matches = [&](const std::string& word, const std::regex& pattern) {
    return word.size() <= kMaxWordBytes && std::regex_match(word, match, pattern);
  };
  if (!matches(words.front(), kNamed) && !matches(words.front(), kIpv6)) return std::nullopt;
  Host host{.name = match[2], .user = match[1]};
  if (match.length(3) > 0) host.slots = std::stoul(match[3]);
  for (const std::string& word : std::span(words).subspan(1)) {
    if (matches(word, kDomain) && host.rack.empty()) {
      host.rack = match[1];
    } else if (!matches(word, kSlots)) {
      return std::nullopt;
    } else if (match[1] == "slots") {
      host.slots = std::stoul(match[2]);
    }
  }
  return host;
}

std::vector<std::string> ssh_command(const std::string& ssh, const Host& host,
                                     const std::vector<std::string>& options) {
  std::vector<std::string> command = words_of(ssh);
  if (command.empty()) throw UsageError("--ssh is empty. Give a command, as in 'ssh -p 2222'");
  command.insert(command.end(), options.begin(), options.end());
  command.push_back(host.user.empty() ? host.name : host.user + '@' + host.name);
  return command;
}

}  // namespace

std::vector<std::string> words_of(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

std::vector<Host> parse_host_file(std::string_view text, const std::string& source) {
  if (text.find('\0') != text.npos) {
    throw UsageError(source + " is not plain text. Save it as UTF-8, with one host a line");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<Host> hosts;
  std::map<std::string, std::size_t> places;
  std::istringstream lines{std::string(text)};
  std::string line;
  for (unsigned number = 1; std::getline(lines, line); ++number) {
    const std::vector<std::string> words = words_of(line.substr(0, line.find('#')));
    if (words.empty()) continue;
    const std::optional<Host> host = parse_host(words);
    if (!host) {
      throw UsageError(fmt::format(
          "{}, line {}: give one host a line, as in `node7` or `ann@node7 slots=16 domain=rack2`",
          source, number));
    }
    const auto [place, is_new] = places.try_emplace(host->name, hosts.size());
    if (is_new) {
      hosts.push_back(*host);
    } else {  // some schedulers name a host once for each core
      std::optional<unsigned>& slots = hosts[place->second].slots;
      slots = slots.value_or(1) + host->slots.value_or(1);
      std::string& rack = hosts[place->second].rack;
      if (rack.empty()) rack = host->rack;
      if (!host->rack.empty() && host->rack != rack) {
        throw UsageError(fmt::format("{}, line {}: {} is in domain {} already. Give it one domain",
                                     source, number, host->name, rack));
      }
    }
  }
  std::erase_if(hosts, [](const Host& host) { return host.slots == 0U; });
  if (hosts.empty()) throw UsageError(source + " names no host to use. Give one a line");
  return hosts;
}

std::vector<Host> read_host_file(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (!error && size > kMaxHostFileBytes) error = std::make_error_code(std::errc::file_too_large);
  if (!error && ::access(path.c_str(), R_OK) != 0) error.assign(errno, std::generic_category());
  if (error) {
    throw UsageError(fmt::format("cannot read --hosts {}: {}. Give a file with one host a line",
                                 path.string(), error.message()));
  }
  return parse_host_file(read_file(path), path);
}

// The path is all that the host's shell gets to see.
std::vector<std::string> polder_over_ssh(const std::string& ssh, const Host& host,
                                         std::string_view subcommand) {
  std::vector<std::string> command =
      ssh_command(ssh, host,
                  {"-T", "-oRemoteCommand=none", "-oBatchMode=yes", "-oConnectTimeout=10",
                   "-oServerAliveInterval=5"});
  command.push_back(fmt::format(
      "exec '{}' {}", std::regex_replace(own_program().string(), std::regex("'"), R"('\'')"),
      subcommand));
  return command;
}

std::string address_for_ssh(const std::string& ssh, const Host& host) {
  for (const std::string& line : output_of(ssh_command(ssh, host, {"-G"}))) {
    if (line.starts_with("hostname ")) return words_of(line).back();
  }
  return host.name;
}

}  // namespace polder::remote
