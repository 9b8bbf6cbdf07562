// Carries out a plan of writes with the streams of C++. See ../writing_plans.py.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <polder/polder.hpp>
#include <thread>

namespace {

namespace fs = std::filesystem;

std::map<int, std::fstream> files;

void perform(const std::string& plan_name, polder::Index now, int own_rank) {
  std::ifstream plan(plan_name);
  std::string act, way, name, text;
  for (int tick = 0, rank = 0, slot = 0, number = 0;
       plan >> tick >> rank >> act >> slot >> way >> name >> text >> number;) {
    if (tick != now || rank != own_rank) continue;
    const std::string path = "out/" + name;
    std::fstream& file = files[slot];
    file.exceptions(std::ios::failbit | std::ios::badbit);
    if (act == "open" && !file.is_open()) {
      file.open(path, text == "a"   ? std::ios::app
                      : text == "w" ? std::ios::out
                                    : std::ios::in | std::ios::out);
    } else if (act == "write" || act == "stamp") {
      const char filler = act == "stamp" ? static_cast<char>('a' + ::getpid() % 26) : '.';
      file << text << std::string(number, filler) << '\n';
      if (way == "lines") file.flush();
    } else if (act == "seek") {
      file.seekp(number);
    } else if (act == "flush") {
      file.flush();
    } else if (act == "close") {
      file.close();
    } else if (act == "rename") {
      fs::rename(path, "out/" + text);
    } else if (act == "remove") {
      if (!fs::remove(path) && number != 0) std::abort();
    } else if (act == "echo") {
      if (std::system(("/bin/echo " + text + " >>").append(path).c_str()) != 0) std::abort();
    } else if (act == "gate") {
      std::cerr << "at " + name + "\n";
      while (!fs::exists(plan_name + name))
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
}

}  // namespace

int main(int /*count*/, char** words) {
  polder::Job job;
  job.mailbox<int>("open");
  job.input(words[4]);
  fs::create_directories("out");
  const polder::Index epochs = std::stoi(words[2]);
  const polder::Index steps = std::stoi(words[3]);
  perform(words[1], -1, job.rank());
  for (auto& epoch : job.supersteps(epochs)) {
    perform(words[1], epoch.number() * (steps + 1), job.rank());
    for (auto& step : epoch.pod().supersteps(steps))
      perform(words[1], epoch.number() * (steps + 1) + 1 + step.number(), job.rank());
  }
  perform(words[1], epochs * (steps + 1), job.rank());
}
