// ordeals CASE: each case does something, meets a fault at a gate, and then prints what it finds.
#include <sys/mman.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "habits.hpp"

namespace {

const std::string kLarge(200000, 'a');

void frames_of_pods() {
  MPI_Comm pod = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, 0, &pod);
  for (int step = 0; step < 12; ++step) {
    if (step >= 8 && rank % 3 == 0) put("table" + std::to_string(rank), "x", O_APPEND);
    MPI_Barrier(pod);
  }
  for (int is_open = 0; is_open == 0; usleep(100000)) {
    is_open = access("../gate-fault", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, pod);
  }
}

void records_of_all() {
  if (rank == 0) put("table", "....");
  meet();
  const int file = open("table", O_WRONLY);
  must(pwrite(file, &"AB"[rank], 1, rank) == 1);
  if (rank == 1) close(file);
  gate("fault");
  if (rank == 0) must(pwrite(file, "C", 1, 2) == 1), say(get("table"));
}

void fills_template() {
  const int file = rank == 0 ? open("input", O_RDWR) : -1;
  if (rank == 0) put(file, "AB");
  gate("fault");
  if (rank == 0) put(file, "CD"), say(get("input"));
}

void removes_input() {
  if (rank == 0) unlink("input");
  gate("fault");
  if (rank == 0) put("input", "today", O_APPEND), say(get("input"));
}

void edits_by_command() {
  if (rank == 0) put("settings", "60"), must(std::system("sed -i s/60/5/ settings") == 0);
  gate("fault");
  if (rank == 0) say(get("settings"));
}

void reopens_after_a_command() {
  if (rank != 0) return;
  const std::string first = get(open("input", O_RDONLY));
  must(std::system("printf second > input") == 0);
  say(first + get("input"));
}

void closes_a_removed_file() {
  const int file = rank == 0 ? open("scratch", O_RDWR | O_CREAT, 0644) : -1;
  if (rank == 0) put(file, std::string(17 << 20, 'a')), unlink("scratch");
  gate("start");
  if (rank == 0) close(file);
  gate("fault");
}

