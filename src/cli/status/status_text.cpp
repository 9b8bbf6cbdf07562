#include "cli/status/status_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "cli/status/laggards.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxNamed = 8;

// As in "pods 1, 4 and 20 more".
template <class Item>
std::string list(std::string_view noun, const std::vector<Item>& items) {
  std::string text = fmt::format("{}{} {}", noun, items.size() == 1 ? "" : "s",
                                 fmt::join(items | std::views::take(kMaxNamed), ", "));
  if (items.size() > kMaxNamed) text += fmt::format(" and {} more", items.size() - kMaxNamed);
  return text;
}

template <Id T>
std::vector<std::size_t> numbers(const std::vector<T>& ids) {
  const auto all = ids | std::views::transform(index<T>);
  return {all.begin(), all.end()};
}

std::string pod_table(const JobStatus& job) {
  constexpr std::string_view kRow = "{:>4}  {:>10}  {:>10}  {:>9}  {:<11}  {}\n";
  std::string text =
      fmt::format(kRow, "pod", "superstep", "saved", "rollbacks", "state", "machines");
  for (std::size_t number = 0; number < job.pods.size(); ++number) {
    const PodStatus& pod = job.pods[number];
    if (!is_known(pod)) continue;
    std::vector<std::string> names;
    for (const Member& member : pod.view.seats) names.push_back(member.name);
    const char* state = pod.is_protected ? "protected" : "unprotected";
    if (pod.recovering) state = "recovering";
    text += fmt::format(kRow, number, index(superstep_at(pod.position, job.shape.pod_level())),
                        index(superstep_at(pod.saved, job.shape.pod_level())), pod.view.rollbacks,
                        job.has_ended() ? "-" : state, fmt::join(names, " "));
  }
  if (!std::ranges::all_of(job.pods, is_known)) {
    text += "For the other pods, ask the launcher or the first machine of pod 0.\n";
  }
  return text;
}

}  // namespace

std::string_view name_of(JobState state) {
  constexpr std::array kNames{"starting", "running", "unknown", "halted", "failed", "finished"};
  return kNames.at(index(state));
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_duration(Duration duration) {
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(duration).count();
  if (seconds < 60) return fmt::format("{} s", seconds);
  if (seconds < 3600) return fmt::format("{} min {:02} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {:02} min", seconds / 3600, seconds / 60 % 60);
}

std::string describe(const Ending& ending, StartOver flag) {
  if (ending.outcome == Outcome::kFinished)
    return ending.reason.empty() ? "finished" : ending.reason;
  if (ending.outcome == Outcome::kFailed) return "failed: " + ending.reason;
  if (ending.outcome == Outcome::kRefused) return ending.reason;
  if (ending.outcome == Outcome::kUnknown) {
    return ending.reason +
           ". The job may be running, halted or finished: see `polder status` on its other "
           "machines";
  }
  if (ending.was_alone) {
    Ending if_all_halted = ending;
    if_all_halted.was_alone = false;
    if_all_halted.reason +=
        ". This machine is out of touch with others, so what follows holds only if they have "
        "halted too";
    return describe(if_all_halted, flag);
  }
  if (ending.remains == Remains::kParts || ending.remains == Remains::kNothing) {
    return fmt::format(
        "halted: {}. The job save was lost with the disks, so nothing can be resumed. {} from the "
        "beginning",
        ending.reason,
        ending.remains == Remains::kParts ? "Pass --start-over to start"
                                          : "The same command starts");
  }
  if (flag != StartOver::kNotGiven && std::max(ending.in_memory, ending.job_save) > Superstep{}) {
    Ending without_it = ending;
    without_it.reason += flag == StartOver::kGiven
                             ? ". Now leave out --start-over, which would discard the save"
                             : ". Leave out any --start-over";
    return describe(without_it, StartOver::kNotGiven);
  }
  if (ending.in_memory > ending.job_save) {
    return fmt::format(
        "halted: {}. The same command resumes from superstep {} or later. If a pod has lost power, "
        "or has lost or filled its disks, it {}",
        ending.reason, index(ending.in_memory),
        ending.job_save == Superstep{}
            ? "starts again"
            : fmt::format("resumes from the job save at superstep {}", index(ending.job_save)));
  }
  if (ending.job_save == Superstep{}) {
    return fmt::format("halted: {}. There is no job save yet, so the same command starts again",
                       ending.reason);
  }
  return fmt::format("halted: {}. The same command resumes from the job save at superstep {}{}",
                     ending.reason, index(ending.job_save),
                     ending.remains == Remains::kUnseen
                         ? ", but only if the lost machines' disks or an archive still have it"
                         : "");
}

std::string progress_line(const JobStatus& job) {
  std::string line = fmt::format("superstep {}, saved {} in memory and {} on disks",
                                 index(job.superstep), index(job.saved), index(job.job_save));
  if (job.shown) {
    const auto brief = [](double value) {
      return std::abs(value) < 1000 ? fmt::format("{:.4g}", value) : fmt::format("{:.0f}", value);
    };
    line +=
        fmt::format(", {} of {} {}", brief(job.shown->now), brief(job.shown->end), job.shown->unit);
  }
  if (job.forecast) {
    line += fmt::format(", {:.0f}% done, {} left", std::floor(100 * job.forecast->fraction_done),
                        format_duration(job.forecast->time_left.value()));
  }
  std::size_t rollbacks = 0;
  for (const PodStatus& pod : job.pods) rollbacks += pod.view.rollbacks;
  if (rollbacks > 0) line += ", " + counted(rollbacks, "rollback");
  return line;
}

std::string describe_waiting(const JobStatus& job) {
  if (job.has_ended()) return "";
  std::vector<std::string> paused;
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    if (job.state == JobState::kStarting && !report.holdup.empty()) return report.holdup;
    if (machine.live && report.holdup == kStorageStalls) return kStorageStalls;
    if (machine.live && machine.paused && report.status.pod) paused.push_back(report.member.name);
  }
  const Laggards late = laggards_of(job);
  std::vector<std::string> parts;
  if (const std::optional<Straggler> straggler = straggler_of(job))
    parts.push_back(
        fmt::format("{}'s {}", straggler->member.name, name_of(straggler->holdup.cause)));
  if (!late.pods.empty()) parts.push_back(list("pod", numbers(late.pods)));
  if (!late.ranks.empty()) parts.push_back(list("rank", numbers(late.ranks)));
  if (!paused.empty()) parts.push_back(list("paused machine", paused));
  return parts.empty() ? "" : fmt::format("waiting for {}", fmt::join(parts, "; "));
}

