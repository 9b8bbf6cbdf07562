// Programs with a variable that a loop changes: timekeeper KIND lost|kept FOLDER
#include <chrono>
#include <iostream>
#include <map>
#include <thread>

#include "polder/polder.hpp"
#include "polder/stencil.hpp"

namespace {

using namespace polder;
using namespace std::chrono_literals;

struct Setting {
  Job& job;
  Index& time;
  std::filesystem::path folder;
};

// It crawls until FOLDER/go exists, and hangs in a superstep while FOLDER/hang does.
void feeds_an_array(const Setting& setting) {
  auto& [job, time, folder] = setting;
  const auto rain = job.array<Index>("rain", {job.ranks()}, {.access = Access::kClosed});
  const auto total = job.state<Index>("total");
  for (auto& step : job.supersteps(2000)) {
    step.sum(total, step.update(rain)[job.rank()] += ++time);
    if (!exists(folder / "go")) std::this_thread::sleep_for(150ms);
    while (step.number() == 5 && exists(folder / "hang")) std::this_thread::sleep_for(10ms);
  }
  if (job.rank() == 0) job.print(std::to_string(job.get(total)));
}

void ends_a_loop(const Setting& setting) {
  for (auto& step : setting.job.supersteps()) {
    if (++setting.time == 100) step.end_loop();
  }
}

void is_waited_for(const Setting& setting) {
  for (auto& step : setting.job.supersteps(3)) setting.time = step.number();
  while (setting.time == 0) std::this_thread::sleep_for(10ms);
}

// With over 300 supersteps, the check's regular saves miss the last.
void is_set_last(const Setting& setting) {
  for (auto& step : setting.job.supersteps(301)) setting.time = step.number();
  setting.job.print(std::to_string(setting.time));
}

void is_set_before_a_loop(const Setting& setting) {
  const auto result = setting.job.state<Index>("result");
  for (auto& step : setting.job.supersteps(301)) setting.time = step.number();
  for (auto& step : setting.job.once()) step.set(result, setting.time);
  for (auto& step : setting.job.supersteps(100)) step.wait();
}

void decides_on_a_line(const Setting& setting) {
  std::ios::sync_with_stdio(false);
  for (auto& step : setting.job.supersteps(3)) setting.time = step.number();
  if (setting.time > 0) std::cout << "found\n";
}

// Unless it is sound, one cell reads far away in one step.
void steps_a_stencil(const Setting& setting, bool is_sound) {
  Stencil<2> grid(setting.job, "grid", {96, 96}, 1);
  const auto cells = grid.field<float>();
  grid.advance(20, [&](const Slice<2>& slice) {
    slice.set(cells, [&, now = slice.read(cells)](Index y, Index x) {
      const bool strays = !is_sound && slice.step() == 13 && y == 40 && x == 41;
      return 1 + now(y - 1, x) / 2 + now(y, strays ? x - 9 : x + 1) / 2;
    });
  });
}

}  // namespace

int main(int, char** words) {
  const std::string kind = words[1];
  const bool is_kept = std::string_view(words[2]) == "kept";
  const std::map<std::string, std::function<void(const Setting&)>> kinds{
      {"feeds-an-array", feeds_an_array},
      {"ends-a-loop", ends_a_loop},
      {"is-waited-for", is_waited_for},
      {"is-set-last", is_set_last},
      {"is-set-before-a-loop", is_set_before_a_loop},
      {"decides-on-a-line", decides_on_a_line},
      {"reach", [&](const Setting& setting) { steps_a_stencil(setting, is_kept); }}};
  Job job;
  Index time = 0;
  if (is_kept) job.keep(time);
  kinds.at(kind)({job, time, words[3]});
}