void keeps_what_a_command_replaced() {
  if (rank == 0) put("table", "old");
  meet();
  const void* const mapped = mmap(nullptr, 3, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
  const int log = rank == 0 ? open("log", O_WRONLY | O_CREAT, 0644) : -1;
  meet();
  if (rank == 0) put(log, "old"), must(std::system("sed -i s/old/new/ table log") == 0);
  gate("fault");
  if (rank == 0) put(log, "late"), say(static_cast<const char*>(mapped) + get("log"));
}

void builds_on_a_command() {
  if (rank == 0) must(std::system("mkdir -p deep/empty && printf head > table") == 0);
  gate("fault");
  if (rank == 0) put("deep/empty/file", ""), put("table", "tail", O_APPEND), say(get("table"));
}

void builds_on_a_link() {
  if (rank == 0) put("table", "head"), must(symlink("table", "latest") == 0);
  gate("fault");
  if (rank == 0) put("latest", "tail", O_APPEND), say(get("table"));
}

void finds_its_folder_made() {
  if (rank == 0) must(mkdir("yesterday", 0700) != 0);
  gate("fault");
  if (rank == 0) put("yesterday/table", "written"), say(get("yesterday/table"));
}

void merges_its_parts() {
  if (rank == 0) mkdir("parts", 0700), put("parts/1", "a"), put("parts/2", "b");
  if (rank == 0) put("parts/0", "x"), must(std::system("rm parts/0") == 0);
  gate("fault");
  if (rank != 0) return;
  put("parts/3", "c");
  say(std::distance(std::filesystem::directory_iterator("parts"), {}));
  must(std::system("cat parts/* > all") == 0);
  say(get("all"));
}

void merges_large_parts() {
  if (rank == 0) put("part1", std::string(2 << 20, 'a'));
  gate("fault");
  if (rank == 0) put("part2", "b"), must(std::system("ls part* > all") == 0), say(get("all"));
}

void runs_a_command_beside_a_frame() {
  if (rank == 0) mkdir("out", 0700), put("out/frame", std::string(2 << 20, 'a'));
  gate("fault");
  if (rank == 0) std::system(get("../command").c_str());
}

void log_between_gates(int commander) {
  const auto log = [](const char* row) {
    if (rank == 0) std::ofstream("log", std::ios::app) << row;
  };
  log("a");
  gate("start");
  log("b");
  gate("middle");
  log("c");
  if (commander > 0) MPI_Barrier(MPI_COMM_WORLD);
  if (rank == commander) must(std::system(get("../command").c_str()) == 0);
  gate("fault");
  log("d");
  if (rank == 0) say(get("log"));
}

void logs_between_gates() { log_between_gates(-1); }
void logs_beside_a_command() { log_between_gates(0); }
void logs_beside_anothers_command() { log_between_gates(1); }

void reads_its_large_restart() {
  if (rank == 0) put("restart", std::string(2 << 20, 'n'));
  gate("fault");
  if (rank == 0) say(get("restart").substr(0, 1));
}

void overwrites_as_fortran_does() {
  const int file = open("large", O_RDWR | O_CREAT, 0600);
  if (rank == 0) put(file, "head"), must(ftruncate(file, 4) == 0);
  gate("fault");
  if (rank == 0) put(file, "tail"), say(get("large"));
}

void renames_its_folder() {
  if (rank == 0) mkdir("current", 0700), put("current/log", "first");
  gate("start");
  if (rank == 0) must(rename("current", "done") == 0 && mkdir("current", 0700) == 0);
  gate("fault");
  if (rank == 0) put("current/log", "second", O_APPEND), say(get("current/log"));
}

void passes_on_a_variable() {
  gate("fault");
  if (rank == 0)
    must(std::system("printf $LATE > seen") == 0), say(std::getenv("LATE") + get("seen"));
}

void removes_what_is_absent() {
  if (rank == 0) must(unlink("input") != 0);
  gate("fault");
  if (rank == 0) put("input", "today", O_APPEND), say(get("input"));
}

void relinks_its_latest_frame() {
  if (rank == 0) put("1", std::string(2 << 20, 'a')), must(symlink("1", "latest") == 0);
  gate("fault");
  if (rank != 0) return;
  put("2", "second");
  must(rename("latest", "former") == 0 && unlink("former") == 0 && symlink("2", "latest") == 0);
  must(symlink("1", "former") == 0);
  say(get("latest"));
}

void unpack(const std::string& name) {
  must(std::system(("head -c 2000000 /dev/zero > " + name).c_str()) == 0);
}

void clears_up_by_whole_paths() {
  const std::filesystem::path work = std::filesystem::absolute("work");
  if (rank == 0) {
    must(std::system("mkdir -p work/empty && ln -s nowhere work/lock") == 0);
    unpack("work/used"), unpack("work/kept");
    for (const char* name : {"empty", "lock", "used"}) must(std::filesystem::remove(work / name));
  }
  gate("fault");
  if (rank != 0) return;
  put(work / "kept", "new");
  say(std::distance(std::filesystem::directory_iterator(work), {})), say(get("work/kept"));
}

void unpacks_what_is_absent() {
  if (rank == 0) unpack("unpacked");
  gate("fault");
  if (rank == 0 && access("unpacked", F_OK) != 0) unpack("unpacked");
  if (rank == 0) say(get("unpacked").size());
}

// The variable turns the order round, as timing could.
void makes_sure_in_threads() {
  for (const char name : std::string(std::getenv("LATE")[0] == '1' ? "ab" : "ba"))
    std::thread([&] { must(unlink(std::string{name}.c_str()) != 0); }).join();
  gate("fault");
  if (rank == 0) say("done");
}

void builds_on_a_moved_folder() {
  if (rank == 0) mkdir("draft", 0700), put("draft/table", "head");
  if (rank == 0) must(std::system("mv draft final") == 0);
  gate("fault");
  if (rank == 0) put("final/table", "tail", O_APPEND), say(get("final/table"));
}

void uses_a_temporary_file() {
  gate("fault");
  if (rank == 0) say(std::system("mktemp"));
}

void hands_over() {
  if (rank == 0) put("state", "first");
  gate("start");
  if (rank == 0) put("state", "second");
  gate("fault");
  if (rank == 1) say(get("state"));
}

void reads_in_halves() {
  gate("start");
  const int file = open("input", O_RDONLY);
  const std::string first = get(file, 2);
  gate("fault");
  if (rank == 0) say(first + get(file));
}

void deletes_as_fortran_does() {
  const int file = rank == 0 ? open("huge", O_RDWR) : -1;
  if (rank == 0) unlink("huge"), close(file);
  gate("fault");
  if (rank == 0) say(get("huge"));
}

void updates_tiny_files() {
  for (int pass = 0; pass < 2; ++pass, meet()) {
    for (int number = 0; number < 80 && rank == 0; ++number)
      put(std::to_string(number), pass == 0 ? "a" : get(std::to_string(number)) + "b");
  }
  gate("fault");
  if (rank == 0) say(get("79"));
}

void replaces_restart() {
  const std::string old = get("large");
  meet();
  if (rank == 0) put("draft", "new"), rename("draft", "large");
  gate("fault");
  if (rank == 1) say(old == kLarge ? get("large") : "other bytes");
}

void overwrites_restart() {
  const std::string old = get("large");
  meet();
  if (rank == 0) put("large", "new");
  gate("fault");
  if (rank == 1) say(old == kLarge ? get("large") : "other bytes");
}

void reads_anothers_board() {
  const int file = open("input", O_RDWR);
  gate("start");
  if (rank == 0) put(file, "AB");
  gate("fault");
  if (rank == 1) say(get(file));
}

void writes_what_another_renamed() {
  const int file = rank == 1 ? creat("draft", 0600) : -1;
  meet();
  if (rank == 0) rename("draft", "frame"), put("draft", "next");
  gate("fault");
  if (rank == 1) put(file, "late"), say(get("frame") + get("draft"));
}

void rereads() {
  std::string text;
  while (text.size() < 1 << 20) text += std::to_string(std::rand());
  if (rank == 0) put("work", text);
  for (int step = 0; step < 60; ++step, meet()) {
    if (rank == 0) must(get("work") == text.substr(0, 1 << 20));
  }
  if (rank == 0) put("work", "done");
  gate("fault");
  if (rank == 0) say(get("work"));
}

void logs_in_a_thread() {
  std::thread writer([] {
    const int log = rank == 0 ? open("log", O_WRONLY | O_CREAT | O_APPEND, 0600) : -1;
    for (int line = 0; line < 1000 && log >= 0; ++line) put(log, std::to_string(line)), usleep(300);
  });
  for (int step = 0; step < 20; ++step) usleep(5000), meet();
  gate("fault");
  writer.join();
  std::string all;
  for (int line = 0; line < 1000; ++line) all += std::to_string(line);
  if (rank == 0) say(get("log") == all ? "each once" : get("log"));
}

// The variable joins the writes of two threads, as timing could.
void flushes_for_another_thread() {
  FILE* const log = rank == 0 ? std::fopen("log", "a") : nullptr;
  for (int step = 0; step < 3; ++step, meet()) {
    if (rank != 0) continue;
    std::thread([&] {
      std::fputs("a", log);
      if (std::getenv("LATE")[0] == '1') std::fflush(log);
    }).join();
    std::fputs("b", log), std::fflush(log);
  }
  gate("fault");
  if (rank == 0) say(get("log"));
}

void sleeps_until_a_set_time() {
  for (int step = 0; step < 3; ++step, meet()) {
    timespec time{};
    clock_gettime(CLOCK_REALTIME, &time);
    time = {time.tv_sec + 1, time.tv_nsec / 2};
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, nullptr);
    if (rank == 0) put("log", "x", O_APPEND);
  }
  gate("fault");
  if (rank == 0) say(get("log"));
}

