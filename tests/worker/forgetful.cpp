// Programs whose results a rollback may change: forgetful KIND FOLDER
// Each crawls until FOLDER/go exists, and then prints "right" or "wrong".
#include <chrono>
#include <fstream>
#include <thread>

#include "polder/polder.hpp"

namespace {

using namespace polder;

constexpr Index kSteps = 2000;

bool returns_after_writing(Job& job, const std::filesystem::path& folder) {
  const auto cells = job.array<int>("cells", {1 << 20}, {.access = Access::kClosed});
  for (auto& step : job.once()) {
    std::ofstream(folder / std::to_string(job.rank())) << *step.read(cells).row();
    return true;
  }
  return false;
}

// Returns whether the file has what was first written to it.
bool breaks_after_writing(Job& job, const std::filesystem::path& path) {
  const auto cells = job.array<char>("letters", {1 << 20}, {.access = Access::kClosed});
  std::ofstream(path, std::ios::app).close();
  std::fstream file(path);
  for (auto& step : job.supersteps()) {
    file.seekp(0).put(++*step.update(cells).row()).flush();
    if (step.number() == 1) break;
  }
  return file.seekg(0).get() == 2;
}

}  // namespace

int main(int, char** words) {
  const std::string kind = words[1];
  const std::filesystem::path folder = words[2];
  Job job;
  const bool has_returned = kind != "return" || returns_after_writing(job, folder);
  const bool has_file =
      kind != "file" || breaks_after_writing(job, folder / std::to_string(job.rank()));
  const auto last = job.state<Index>("last");
  const auto least = job.state<Index>("least");
  Index local = 0;
  for (auto& step : job.supersteps(kSteps)) {
    if (!exists(folder / "go")) std::this_thread::sleep_for(std::chrono::milliseconds(50));
    ++local;
    step.set(last, kind == "one-rank" && job.rank() == 2 ? local : step.number() + 1);
  }
  for (auto& step : job.once()) step.min(least, kind == "local" ? local : step.get(last));
  if (job.rank() == 0)
    job.print(has_returned && has_file && job.get(least) == kSteps ? "right" : "wrong");
}
