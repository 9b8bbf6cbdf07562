// habits CASE [FILE]: what programs do with their files, on two ranks and with no fault.
#include "habits.hpp"

namespace {

void argument_is_updated() {
  const int file = open("input", O_RDWR);
  for (int step = 0; step < 4; ++step, meet()) {
    char letter = 0;
    must(pread(file, &letter, 1, 0) == 1);
    meet();
    if (rank == step % 2) must(pwrite(file, &++letter, 1, 0) == 1);
  }
}

void argument_is_removed() {
  for (int step = 0; step < 2 && rank == 0; ++step) {
    say(get("input"));
    say(rename("input", "used"));
  }
}

void another_rank_renames() {
  for (int step = 0; step < 3; ++step) {
    if (rank == 0) put("draft", "");
    meet();
    const int file = open("draft", O_WRONLY);
    meet();
    if (rank == 0) rename("draft", std::to_string(step).c_str()), put("draft", "");
    meet();
    must(pwrite(file, &"abcd"[step + rank], 1, rank) == 1);
    close(file);
    meet();
  }
}

void names_go() {
  if (rank != 0) return;
  const int writer = open("scratch", O_WRONLY | O_CREAT, 0600), reader = open("scratch", O_RDONLY);
  unlink("scratch");
  put(writer, "shared");
  say(get(reader));
  const int draft = creat("draft", 0600);
  must(link("draft", "result") == 0 && unlink("draft") == 0 && rename("none", "result") != 0);
  put(draft, "linked");
}

void a_command_takes_the_log() {
  if (rank != 0) return;
  const int log = open("log", O_RDWR | O_CREAT | O_APPEND, 0600);
  for (const char* command : {"mv log log.1", "cp log.1 copy; rm log.1"}) {
    put(log, "before ");
    must(std::system(command) == 0);
    put(log, "after ");
  }
  lseek(log, 0, SEEK_SET);
  say(get(log));
}

void two_spellings() {
  if (rank != 0) return;
  struct stat one = {}, other = {};
  char folder[4096];
  stat("input", &one);
  stat((getcwd(folder, sizeof folder) + std::string("/input")).c_str(), &other);
  say(one.st_ino == other.st_ino);
}

void folders() {
  if (rank != 0) return;
  say(creat("none/", 0600));
  say(access("input/", F_OK));
  must(mkdir("here", 0700) == 0);
  say(truncate("here", 0));
  must(chdir("here") == 0 && rename("../here", "../there") == 0);
  put("file", "moved along");
}

void modes() {
  if (rank != 0) return;
  const mode_t mask = umask(077);
  const int file = creat("private", 0666);
  umask(mask);
  for (int look = 0; look < 2; ++look, mkdir("folder", 0700)) {
    struct stat status = {};
    stat("private", &status);
    say(status.st_mode);
    say(status.st_mtime > 1'000'000'000);
  }
  fchmod(file, 0400);
  put(file, "despite its mode");
}

void mappings() {
  put("table", std::string(8192, 'a'), 0);
  meet();
  const int file = open("table", O_RDONLY);
  auto* own = static_cast<char*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0));
  auto* shared = static_cast<char*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, file, 0));
  own[0] = 'x';
  madvise(own, 4096, MADV_DONTNEED);
  own = static_cast<char*>(mremap(own, 4096, 8192, MREMAP_MAYMOVE));
  if (rank == 0) say(std::string{own[0], own[5000]});
  meet();
  if (rank == 1) put("table", "b", 0);
  meet();
  if (rank == 0) say(std::string(shared, 2));
}

void bytes_on_output() {
  if (rank == 0) put(STDOUT_FILENO, "one\nno newline");
}

}  // namespace

int main(int count, char** words) {
  return run_case(count, words,
                  {CASE(argument_is_updated), CASE(argument_is_removed), CASE(another_rank_renames),
                   CASE(names_go), CASE(a_command_takes_the_log), CASE(two_spellings),
                   CASE(folders), CASE(modes), CASE(mappings), CASE(bytes_on_output)});
}
