// Keeps streams open, writes a row in each superstep, and waits in the last for a file `go`.
#include <filesystem>
#include <fstream>
#include <polder/polder.hpp>
#include <thread>

int main(int argc, char** argv) {
  polder::Job job;
  const std::string rank = std::to_string(job.rank());
  std::ofstream first("series-" + rank);
  std::ofstream series = std::move(first);
  std::vector<std::wofstream> all;
  all.emplace_back("rows-" + rank);
  if (std::string_view(argv[argc - 1]) == "moved") all.reserve(all.capacity() + 1);
  std::wofstream& rows = all.front();
  rows << "head\n";
  for (auto& step : job.supersteps(6)) {
    series.seekp(static_cast<std::streamoff>(step.number())) << step.number();
    rows << step.number() << '\n';
    while (step.number() == 5 && !std::filesystem::exists("go"))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}