void shortens_a_removed_file() {
  const int file = open("scratch", O_RDWR | O_CREAT, 0644);
  meet();
  if (rank == 1) unlink("scratch");
  gate("start");
  if (rank == 0) put(file, "0123456789");
  meet();
  if (rank == 1) must(ftruncate(file, 3) == 0);
  gate("fault");
  if (rank == 0) must(pwrite(file, "x", 1, 3) == 1), say(lseek(file, 0, SEEK_END));
}

const char* map_and_close(const char* path, int sharing) {
  const int file = open(path, O_RDONLY);
  const void* const mapped = mmap(nullptr, 4096, PROT_READ, sharing, file, 0);
  close(file);
  return static_cast<const char*>(mapped);
}

void maps_a_delivery() {
  const char* const mapped = map_and_close("input", rank == 0 ? MAP_PRIVATE : MAP_SHARED);
  gate("fault");
  say(mapped + get("input"));
}

void runs_a_mapped_script() {
  if (rank != 0) return;
  const int script = creat("script", 0700);
  put(script, "#!/bin/sh\n");
  close(script);
  map_and_close("script", MAP_PRIVATE);
  say(std::system("./script"));
}

void rotates_anothers_log() {
  const int log = rank == 0 ? creat("log", 0600) : -1;
  if (rank == 0) put(log, "head");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) say("at fault");
  // Rank 0 looks at no file meanwhile.
  for (int is_open = 0; is_open == 0; usleep(10000), meet()) {
    is_open = rank == 1 && access("../gate-fault", F_OK) == 0 && rename("log", "log.1") == 0;
    MPI_Bcast(&is_open, 1, MPI_INT, 1, MPI_COMM_WORLD);
  }
  if (rank == 0) put(log, "tail"), say(get("log.1"));
}

