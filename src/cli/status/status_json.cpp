#include "cli/status/status_json.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "cli/status/laggards.hpp"
#include "cli/status/status_text.hpp"
#include "cli/status/time_account.hpp"

namespace polder {
namespace {

template <Id T>
Json number_or_null(std::optional<T> id) {
  return id ? Json(index(*id)) : Json();
}

struct Figure {
  const char* name;
  const char* help;
  float (*of)(const MachineFigures&);
};

constexpr std::array<Figure, 8> kFigures{{
    {"waiting", "Share of the time in which even the busiest worker waits for others.",
     [](const MachineFigures& all) { return all.waiting; }},
    {"crowded", "Share of the time in which other programs keep that worker from a core.",
     [](const MachineFigures& all) { return all.crowding.share; }},
    {"stalled", "Share of the time in which the agent does not get to run.",
     [](const MachineFigures& all) { return all.stalls.share; }},
    {"cell_seconds", "Time for one step of one of a stencil's cells.",
     [](const MachineFigures& all) { return all.cells.cost; }},
    {"round_trip_seconds", "The usual round trip to a pod-mate.",
     [](const MachineFigures& all) { return all.link.cost; }},
    {"bytes_per_second", "Traffic in both directions.",
     [](const MachineFigures& all) { return all.bytes_a_second; }},
    {"disk_busy", "Share of the time in which the disk takes saves and records.",
     [](const MachineFigures& all) { return all.disk.share; }},
    {"disk_seconds_per_mib", "Time for a mebibyte in the last write.",
     [](const MachineFigures& all) { return all.disk.cost; }},
}};

bool has_figures(const Status& status) { return status.pod && status.figures.span > Duration(); }

double brief(float figure) { return std::stod(fmt::format("{:.3g}", figure)); }

Json progress_json(const ShownProgress& shown) {
  return {{"start", shown.start}, {"now", shown.now}, {"end", shown.end}, {"unit", shown.unit}};
}

// A job that has yet to run lists all, or a script would find every one of no pods protected.
std::vector<std::size_t> shown_pods(const JobStatus& job) {
  const bool shows_all = job.state == JobState::kStarting ||
                         (job.has_ended() && std::ranges::none_of(job.pods, is_known));
  std::vector<std::size_t> shown;
  for (std::size_t pod = 0; pod < job.pods.size(); ++pod) {
    if (shows_all || is_known(job.pods[pod])) shown.push_back(pod);
  }
  return shown;
}

Json pods_json(const JobStatus& job) {
  Json pods = Json::array();
  for (const std::size_t number : shown_pods(job)) {
    const PodStatus& pod = job.pods[number];
    pods.push_back({{"id", number},
                    {"superstep", superstep_at(pod.position, job.shape.pod_level())},
                    {"job_superstep", superstep_at(pod.position, kJobLevel)},
                    {"saved", superstep_at(pod.saved, job.shape.pod_level())},
                    {"rollbacks", pod.view.rollbacks},
                    {"protected", pod.is_protected},
                    {"recovering", pod.recovering},
                    {"view", pod.view.number}});
  }
  return pods;
}

Json straggler_json(const std::optional<Straggler>& straggler) {
  if (!straggler) return nullptr;
  const auto& [member, holdup] = *straggler;
  return {{"machine", member.name},
          {"cause", name_of(holdup.cause)},
          {"share", brief(holdup.share)},
          {"slow", holdup.is_slow},
          {"text", holdup.what}};
}

Json figures_json(const Status& status) {
  if (!has_figures(status)) return nullptr;
  Json figures;
  for (const Figure& figure : kFigures) figures[figure.name] = brief(figure.of(status.figures));
  return figures;
}

Json seconds_or_null(std::optional<Duration> duration) {
  return duration ? Json(seconds(*duration)) : Json();
}

Json machine_json(const MachineStatus& machine) {
  const AgentReport& report = machine.report;
  Json workers = Json::array();
  for (const WorkerReport& worker : report.workers) {
    workers.push_back({{"rank", worker.rank}, {"pid", worker.pid}});
  }
  Json kept_out;
  if (const std::optional<Exclusion>& exclusion = report.status.exclusion)
    kept_out = {{"reason", exclusion->reason}, {"seconds_left", seconds(exclusion->left)}};
  return {{"id", report.member.name},
          {"pod", number_or_null(report.status.pod)},
          {"pid", report.group},
          {"dir", machine.directory.string()},
          {"keeper", report.keeper},
          {"workers", workers},
          {"host", report.remote_host.empty() ? report.host : report.remote_host},
          {"address", report.member.address},
          {"root", report.status.is_root},
          {"paused", machine.paused},
          {"kept_out", kept_out},
          {"storage_stalls", report.holdup == kStorageStalls},
          {"figures", figures_json(report.status)},
          {"log_bytes", report.status.log_bytes},
          {"log_memory_bytes", report.status.log_memory_bytes},
          {"log_budget_bytes", report.status.log_budget_bytes},
          {"memory_bytes", report.memory_bytes},
          {"shared_memory_bytes", report.shared_memory_bytes}};
}

Json machines_json(const JobStatus& job) {
  Json machines = Json::array();
  for (const MachineStatus& machine : job.machines) {
    if (machine.live && !job.has_ended()) machines.push_back(machine_json(machine));
  }
  for (std::size_t pod = 0; pod < job.pods.size(); ++pod) {
    for (const Member& member : job.elsewhere) {
      if (std::ranges::count(job.pods[pod].view.seats, member) == 0) continue;
      machines.push_back({{"id", member.name},
                          {"pod", pod},
                          {"pid", nullptr},
                          {"dir", nullptr},
                          {"keeper", nullptr},
                          {"workers", Json::array()},
                          {"address", member.address}});
    }
  }
  return machines;
}

TimeSpent time_of(const JobStatus& job) {
  TimeSpent sum;
  for (const MachineStatus& machine : job.machines) add(sum, machine.report.spent);
  return sum;
}

class Metrics {
 public:
  void declare(std::string_view name, std::string_view help) {
    name_ = name;
    text += fmt::format("# HELP polder_{0} {1}\n# TYPE polder_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }
  void add(double value) { text += fmt::format("polder_{} {}\n", name_, value); }

  // JSON's escapes are also those of a label, for all that a name can hold.
  void add(std::string_view label, const auto& which, double value) {
    text += fmt::format("polder_{}{{{}={}}} {}\n", name_, label, to_text(fmt::format("{}", which)),
                        value);
  }

  std::string text;

 private:
  std::string name_;
};

void add_pod_metrics(Metrics& metrics, const JobStatus& job) {
  const auto each_pod = [&](std::string_view name, std::string_view help, auto value_of) {
    metrics.declare(name, help);
    for (const std::size_t pod : shown_pods(job)) {
      metrics.add("pod", pod, value_of(job.pods[pod]));
    }
  };
  const Level level = job.shape.pod_level();
  each_pod("pod_superstep", "Supersteps that the pod has finished.",
           [=](const PodStatus& pod) { return index(superstep_at(pod.position, level)); });
  each_pod("pod_saved", "The pod's newest saved superstep.",
           [=](const PodStatus& pod) { return index(superstep_at(pod.saved, level)); });
  each_pod("pod_rollbacks_total", "Rollbacks of the pod in this run.",
           [](const PodStatus& pod) { return pod.view.rollbacks; });
  each_pod("pod_protected", "Whether all of the pod's saves and logs have all their copies.",
           [](const PodStatus& pod) { return pod.is_protected; });
}

void add_machine_metrics(Metrics& metrics, const JobStatus& job) {
  const auto sum = [&](std::string_view name, std::string_view help, auto value_of) {
    double total = 0;
    for (const MachineStatus& machine : job.machines)
      total += machine.live ? value_of(machine.report) : 0;
    metrics.declare(name, help);
    metrics.add(total);
  };
  sum("machines", "Live machines on this host.", [](const AgentReport&) { return 1; });
  sum("spares", "Spares on this host.",
      [](const AgentReport& report) { return !report.status.pod; });
  sum("log_bytes", "Size of the logs on this host.",
      [](const AgentReport& report) { return report.status.log_bytes; });
  sum("memory_bytes", "All the memory of the agents and workers on this host.",
      [](const AgentReport& report) { return report.memory_bytes; });
  sum("shared_memory_bytes",
      "Memory for saves, logs, parcels and tiles that pod-mates read on this host, in use or kept "
      "for reuse.",
      [](const AgentReport& report) { return report.shared_memory_bytes; });
  sum("sent_bytes", "What the live machines on this host have sent.",
      [](const AgentReport& report) { return report.bytes_sent; });
}

void add_figures(Metrics& metrics, const JobStatus& job) {
  for (const Figure& figure : kFigures) {
    metrics.declare(fmt::format("machine_{}", figure.name), figure.help);
    for (const MachineStatus& machine : job.machines) {
      const AgentReport& report = machine.report;
      if (machine.live && !job.has_ended() && has_figures(report.status))
        metrics.add("machine", report.member.name, brief(figure.of(report.status.figures)));
    }
  }
  const std::optional<Straggler> straggler = straggler_of(job);
  if (!straggler) return;
  metrics.declare(fmt::format("waiting_for_{}", name_of(straggler->holdup.cause)),
                  "Share of the time in which the job waits for that part of that machine.");
  metrics.add("machine", straggler->member.name, brief(straggler->holdup.share));
}

}  // namespace

Json status_json(const JobStatus& job) {
  const Laggards late = laggards_of(job);
  const std::optional<Forecast>& forecast = job.forecast;
  Json time = Json::object();
  for (const auto& [activity, spent] : activities(time_of(job))) time[activity] = seconds(spent);
  std::set<std::string> hints;
  for (const MachineStatus& machine : job.machines) {
    hints.insert(machine.report.hints.begin(), machine.report.hints.end());
  }
  return {{"state", name_of(job.state)},
          {"superstep", job.superstep},
          {"saved", job.job_save},
          {"saved_in_memory", job.saved},
          {"resumed_from", number_or_null(job.resumed_from)},
          {"job_save", job.job_save},
          {"saved_in_memory_age", seconds_or_null(job.pod_save_age)},
          {"job_save_age", seconds_or_null(job.job_save_age)},
          {"shape", job.machines.empty() ? Json() : Json(job.shape.text())},
          {"reason", job.ending ? Json(job.ending->reason) : Json()},
          {"progress", job.shown ? progress_json(*job.shown) : Json()},
          {"fraction_done", forecast ? Json(forecast->fraction_done) : Json()},
          {"seconds_left", forecast ? Json(seconds(forecast->time_left.value())) : Json()},
          {"waiting_for", {{"pods", late.pods}, {"ranks", late.ranks}}},
          {"why", straggler_json(straggler_of(job))},
          {"worker_seconds", time},
          {"hints", hints},
          {"pods", pods_json(job)},
          {"machines", machines_json(job)}};
}

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string status_metrics(const JobStatus& job) {
  Metrics metrics;
  metrics.declare("state", "One for the job's state, and zero for the others.");
  for (const JobState state : Range<JobState>{{}, index(JobState::kFinished) + 1}) {
    metrics.add("state", name_of(state), state == job.state);
  }
  metrics.declare("superstep", "Supersteps that the job has finished.");
  metrics.add(index(job.superstep));
  metrics.declare("saved", "The newest superstep that survives one crash in every pod.");
  metrics.add(index(job.saved));
  metrics.declare("job_save", "The newest superstep that is on disks.");
  metrics.add(index(job.job_save));
  if (job.pod_save_age) {
    metrics.declare("saved_age_seconds", "Since the last save of the pod that saved longest ago.");
    metrics.add(seconds(*job.pod_save_age));
  }
  if (job.job_save_age) {
    metrics.declare("job_save_age_seconds", "Since the last save on disks.");
    metrics.add(seconds(*job.job_save_age));
  }
  if (job.shown) {
    metrics.declare("progress", "How far the program says that it has come, in its own unit.");
    metrics.add(job.shown->now);
  }
  if (job.forecast) {
    metrics.declare("time_left_seconds", "At the recent pace.");
    metrics.add(seconds(job.forecast->time_left.value()));
  }
  metrics.declare("worker_seconds", "Where the time of this host's workers has gone.");
  for (const auto& [activity, spent] : activities(time_of(job))) {
    metrics.add("activity", activity, seconds(spent));
  }
  add_pod_metrics(metrics, job);
  add_machine_metrics(metrics, job);
  add_figures(metrics, job);
  return metrics.text;
}

}  // namespace polder
