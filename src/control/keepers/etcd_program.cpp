#include "control/keepers/etcd_program.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "model/errors.hpp"
#include "os/process/process.hpp"

namespace polder::control {
namespace {

// Earlier ones take 6 s to replace a keeper.
constexpr EtcdVersion kOldest{3, 4, 20};

// Here the experimental flags got their final names, and --max-snapshots began to go.
constexpr EtcdVersion kRenamed{3, 6, 0};

// journal/etcd.md has the measurements behind these.
constexpr const char* kTuning[] = {
    "--heartbeat-interval=50",
    "--pre-vote",
    // A sync behind a job save would stall heartbeats. A member is revived only by the agent that
    // started it, so its host has stayed up and still has all that it wrote.
    "--unsafe-no-fsync",
    // The check forbids changes for 5 s after each new member. healing.hpp guards the quorum.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    // A member that starts from a snapshot often stalls for 5.7 s, and one that replays does not.
    "--snapshot-count=100000",
    "--max-wals=2",
    // Otherwise it maps 10 GiB, which `ulimit -v` may not allow.
    "--quota-backend-bytes=1073741824",
    "--max-txn-ops=65536",
    "--max-request-bytes=10485760",
    "--logger=zap",
    "--log-outputs=stderr",
    "--log-level=error",
};

}  // namespace

std::filesystem::path find_etcd() {
  // An installation has its own copy, because Debian's package would start a service.
  const auto prefix = own_program().parent_path().parent_path();
  if (auto own = prefix / "lib/polder/etcd"; exists(own)) return own;
  try {
    return find_program("etcd");
  } catch (const UsageError&) {
    throw UsageError(
        "a job on several machines needs etcd 3.4.20 or later on the PATH. Install Debian's "
        "etcd-server package; its system service is not used, and can be disabled.");
  }
}

EtcdVersion check_etcd(const std::filesystem::path& program) {
  static const std::regex kLine(R"(etcd Version: (\d{1,4})\.(\d{1,4})\.(\d{1,4}).*)");
  for (const std::string& line : output_of({"env", "-i", program, "--version"})) {
    std::smatch parts;
    if (!std::regex_match(line, parts, kLine)) continue;
    const EtcdVersion version{std::stoul(parts[1]), std::stoul(parts[2]), std::stoul(parts[3])};
    if (version >= kOldest) return version;
    throw UsageError(fmt::format("{} is etcd {}, and Polder needs {} or later", program.string(),
                                 fmt::join(version, "."), fmt::join(kOldest, ".")));
  }
  throw UsageError(fmt::format("{} --version names no version of etcd", program.string()));
}

std::vector<std::string> tuning_flags(EtcdVersion version) {
  std::vector<std::string> flags(std::begin(kTuning), std::end(kTuning));
  const std::string dashes = version < kRenamed ? "--experimental-" : "--";
  flags.push_back(dashes + "watch-progress-notify-interval=10s");
  // A machine with several interfaces may call from an address that is not in its certificate.
  flags.push_back(dashes + "peer-skip-client-san-verification");
  if (version < kRenamed) flags.emplace_back("--max-snapshots=2");
  return flags;
}

// A log entry that is fatal settles it, and so does a panic or a flag's refusal, which are not
// JSON.
void EtcdComplaint::hear(std::string_view line) {
  if (is_final_ || line.empty()) return;
  const auto entry = nlohmann::json::parse(line, nullptr, false);
  if (!entry.is_object()) {
    text_ = line;
    is_final_ = line.starts_with("panic:") || line.starts_with("fatal error:") ||
                line.starts_with("flag provided") || line.starts_with("invalid value");
    return;
  }
  const auto field = [&](const char* name) {
    return entry.contains(name) && entry[name].is_string() ? entry[name].get<std::string>() : "";
  };
  text_ =
      field("error").empty() ? field("msg") : fmt::format("{}: {}", field("msg"), field("error"));
  is_final_ = field("level") == "fatal" || field("level") == "panic";
}

}  // namespace polder::control
