// Programs whose results a rollback may change: forgetful KIND FOLDER [CELLS]
// Each stands still in superstep 8 of its last loop until FOLDER/go exists, and then prints "right"
// or "wrong".
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <functional>
#include <thread>

#include "polder/polder.hpp"

namespace {

using namespace polder;

constexpr Index kSteps = 20;

// For after the last loop. Before that, a way back may leave a file as it is.
std::function<bool()> still_reaches_file = [] { return true; };

bool returns_after_writing(Job& job, const std::filesystem::path& folder) {
  const auto cells = job.array<int>("cells", {1 << 20}, {.access = Access::kClosed});
  for (auto& step : job.once()) {
    std::ofstream(folder / std::to_string(job.rank())) << *step.read(cells).row();
    return true;
  }
  return false;
}

// Returns whether each of them has returned what it saw.
bool returns_many_times(Job& job, Index each, bool waits) {
  const auto cells =
      job.array<Index>("cells", {job.group(0).size() * each}, {.access = Access::kClosed});
  const auto fill = [&](Index value) {
    for (auto& step : job.once()) {
      Index* const row = step.update(cells).row();
      const Index before = *row;
      std::fill_n(row, each, value);
      if (waits) step.wait();
      return before;
    }
    return Index{-1};
  };
  bool is_right = true;
  for (Index time = 0; time < 25; ++time) is_right &= fill(time + 1) == time;
  return is_right;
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

// Returns whether the files have what the second loop wrote. One is opened as the first loop ends.
bool writes_again_after_breaking(Job& job, const std::filesystem::path& folder) {
  create_directories(folder);
  std::ofstream(folder / "held", std::ios::app).close();
  std::fstream held(folder / "held");
  static std::fstream late;
  const auto write = [&](char letter) {
    held.seekp(0).put(letter).flush();
    std::ofstream(folder / "opened") << letter;
    std::ofstream(folder / "draft") << letter;
    rename(folder / "draft", folder / "renamed");
  };
  for (auto& step : job.supersteps()) {
    write('a');
    late.open(folder / "held");
    if (step.number() == 0) break;
  }
  for (auto& step : job.once()) write(static_cast<char>('b' + step.number()));
  const auto has_second = [&](const char* name) {
    return std::ifstream(folder / name).get() == 'b';
  };
  still_reaches_file = [folder] {
    const auto process = std::to_string(::getpid());
    late.seekp(1) << process << std::endl;
    std::string line;
    std::ifstream(folder / "held") >> line;
    return line == "b" + process;
  };
  return has_second("held") && has_second("opened") && has_second("renamed") &&
         !exists(folder / "draft");
}

// Returns whether the file has what the second loop stored.
bool stores_again_after_breaking(Job& job, const std::filesystem::path& path) {
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT, 0600);
  std::filesystem::resize_file(path, 100);
  auto* const text =
      static_cast<char*>(::mmap({}, 100, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  ::close(file);
  for (auto& step : job.supersteps()) {
    text[0] = 'a';
    if (step.number() == 0) break;
  }
  for (auto& step : job.once()) text[0] = static_cast<char>('b' + step.number());
  still_reaches_file = [text, path] {
    const std::string process = std::to_string(::getpid());
    (process + "\n").copy(text + 1, 99);
    std::string line;
    std::ifstream(path) >> line;
    return line == "b" + process;
  };
  return text[0] == 'b' && std::ifstream(path).get() == 'b';
}

// The child notes in the file that it ran.
void starts_a_child_and_breaks(Job& job, const std::string& way,
                               const std::filesystem::path& path) {
  const std::string command = "echo ran >> " + path.string();
  const std::array<const char*, 4> words{"/bin/sh", "-c", command.c_str(), nullptr};
  auto* const arguments = const_cast<char* const*>(words.data());
  for (auto& step : job.supersteps()) {
    pid_t child = 0;
    if (way == "system" && std::system(command.c_str()) != 0) std::exit(3);
    if (way == "spawn" && ::posix_spawn(&child, words[0], {}, {}, arguments, environ) != 0)
      throw std::runtime_error("no child");
    if ((way == "fork" && ::fork() == 0) || (way == "vfork" && ::vfork() == 0)) {
      ::execv(words[0], arguments);
      ::_exit(1);
    }
    if (way == "execl" && ::vfork() == 0) {
      ::execl(words[0], words[0], words[1], words[2], nullptr);
      ::_exit(1);
    }
    if (way == "ended" && std::system(command.c_str()) == 0) step.end_loop();
    ::wait(nullptr);
    if (step.number() == 0) break;
  }
}

bool keeps_its_file(Job& job, const std::string& kind, const std::filesystem::path& path) {
  if (kind == "file") return breaks_after_writing(job, path);
  if (kind == "later-file") return writes_again_after_breaking(job, path);
  if (kind == "mapping") return stores_again_after_breaking(job, path);
  if (kind.starts_with("child-")) starts_a_child_and_breaks(job, kind.substr(6), path);
  return true;
}

}  // namespace

int main(int count, char** words) {
  const std::string kind = words[1];
  const std::filesystem::path folder = words[2];
  Job job;
  const Index cells = count > 3 ? std::stoll(words[3]) : 1 << 20;
  const bool has_returned = kind.starts_with("returns")
                                ? returns_many_times(job, cells, kind == "returns-after-wait")
                                : kind != "return" || returns_after_writing(job, folder);
  const bool has_file = keeps_its_file(job, kind, folder / std::to_string(job.rank()));
  const auto last = job.state<Index>("last");
  const auto least = job.state<Index>("least");
  Index local = 0;
  if (kind == "kept") job.keep(local);
  for (auto& step : job.supersteps(kSteps)) {
    while (step.number() == 8 && !exists(folder / "go")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    ++local;
    step.set(last, kind == "one-rank" && job.rank() == 2 ? local : step.number() + 1);
  }
  const bool shows_local = kind == "local" || kind == "kept";
  for (auto& step : job.once()) step.min(least, shows_local ? local : step.get(last));
  if (job.rank() == 0)
    job.print(has_returned && has_file && still_reaches_file() && job.get(least) == kSteps
                  ? "right"
                  : "wrong");
}