void writes_what_anothers_command_replaced() {
  const int log = rank == 0 ? creat("log", 0600) : -1;
  if (rank == 0) put(log, "old");
  meet();
  if (rank == 1) must(std::system("sed -i s/old/new/ log") == 0);
  gate("fault");
  if (rank == 0) put(log, "late"), say(get("log"));
}

// The variable turns the order round, as timing could.
void reads_in_threads() {
  if (rank == 0) put("0", "zero"), put("1", "one");
  meet();
  std::string found[2];
  const bool is_late = std::getenv("LATE")[0] == '1';
  std::thread other([&] { usleep(is_late ? 100000 : 0), found[1] = get("1"); });
  usleep(is_late ? 0 : 100000);
  found[0] = get("0");
  other.join();
  gate("fault");
  if (rank == 0) say(found[0] + found[1]);
}

void commands_beside_openmp() {
  for (int step = 0; step < 10; ++step, meet()) {
#pragma omp parallel num_threads(2)
    usleep(100);
    if (rank == 0) must(std::system("printf x >> runs") == 0);
  }
  gate("fault");
  if (rank == 0) say(get("runs"));
}

void draws_a_seed() {
  const std::string seed = std::to_string(std::random_device()());
  if (rank == 0) put("seed", seed + std::string(10 - seed.size(), ' '));
  gate("fault");
  if (rank == 0) say(std::stoul(get("seed")) == std::stoul(seed) ? "one seed" : "two seeds");
}

void appends() {
  if (rank == 0) put("log", "a", O_APPEND);
  gate("start");
  if (rank == 0) put("log", "b", O_APPEND), put("restart", "old");
  meet();
  if (rank == 0) put("restart", "new");
  gate("fault");
  if (rank == 0) say(get("log") + get("restart"));
}

void races_for_a_lock() {
  int winners = mkdir("lock", 0700) == 0;
  MPI_Allreduce(MPI_IN_PLACE, &winners, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) say(winners);
}

