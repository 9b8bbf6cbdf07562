// Keeps streams open, writes a row in each superstep, and waits in the last for a file `go`.
#include <filesystem>
#include <fstream>
#include <polder/polder.hpp>
#include <thread>

int main(int argc, char** argv) {
  polder::Job job;
  const std::string rank = std::to_string(job.rank());
  const std::string_view way = argv[argc - 1];
  std::vector<std::ofstream> narrow;
  const auto open = [&] {
    narrow.emplace_back("series-" + rank, way == "append" ? std::ios::app : std::ios::out);
  };
  way == "thread" ? std::thread(open).join() : open();
  std::vector<std::wofstream> wide;
  wide.emplace_back("rows-" + rank);
  if (way == "moved") {
    narrow.reserve(narrow.capacity() + 1);
    wide.reserve(wide.capacity() + 1);
  }
  std::ofstream first = way == "plain" ? std::move(narrow.front()) : std::ofstream();
  std::ofstream& series = way == "plain" ? first : narrow.front();
  std::wofstream& rows = wide.front();
  rows << "head\n";
  for (auto& step : job.supersteps(6)) {
    if (way == "plain") series.seekp(static_cast<std::streamoff>(step.number()));
    series << step.number();
    if (way == "append") series.flush();
    rows << step.number() << '\n';
    if (step.number() == 5) std::ofstream("arrived-" + rank).put('\n');
    while (step.number() == 5 && !std::filesystem::exists("go"))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}
