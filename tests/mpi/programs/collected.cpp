// collected CASE: three ranks write into a collected folder, and meet a fault at a gate.
#include "habits.hpp"

namespace {

void take_turns() {
  mkdir("results", 0700);
  if (rank == 2) put("results/warning", "early");
  meet();
  if (rank == 1) put("results/warning", "final");
  gate("fault");
}

void take_turns_and_run_a_command() {
  take_turns();
  must(std::system("true") == 0);
}

void take_turns_and_look() {
  take_turns();
  must(access("results/warning", F_OK) == 0 || rank == 0);
}

void pack_in_the_background() {
  mkdir("results", 0700);
  if (rank == 1) must(std::system("(printf begun; sleep 3; printf ended) > results/packed &") == 0);
}

void run_a_long_command() {
  gate("fault");
  if (rank == 1) must(std::system("sleep 25") == 0);
  meet();
}

void pack_when_told(const std::string& ending) {
  mkdir("results", 0700);
  const std::string line =
      "(touch $GATES/begun; until [ -e $GATES/pack ]; do sleep 0.1; done; printf whole > "
      "results/packed)" +
      ending;
  if (rank == 1) must(std::system(line.c_str()) == 0);
  gate("fault");
}

void pack_after_the_stop() { pack_when_told("&"); }
void pack_after_the_halt() { pack_when_told(""); }

void rename_large_frames() {
  if (rank == 2) mkdir("results", 0700), mkdir("results/draft", 0700);
  if (rank == 2) put("results/draft/frame", std::string(2 << 20, 'x'));
  gate("fault");
  if (rank == 2) must(rename("results/draft", "results/final") == 0);
}

void rotate_large_restarts() {
  if (rank == 2) mkdir("restart", 0700), put("restart/state", std::string(2 << 20, 'x'));
  gate("fault");
  mkdir("results", 0700);
  if (rank == 2) must(rename("restart", "older") == 0), put("results/end", "x");
}

void leave_a_monitor() {
  if (rank == 1) must(std::system("until [ -e $GATES/gate-fault ]; do sleep 0.1; done &") == 0);
}

// They write as fast as they can, so some files are always newer than their agent's last notice.
void frames() {
  mkdir("results", 0700);
  for (int step = 0; step < 60; ++step, meet()) {
    const std::string name = "results/" + std::to_string(3 * step + rank);
    const bool is_by_command = rank == 1 && step < 10;  // so that no fault cuts one short
    is_by_command ? must(std::system(("printf x >" + name).c_str()) == 0) : put(name, "x");
    if (rank == 0 && step == 20) say("at fault");
  }
  gate("fault");
}

}  // namespace

int main(int count, char** words) {
  return run_case(count, words,
                  {CASE(take_turns), CASE(take_turns_and_run_a_command), CASE(take_turns_and_look),
                   CASE(pack_in_the_background), CASE(pack_after_the_stop),
                   CASE(rename_large_frames), CASE(run_a_long_command), CASE(pack_after_the_halt),
                   CASE(rotate_large_restarts), CASE(leave_a_monitor), CASE(frames)});
}