// What the library frees comes back to the program, which may send it as padding.
void looks_at_freed_memory() {
  constexpr int kRanks = 5, kSends = 12;
  static volatile unsigned long* blocks[500][kSends];
  void* (*const volatile allocate)(std::size_t) = std::malloc;
  unsigned long sum = 0;
  const auto send = [](int to) { MPI_Send(nullptr, 0, MPI_INT, to % kRanks, 0, MPI_COMM_WORLD); };
  const auto receive = [](int from) {
    MPI_Recv(nullptr, 0, MPI_INT, from % kRanks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  };
  for (auto& of_step : blocks) {
    if (rank > 0) receive(rank - 1);
    if (rank + 1 < kRanks) send(rank + 1);
    for (auto& block : of_step) {
      block = static_cast<unsigned long*>(allocate(64));
      for (int word = 0; word < 8; ++word) sum = sum * 31 + block[word];
    }
    int distances[kSends];
    for (int& distance : distances) distance = 1 + std::rand() % 4, send(rank + distance);
    for (const int distance : distances) receive(rank + kRanks - distance);
  }
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UNSIGNED_LONG, MPI_BXOR, MPI_COMM_WORLD);
  const std::string digest = std::to_string(sum % 1000000007 + 1000000000);
  if (rank == 0) put("digest", digest);
  gate("fault");
  if (rank == 0) say(get("digest") == digest ? "alike" : "unlike");
}

void times_itself() {
  const double start = MPI_Wtime();
  usleep(200000);
  gate("fault");
  if (rank == 0) say(MPI_Wtime() - start >= 0.2 ? "time has passed" : "no time");
}

const std::string kSlowCommand =
    "(printf begun >> product; until [ -e ../gate-fault ]; do sleep 0.05; done; echo;"
    " printf ended >> product)";

void runs_a_slow_command() {
  gate("start");
  if (rank == 0) say(std::system((kSlowCommand + "; exit 3").c_str()) >> 8), say(get("product"));
  meet();
}

void leaves_a_command_running() {
  if (rank == 0) must(std::system((kSlowCommand + " &").c_str()) == 0);
  gate("fault");
}

void echoes_settings() {
  gate("fault");
  if (rank == 0) put("settings", get(STDIN_FILENO) + get("input")), say(get("settings"));
}

}  // namespace

int main(int count, char** words) {
  return run_case(count, words,
                  {CASE(frames_of_pods),
                   CASE(records_of_all),
                   CASE(fills_template),
                   CASE(removes_input),
                   CASE(edits_by_command),
                   CASE(reopens_after_a_command),
                   CASE(closes_a_removed_file),
                   CASE(keeps_what_a_command_replaced),
                   CASE(builds_on_a_command),
                   CASE(builds_on_a_link),
                   CASE(finds_its_folder_made),
                   CASE(merges_its_parts),
                   CASE(merges_large_parts),
                   CASE(logs_between_gates),
                   CASE(logs_beside_a_command),
                   CASE(logs_beside_anothers_command),
                   CASE(reads_its_large_restart),
                   CASE(runs_a_command_beside_a_frame),
                   CASE(overwrites_as_fortran_does),
                   CASE(renames_its_folder),
                   CASE(passes_on_a_variable),
                   CASE(removes_what_is_absent),
                   CASE(relinks_its_latest_frame),
                   CASE(clears_up_by_whole_paths),
                   CASE(unpacks_what_is_absent),
                   CASE(makes_sure_in_threads),
                   CASE(uses_a_temporary_file),
                   CASE(builds_on_a_moved_folder),
                   CASE(hands_over),
                   CASE(reads_in_halves),
                   CASE(deletes_as_fortran_does),
                   CASE(updates_tiny_files),
                   CASE(replaces_restart),
                   CASE(overwrites_restart),
                   CASE(reads_anothers_board),
                   CASE(writes_what_another_renamed),
                   CASE(rereads),
                   CASE(logs_in_a_thread),
                   CASE(flushes_for_another_thread),
                   CASE(sleeps_until_a_set_time),
                   CASE(shortens_a_removed_file),
                   CASE(maps_a_delivery),
                   CASE(runs_a_mapped_script),
                   CASE(rotates_anothers_log),
                   CASE(writes_what_anothers_command_replaced),
                   CASE(reads_in_threads),
                   CASE(commands_beside_openmp),
                   CASE(draws_a_seed),
                   CASE(appends),
                   CASE(races_for_a_lock),
                   CASE(looks_at_freed_memory),
                   CASE(times_itself),
                   CASE(runs_a_slow_command),
                   CASE(leaves_a_command_running),
                   CASE(echoes_settings)});
}
