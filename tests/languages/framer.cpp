// Writes Zarr in the ways that only C++ can. It works in the folder that it is given.
//
// With a file `drafts` there, it drafts two frames, and shows each for which `stands-N` exists.
// Otherwise it writes an hour's number as each frame, and with a file `heir` takes the save over.
#include <unistd.h>

#include <fstream>
#include <polder/polder.hpp>
#include <polder/zarr.hpp>

namespace {

namespace fs = std::filesystem;
using polder::Index;
using polder::zarr::Mosaic;

void stand_at_gate() {
  const std::ofstream arrived("arrived");
  while (fs::exists("gate")) ::usleep(10'000);
}

void write_drafts(polder::Job& job) {
  std::vector<polder::Box<2>> tiles;
  for (Index rank = 0; rank < job.ranks(); ++rank) tiles.push_back({{rank, 0}, {rank + 1, 8}});
  if (fs::exists("overlap")) tiles.back() = tiles.front();
  const Mosaic mosaic(job, {job.ranks(), 8}, tiles, "out.zarr/a");
  const polder::zarr::Drafts drafts(job, mosaic);
  const auto stands = job.state<int>("stands");
  const auto all = [](int value) {
    return [=](const polder::Step&, std::span<float> cells) { std::ranges::fill(cells, value); };
  };
  const auto describe = [](Index, double, const std::string& zarray) {
    return Mosaic::Files{{"a/.zarray", zarray}};
  };
  mosaic.write(all(0), [&](Index, const std::string& zarray) { return describe(0, 0, zarray); });
  for (const int label : {1, 2}) {
    drafts.add(all(label), label);
    for ([[maybe_unused]] auto& step : job.supersteps(label == 1 ? 100 : 1)) continue;
    for (auto& step : job.once()) {
      const auto look = [&] { return fs::exists("stands-" + std::to_string(label)) ? 1 : 0; };
      step.broadcast(stands, job.rank() == 0 ? step.observe(look) : 0, 0);
    }
    job.get(stands) != 0 ? drafts.publish(describe) : drafts.discard();
  }
  for ([[maybe_unused]] auto& step : job.once()) stand_at_gate();
}

void write_hours(polder::Job& job, bool is_heir) {
  const bool has_taken_over = is_heir && job.take_over("only in the old program");
  const auto cells = job.array<Index>("a", {12});
  const auto hour = job.state<Index>("hour");
  const polder::zarr::Output frames(job, cells, "out.zarr", {"time", "x"});
  if (!is_heir) job.state<int>("only in the old program");
  if (has_taken_over) job.inherit(hour);
  for (auto& epoch : job.supersteps()) {
    for (auto& step : job.once()) {
      const polder::Box<1> tile = job.tile(cells);
      for (Index x = tile.begin[0]; x < tile.end[0]; ++x) step.update(cells)(x) = step.get(hour);
    }
    frames.write();
    epoch.set(hour, epoch.get(hour) + 1);
    if (epoch.get(hour) == 8) stand_at_gate();
    if (epoch.get(hour) == 10) break;
  }
}

}  // namespace

int main(int argc, char** argv) {
  polder::Job job;
  if (argc != 2) job.fail("usage: framer FOLDER");
  fs::current_path(argv[1]);
  fs::exists("drafts") ? write_drafts(job) : write_hours(job, fs::exists("heir"));
}