std::string why_text(const JobStatus& job) {
  if (job.has_ended())
    return fmt::format("the job's state is {}: it waits for nobody\n", name_of(job.state));
  if (const std::optional<Straggler> straggler = straggler_of(job)) {
    const auto& [member, holdup] = *straggler;
    return fmt::format("{} for the {} of {}, {:.0f}% of the time: {}\n",
                       holdup.cause == Cause::kDisk ? "saves wait" : "the job waits",
                       name_of(holdup.cause), member.name, 100 * holdup.share, holdup.what);
  }
  const std::string waiting = describe_waiting(job);
  return (waiting.empty() ? "the job waits for no one machine" : waiting) + '\n';
}

std::string status_text(const JobStatus& job) {
  std::string text = fmt::format("{}: {}\n", name_of(job.state), progress_line(job));
  if (job.ending && (job.state != JobState::kFinished || !job.ending->reason.empty()))
    text += describe(*job.ending) + '\n';
  if (job.resumed_from)
    text += fmt::format("resumed from superstep {}\n", index(*job.resumed_from));
  if (job.job_save > Superstep{}) {
    text += fmt::format("on disks: superstep {}\n", index(job.job_save));
  }
  if (const std::string waiting = describe_waiting(job); !waiting.empty()) text += waiting + '\n';
  if (job.state == JobState::kStarting) return text;

  if (std::ranges::any_of(job.pods, is_known)) text.append("\n").append(pod_table(job));
  std::vector<std::string> spares;
  std::string kept_out;
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    if (!machine.live || report.status.pod) continue;
    if (const std::optional<Exclusion>& exclusion = report.status.exclusion) {
      kept_out += fmt::format("{} is kept out for {} more: {}\n", report.member.name,
                              format_duration(exclusion->left), exclusion->reason);
    } else {
      spares.push_back(report.member.name);
    }
  }
  if (!spares.empty()) text += fmt::format("\n{}\n", list("spare", spares));
  if (!kept_out.empty()) text += '\n' + kept_out;
  return text;
}

}  // namespace polder
